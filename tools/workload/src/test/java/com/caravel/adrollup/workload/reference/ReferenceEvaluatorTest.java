package com.caravel.adrollup.workload.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReferenceEvaluatorTest {
  private static final long TIME_MS = Instant.parse("2026-11-01T05:30:00Z").toEpochMilli();

  @Test
  void conflictsResolveByRevisionThenVoidThenCost() {
    Event original = createBuilder("a").setCostMicros(5).build();
    Event lowerCost = createBuilder("a").setCostMicros(4).setCampaign(9).build();
    Event repriced = createBuilder("a").setCostMicros(7).setRevision(1).build();
    Event voided = createBuilder("a").setCostMicros(8).setRevision(1).setVoid(true).build();
    assertThat(ReferenceEvaluator.deduplicateEvents(List.of(original, lowerCost)))
        .containsExactly(lowerCost);
    assertThat(
            ReferenceEvaluator.deduplicateEvents(
                List.of(lowerCost.withSavedAtMs(2), original.withSavedAtMs(1))))
        .containsExactly(original.withSavedAtMs(1));
    assertThat(ReferenceEvaluator.deduplicateEvents(List.of(repriced, lowerCost)))
        .containsExactly(repriced);
    assertThat(ReferenceEvaluator.deduplicateEvents(List.of(repriced, voided)))
        .containsExactly(voided);
  }

  @Test
  void sumsExceed64BitsAndExcludeRetriesAndVoidEvents() throws IOException {
    Event first = createBuilder("a").setCostMicros(Long.MAX_VALUE).build();
    Event second = createBuilder("b").setCostMicros(Long.MAX_VALUE).build();
    Event voided = createBuilder("c").setCostMicros(1).setRevision(1).setVoid(true).build();
    assertRows(
        "'metrics':['cost_micros','cpc_micros']",
        List.of(first, second, first, voided),
        "[{'cost_micros':18446744073709551614,'cpc_micros':null}]");
  }

  @Test
  void repeatedDstHourIsTwoBuckets() throws IOException {
    Event later = Event.builder("a", TIME_MS + 3_600_000, EventType.CLICK, 1).build();
    assertRows(
        "'time_zone':'America/New_York','group_by':['hour'],'metrics':['clicks']",
        List.of(later, createBuilder("a").build()),
        "[{'hour':'2026-11-01T01:00:00-04:00','clicks':0},{'hour':'2026-11-01T01:00:00-05:00','clicks':1}]");
  }

  @Test
  void filtersOrderAndLimitApply() throws IOException {
    List<Event> events =
        Stream.of("a", "bbb", "cc", "dd", "eeee")
            .map(id -> createBuilder(id).setOs(id).setCostMicros(id.length()).build())
            .toList();
    assertRows(
        """
        'group_by':['os'],'metrics':['cost_micros'],'limit':2,
        'filters':[{'not':{'dimension':'os','op':'starts_with','values':['b']}}],
        'having':[{'metric':'cost_micros','op':'lt','value':4}],
        'order_by':[{'field':'cpm_micros','direction':'desc'}]
        """,
        events,
        "[{'os':'cc','cost_micros':2},{'os':'dd','cost_micros':2}]");
  }

  @Test
  void comparisonDetectsDifferentValuesAndRowCounts() throws IOException {
    JsonNode expected = parseJson("[{'clicks':1}]");
    for (String actual :
        List.of(
            "[]",
            "[{'clicks':2}]",
            "[{'clicks':1},{'clicks':1}]",
            "[{'clicks':1,'os':''}]",
            "{}")) {
      assertThat(RowComparison.findDifference(expected, parseJson(actual))).as(actual).isPresent();
    }
  }

  @Test
  void parallelPassMatchesSequentialEvaluation() {
    long endMs = TIME_MS + 10 * 86_400_000L;
    EventGenerator generator = new EventGenerator(3, 20_000, TIME_MS, endMs);
    QueryGenerator queries = new QueryGenerator(generator.getCatalog(), TIME_MS, endMs);
    List<ReferenceReport> reports =
        IntStream.range(0, 200)
            .mapToObj(index -> new ReferenceReport(queries.getQuery(index).request()))
            .toList();
    ReferenceEvaluator.addGeneratedEvents(generator, reports);
    List<Event> events = generator.getEvents(0, generator.getEventCount());
    for (int index = 0; index < reports.size(); index++) {
      ReferenceReport expected = new ReferenceReport(queries.getQuery(index).request());
      events.forEach(expected::addEvent);
      assertThat(reports.get(index).getRows()).isEqualTo(expected.getRows());
    }
    assertThat(reports)
        .filteredOn(report -> report.getMatchedEventCount() > 0)
        .hasSizeGreaterThan(120);
  }

  private static EventBuilder createBuilder(String eventId) {
    return Event.builder(eventId, TIME_MS, EventType.IMPRESSION, 1);
  }

  private static void assertRows(String requestFields, List<Event> events, String expectedRows)
      throws IOException {
    JsonNode request =
        parseJson("{'advertiser':1,'from':0,'to':'2030-01-01T00:00:00Z'," + requestFields + "}");
    JsonNode rows = ReferenceEvaluator.evaluateQuery(request, events).getRows();
    assertThat(RowComparison.findDifference(parseJson(expectedRows), rows)).isEmpty();
  }

  private static JsonNode parseJson(String singleQuotedJson) throws IOException {
    return Json.MAPPER.readTree(singleQuotedJson.replace('\'', '"'));
  }
}
