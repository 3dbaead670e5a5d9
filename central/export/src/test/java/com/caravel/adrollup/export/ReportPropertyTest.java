package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.workload.reference.ReferenceComparison;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares random reports of a simulated cluster, with every option, with the reference evaluator.
 */
class ReportPropertyTest {
  private static final int EVENT_COUNT = 4_000;
  private static final int QUERY_COUNT = 45;
  private static final Map<Long, String> CURRENCIES = Map.of(1L, "USD", 2L, "JPY", 3L, "USD");
  private static final List<String> SUMS = List.of("events", "cost_micros", "revenue_micros");
  private static final String PAIR_LIST =
      IntStream.range(0, 600)
          .mapToObj(
              index ->
                  ("{'all': [{'dimension': 'publisher', 'op': 'in', 'values': ['p%d', 'p%d']},"
                          + " {'dimension': 'campaign', 'op': 'in', 'values': [%d]}]}")
                      .formatted(index, 5 * index, index % 4))
          .collect(
              Collectors.joining(
                  ",", "{'any': [", ", {'dimension': 'device', 'op': 'in', 'values': ['']}]}"));
  private static final List<String> FILTERS =
      List.of(
          "{'dimension': 'type', 'op': 'not_in', 'values': ['click']}",
          "{'any': [{'dimension': 'type', 'op': 'starts_with', 'values': ['c']}, {'dimension': 'campaign', 'op': 'in', 'values': [1]}]}",
          "{'dimension': 'hour_of_day', 'op': 'between', 'values': [1, 9]}",
          PAIR_LIST,
          "{'not': %s}".formatted(PAIR_LIST),
          "{'any': [{'dimension': 'day_of_week', 'op': 'in', 'values': [6, 7]}, {'not': {'dimension': 'hour_of_day', 'op': 'between', 'values': [2, 22]}}]}",
          "{'any': [{'dimension': 'campaign', 'op': 'between', 'values': [1, 2]}, {'dimension': 'publisher', 'op': 'ends_with', 'values': ['7', '00']}]}",
          "{'dimension': 'currency', 'op': 'in', 'values': ['usd'], 'ignore_case': true}",
          "{'dimension': 'currency', 'op': 'not_in', 'values': ['JPY', '']}",
          "{'dimension': 'device', 'op': 'in', 'values': ['TÉLÉ'], 'ignore_case': true}",
          "{'not': {'dimension': 'device', 'op': 'contains', 'values': ['phone'], 'ignore_case': true}}");

