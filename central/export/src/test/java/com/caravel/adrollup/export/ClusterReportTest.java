package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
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
  void totalsEqualTheSumOfRowsWhileEventsArrive() {
    StoreCluster cluster = new StoreCluster(2, Settings.DEFAULTS, EVENTS.subList(0, 100));
    for (int index = 100; index < 140; index++) {
      var _ = cluster.foldEvents(EVENTS.subList(index, index + 1));
      Report report =
          cluster.executeQuery(StoreCluster.createQuery("'group_by': ['device'], 'totals': true"));
      assertThat(Objects.requireNonNull(report.summary().totals()).getLowBits(Metric.COST_MICROS))
          .isEqualTo(
              report.rows().stream().mapToLong(row -> row.getLowBits(Metric.COST_MICROS)).sum());
    }
  }
}
