package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.SavedTotals;
import com.caravel.adrollup.billing.SavedTotalsReader;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.server.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedTotalsTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void sumsTheBodiesThatWonAtATimeOfSavingOverShardsAndDays(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of(), 2)) {
      List<Event> events =
          IntStream.range(0, 20)
              .mapToObj(
                  index ->
                      BillingCluster.createEvent(
                          index, BillingCluster.MARCH_MS + index / 10 * DAY_MS + index % 3, 10))
              .toList();
      cluster.sendEvents(events);
      long savedBeforeMs = System.currentTimeMillis() + 1;
      cluster.waitUntilFolded("central-1");
      cluster.sendEvents(
          List.of(
              events.getFirst().toBuilder().setRevision(1).setCostMicros(1_010).build(),
              events.getLast().toBuilder().setRevision(1).setVoid(true).build(),
              BillingCluster.createEvent(21, BillingCluster.MARCH_MS, 3)));
      for (int number = 1; number <= 6; number++) {
        cluster.waitUntilFolded("central-" + number);
      }

      assertThat(queryTotals(cluster, savedBeforeMs))
          .containsExactly("[0, 10, 0, 100, 0]", "[0, 10, 0, 100, 0]");
      assertThat(queryTotals(cluster, Long.MAX_VALUE))
          .containsExactly("[0, 10, 0, 1100, 0]", "[0, 10, 0, 93, 0]");
    }
  }

  private static List<String> queryTotals(BillingCluster cluster, long savedBeforeMs)
      throws InterruptedException {
    TimeRange range = new TimeRange(BillingCluster.MARCH_MS, BillingCluster.MARCH_MS + 2 * DAY_MS);
    return new SavedTotalsReader(
            cluster.nodes.getContext("central-1").getComponent(QueryService.class))
            .queryTotals(
                new SavedTotals.Selection(TestCluster.ADVERTISER, range, savedBeforeMs),
                CompletenessRequirement.NONE)
            .stream()
            .map(row -> row.getSums().toString())
            .toList();
  }
}