  /** The property {@code report.seed} selects other events and queries. */
  @ParameterizedTest
  @CsvSource({
    "UTC, 2026-02-01T00:00, 2026-03-01T00:00, 2026-01-01T00:00, 2026-02-01T00:00, 1, MONTHS",
    "Asia/Kathmandu, 2025-02-27T00:00, 2025-03-03T00:00, 2024-02-27T00:00, 2024-03-03T00:00, 12, MONTHS",
    "Europe/London, 2026-01-01T00:00, 2026-04-01T00:00, 2025-10-01T00:00, 2026-01-01T00:00, 3, MONTHS",
    "Asia/Tokyo, 2026-02-01T00:00, 2026-02-10T00:00, 2026-01-01T00:00, 2026-02-01T00:00, 1, MONTHS",
    "UTC, 2026-02-10T00:00, 2026-03-13T00:00, 2026-01-10T00:00, 2026-02-10T00:00, 31, DAYS",
    "America/New_York, 2026-03-08T00:00, 2026-03-09T00:00, 2026-03-07T00:00, 2026-03-08T00:00, 1, DAYS",
    "America/New_York, 2025-11-02T00:00, 2025-11-04T00:00, 2025-11-01T00:00, 2025-11-03T00:00, 1, DAYS",
    "America/New_York, 2024-11-03T00:00, 2024-11-04T00:00, 2025-11-02T00:00, 2025-11-03T00:00, -364, DAYS",
    "America/Santiago, 2025-09-07T00:00, 2025-09-08T00:00, 2025-09-06T00:00, 2025-09-07T00:00, 1, DAYS",
    "Australia/Lord_Howe, 2025-10-05T00:00, 2025-10-06T00:00, 2025-04-06T00:00, 2025-04-07T00:00, 182, DAYS",
    "Pacific/Apia, 2011-12-29T00:00, 2012-01-01T00:00, 2011-12-26T00:00, 2011-12-29T00:00, 3, DAYS",
    "Europe/Berlin, 2026-05-08T09:10, 2026-05-08T17:00, 2026-05-07T00:00, 2026-05-08T00:00, 1, DAYS",
    "Europe/Berlin, 2026-03-31T00:30, 2026-04-07T00:30, 2026-03-23T23:30, 2026-03-31T00:30, 7, DAYS",
    "UTC, 2026-05-08T01:00, 2026-05-08T03:30, 2026-05-07T22:30, 2026-05-08T01:00, 9000000, MILLIS"
  })
  void reportsMatchTheReference(
      ZoneId zone,
      LocalDateTime from,
      LocalDateTime to,
      LocalDateTime previousFrom,
      LocalDateTime previousTo,
      long amount,
      ChronoUnit unit)
      throws IOException {
    long seed = from.toLocalDate().toEpochDay() + Long.getLong("report.seed", 0);
    RandomGenerator random = new SplittableRandom(seed);
    TimeRange range = createRange(from, to, zone);
    TimeRange previousRange = createRange(previousFrom, previousTo, zone);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> generateEvent(index, index % 2 == 0 ? range : previousRange, random))
            .toList();
    StoreCluster cluster =
        new StoreCluster(
            1 + Math.floorMod(seed, 3),
            Settings.DEFAULTS
                .with("max_fan_out", "2")
                .with("store_rollup_min_rows", "1")
                .with("striped_query_cost", Math.floorMod(seed, 4) < 2 ? "0ms" : "1h"),
            events,
            // Small rounds make the merge use its shortcuts.
            loop -> seed % 2 == 0 ? new ReportGatherer(loop) : new ReportGatherer(loop, 1_200, 1));
    for (int index = 0; index < QUERY_COUNT; index++) {
      ObjectNode request =
          generateRequest(random)
              .put("time_zone", zone.getId())
              .put("from", range.fromMs())
              .put("to", range.toMs());
      if (index % 5 != 0) {
        request
            .putObject("compare")
            .put("from", previousRange.fromMs())
            .put("to", previousRange.toMs());
      }
      JsonNode actual = executeRequest(cluster, request);
      String description = "seed=%d request=%s".formatted(seed, request);
      ReferenceReport expected = new ReferenceReport(request, CURRENCIES);
      if (request.has("compare")) {
        ReferenceComparison comparison = new ReferenceComparison(request, expected, amount, unit);
        events.forEach(comparison::addEvent);
        checkComparison(request, actual, comparison.getUnmatchedEvents(), description);
      } else {
        events.forEach(expected::addEvent);
      }
      assertThat(RowComparison.findDifference(expected.getRows(), actual.get("rows")))
          .as(description)
          .isEmpty();
      assertThat(actual.get("truncated").asBoolean())
          .as(description)
          .isEqualTo(expected.isTruncated());
      if (request.get("row_count").asBoolean()) {
        assertThat(actual.get("row_count").asLong())
            .as(description)
            .isEqualTo(expected.getRowCount());
      }
    }
  }

  private static void checkComparison(
      JsonNode request, JsonNode actual, List<Event> unmatchedEvents, String description) {
    JsonNode unmatchedTimes = actual.requiredAt("/comparison/unmatched");
    List<TimeRange> ranges =
        unmatchedTimes
            .valueStream()
            .map(
                time ->
                    new TimeRange(
                        ReferenceReport.parseTimeMs(time.get("from")),
                        ReferenceReport.parseTimeMs(time.get("to"))))
            .toList();
    assertThat(addValues(unmatchedTimes, "/events"))
        .as(description)
        .isEqualTo(unmatchedEvents.size());
    assertThat(unmatchedEvents)
        .as(description)
        .allMatch(
            event -> ranges.stream().anyMatch(range -> range.containsTime(event.eventTimeMs())));
    if (Stream.of("having", "offset", "limit").noneMatch(request::has)) {
      for (String sum : SUMS) {
        assertThat(
                addValues(actual.get("rows"), "/previous/" + sum)
                    .add(addValues(unmatchedTimes, "/" + sum)))
            .as(description)
            .isEqualTo(actual.requiredAt("/totals/previous/" + sum).bigIntegerValue());
      }
    }
  }

  private static BigInteger addValues(JsonNode rows, String pointer) {
    return rows.valueStream()
        .map(row -> row.requiredAt(pointer).bigIntegerValue())
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static JsonNode executeRequest(StoreCluster cluster, JsonNode request)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JsonReportWriter.writeReport(
        cluster.executeQuery(
            ReportQueryParser.parseQuery(
                new RequestValue("", request), new RequestContext(null, () -> CURRENCIES, null))),
        output);
    return Json.MAPPER.readTree(output.toByteArray());
  }

  private static ObjectNode generateRequest(RandomGenerator random) throws IOException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("totals", true)
            .put("row_count", random.nextInt(4) == 0)
            .put("week_start", selectElement(List.of("monday", "sunday", "saturday"), random));
    List<String> keys =
        Stream.of("day_of_week", "hour_of_day", "type", "currency", "advertiser", "campaign")
            .filter(_ -> random.nextInt(5) == 0)
            .collect(Collectors.toCollection(ArrayList::new));
    if (random.nextInt(4) != 0) {
      keys.add(
          selectElement(
              List.of(
                  "minute",
                  "quarter_hour",
                  "hour",
                  "hour",
                  "day",
                  "day",
                  "week",
                  "month",
                  "quarter",
                  "year"),
              random));
    }
    if (random.nextBoolean()) {
      keys.add("publisher");
    }
    Collections.shuffle(keys, random);
    keys.forEach(request.putArray("group_by")::add);
    SUMS.forEach(request.putArray("metrics").add("ctr")::add);
    List<String> fields =
        Stream.of(keys, SUMS, List.of("clicks", "ctr", "roas")).flatMap(List::stream).toList();
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      request
          .withArrayProperty("order_by")
          .addObject()
          .put("field", selectElement(fields, random))
          .put("direction", random.nextBoolean() ? "asc" : "desc");
    }
    switch (random.nextInt(5)) {
      case 0 -> request.put("advertiser", 2);
      case 1 -> request.putArray("advertiser").add(1).add(2).add(4);
      default -> {}
    }
    if (random.nextInt(3) == 0) {
      request
          .putArray("filters")
          .add(Json.MAPPER.readTree(selectElement(FILTERS, random).replace('\'', '"')));
    }
    if (random.nextInt(5) == 0) {
      request
          .putArray("having")
          .addObject()
          .put("metric", selectElement(List.of("events", "clicks", "cost_micros"), random))
          .put("op", selectElement(List.of("eq", "gt", "lte"), random))
          .put("value", random.nextInt(2));
    }
    if (random.nextInt(3) != 0) {
      request.put("limit", random.nextInt(1, 20));
    }
    return random.nextInt(4) == 0 ? request.put("offset", random.nextInt(20)) : request;
  }

  private static Event generateEvent(int index, TimeRange range, RandomGenerator random) {
    long marginMs = (range.toMs() - range.fromMs()) / 50;
    return Event.builder(
            "e" + index,
            random.nextLong(range.fromMs() - marginMs, range.toMs() + marginMs),
            EventType.fromCode(random.nextInt(3)),
            random.nextInt(1, 5))
        .setCampaign(random.nextInt(3))
        .setPublisher("p" + random.nextInt(EVENT_COUNT / 2))
        .setDevice(selectElement(List.of("iPhone", "phone", "Télé", ""), random))
        .setCostMicros(random.nextInt(-100, 1_000))
        .setRevenueMicros(random.nextInt(300) == 0 ? Long.MAX_VALUE : random.nextInt(2))
        .build();
  }

  private static TimeRange createRange(LocalDateTime from, LocalDateTime to, ZoneId zone) {
    return new TimeRange(
        from.atZone(zone).toInstant().toEpochMilli(), to.atZone(zone).toInstant().toEpochMilli());
  }

  private static String selectElement(List<String> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }
}
