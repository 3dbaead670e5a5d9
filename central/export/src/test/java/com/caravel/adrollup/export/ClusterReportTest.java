package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Tests the coordinator together with real stores and the engine. */
class ClusterReportTest {
  private static final List<Event> EVENTS = StoreCluster.generateEvents(6_000);
  private static final Settings TREE = Settings.DEFAULTS.with("max_fan_out", "2");

  @Test
  void mergeTreeGivesTheRowsOfASingleShard() throws IOException {
    StoreCluster singleShard = new StoreCluster(1, Settings.DEFAULTS, EVENTS);
    StoreCluster tree = new StoreCluster(5, TREE, EVENTS);
    for (String fields :
        List.of(
            "'advertiser': 9",
            "'group_by': ['week', 'publisher'], 'time_zone': 'America/New_York'",
            "'group_by': ['publisher'], 'order_by': [{'field': 'cost_micros', 'direction': 'desc'}], 'limit': 5",
            "'group_by': ['publisher'], 'order_by': [{'field': 'cost_micros'}], 'limit': 5",
            "'group_by': ['publisher'], 'limit': 7, 'metrics': ['ctr'], 'having': [{'metric': 'conversions', 'op': 'gt', 'value': 2}]",
            "'group_by': ['publisher'], 'order_by': [{'field': 'roas', 'direction': 'desc'}], 'limit': 9")) {
      ReportQuery query = StoreCluster.createQuery(fields);
      Report expected = singleShard.executeQuery(query);
      Report actual = tree.executeQuery(query);
      assertThat(StoreCluster.formatRows(query, actual.rows()))
          .as(fields)
          .isNotEmpty()
          .isEqualTo(StoreCluster.formatRows(query, expected.rows()));
      assertThat(actual.truncated()).as(fields).isEqualTo(expected.truncated());
    }
  }

  @Test
  void resultOfSeveralChunksArrivesWhole() {
    List<Event> events =
        EVENTS.stream()
            .map(
                event ->
                    event.toBuilder().setPlacement("%1000d".formatted(event.creative())).build())
            .toList();
    Report report =
        new StoreCluster(2, Settings.DEFAULTS, events)
            .executeQuery(StoreCluster.createQuery("'group_by': ['placement']"));
    assertThat(
            report.rows().stream()
                .map(row -> new String(row.getTextKey(0), StandardCharsets.UTF_8))
                .toList())
        .isEqualTo(events.stream().map(Event::placement).toList());
  }

  @Test
  void comparisonAlignsDaysAcrossADaylightSavingTransition() {
    ZoneId zone = ZoneId.of("America/New_York");
    Report report =
        new StoreCluster(3, TREE, EVENTS)
            .executeQuery(
                StoreCluster.createQuery(
                    "'from': '2026-11-01', 'to': '2026-11-06', 'time_zone': 'America/New_York', 'group_by': ['campaign', 'day'],"
                        + " 'limit': 12, 'totals': true, 'compare': 'previous_period'"));
    assertThat(report.rows()).hasSize(12);
    for (ReportRow row : report.rows()) {
      LocalDate previousDate =
          LocalDate.ofInstant(Instant.ofEpochMilli(row.getLongKey(1)), zone).minusDays(5);
      assertThat(getPreviousCost(row))
          .isNotZero()
          .isEqualTo(
              sumCost(previousDate, 1, zone, event -> event.campaign() == row.getLongKey(0)));
    }
    ReportRow totals = Objects.requireNonNull(report.totals());
    assertThat(totals.getLowBits(Metric.COST_MICROS))
        .isEqualTo(sumCost(LocalDate.parse("2026-11-01"), 5, zone, _ -> true));
    assertThat(getPreviousCost(totals))
        .isEqualTo(sumCost(LocalDate.parse("2026-10-27"), 5, zone, _ -> true));
  }

  @Test
  void totalsEqualTheSumOfRowsWhileEventsArrive() {
    StoreCluster cluster = new StoreCluster(2, Settings.DEFAULTS, EVENTS.subList(0, 100));
    for (int index = 100; index < 140; index++) {
      var _ = cluster.foldEvents(EVENTS.subList(index, index + 1));
      Report report =
          cluster.executeQuery(StoreCluster.createQuery("'group_by': ['device'], 'totals': true"));
      assertThat(Objects.requireNonNull(report.totals()).getLowBits(Metric.COST_MICROS))
          .isEqualTo(
              report.rows().stream().mapToLong(row -> row.getLowBits(Metric.COST_MICROS)).sum());
    }
  }

  private static long getPreviousCost(ReportRow row) {
    return Objects.requireNonNull(row.getPreviousSums()).getLowBits(Metric.COST_MICROS);
  }

  private static long sumCost(
      LocalDate firstDate, int dayCount, ZoneId zone, Predicate<Event> predicate) {
    long fromMs = TimeRange.getStartMs(firstDate, zone);
    long toMs = TimeRange.getStartMs(firstDate.plusDays(dayCount), zone);
    return EVENTS.stream()
        .filter(event -> event.eventTimeMs() >= fromMs && event.eventTimeMs() < toMs)
        .filter(predicate)
        .mapToLong(Event::costMicros)
        .sum();
  }
}
