package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CurrencyPeriod;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.Retention;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change of currency divides raw rows, rollups and their retractions alike. */
class CurrencyPeriodTest {
  @ParameterizedTest
  @ValueSource(longs = {StoreCluster.DAY_MS, 15 * StoreCluster.HOUR_MS, 100_000_001})
  void sumsByCurrencyEqualARecount(long offsetMs) throws IOException {
    List<Event> events = StoreCluster.generateEvents(6_000);
    StoreCluster cluster =
        new StoreCluster(2, Settings.DEFAULTS.with("store_rollup_min_rows", "1"), events);
    for (StoreCluster.Node node : cluster.getNodes()) {
      cluster.simulation.await(node.store().flush());
      cluster.simulation.await(node.store().compact());
    }
    cluster.simulation.await(
        cluster.foldEvents(
            events.stream()
                .limit(100)
                .map(event -> event.toBuilder().setRevision(1).setVoid(true).build())
                .toList()));
    long changeMs = StoreCluster.START_MS + offsetMs;
    RequestContext context = createContext(changeMs);
    Map<String, Long> expected = new HashMap<>();
    for (Event event : events.subList(100, events.size())) {
      String currency =
          event.advertiser() != 1 ? "" : event.eventTimeMs() < changeMs ? "JPY" : "USD";
      expected.merge(currency, event.costMicros(), Long::sum);
    }

    assertThat(queryCosts(cluster, context, "")).hasSize(3).isEqualTo(expected);
    assertThat(queryCosts(cluster, context, ", 'source': 'raw'")).isEqualTo(expected);
    expected.remove("USD");
    assertThat(
            queryCosts(
                cluster,
                context,
                ", 'filters': [{'dimension': 'currency', 'op': 'not_in', 'value': 'USD'}]"))
        .isEqualTo(expected);
  }

  @Test
  void changeInsideAnEmptyQuarterHourNeedsNoRawRows() throws IOException {
    assertThat(queryCostsAfterRawExpiry(20 * 60_000)).isEqualTo(Map.of("JPY", 1L, "USD", 1L));
  }

  @Test
  @ExpectedToFail(
      value = "Rollups cannot divide a quarter hour between two currencies",
      withExceptions = AssertionError.class)
  void changeInsideAQuarterHourWithEventsNeedsNoRawRows() {
    assertThatCode(() -> queryCostsAfterRawExpiry(60_000)).doesNotThrowAnyException();
  }

  /** The currency changes at 23:59:59, and one event is distanceMs from that on each side. */
  private static Map<String, Long> queryCostsAfterRawExpiry(long distanceMs) throws IOException {
    long changeMs = StoreCluster.START_MS + StoreCluster.DAY_MS - 1_000;
    List<Event> events =
        Stream.of(changeMs - distanceMs, changeMs + distanceMs)
            .map(
                timeMs ->
                    Event.builder("e" + timeMs, timeMs, EventType.IMPRESSION, 1)
                        .setCostMicros(1)
                        .build())
            .toList();
    StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, events);
    Retention retention =
        new Retention(StoreCluster.START_MS + 2 * StoreCluster.DAY_MS, 0, Set.of());
    for (StoreCluster.Node node : cluster.getNodes()) {
      cluster.simulation.await(node.store().applyRetention(retention));
      cluster.simulation.await(node.store().compact());
    }
    return queryCosts(
        cluster, createContext(changeMs), ", 'from': '2026-10-25', 'to': '2026-10-27'");
  }

  private static RequestContext createContext(long changeMs) {
    List<CurrencyPeriod> periods =
        List.of(
            new CurrencyPeriod(Long.MIN_VALUE, changeMs, "JPY", false),
            new CurrencyPeriod(changeMs, Long.MAX_VALUE, "USD", false));
    return new RequestContext(null, () -> Map.of(1L, "USD"), () -> Map.of(1L, periods), null);
  }

  private static Map<String, Long> queryCosts(
      StoreCluster cluster, RequestContext context, String fields) throws IOException {
    ReportQuery query =
        ReportQueryParser.parseQuery(
            StoreCluster.createRequest("'group_by': ['currency']" + fields), context);
    Map<String, Long> costs = new HashMap<>();
    for (String line :
        StoreCluster.formatRows(query, cluster.executeQuery(query).rows()).lines().toList()) {
      JsonNode row = Json.MAPPER.readTree(line);
      costs.put(row.get("currency").asText(), row.get("cost_micros").asLong());
    }
    return costs;
  }
}
