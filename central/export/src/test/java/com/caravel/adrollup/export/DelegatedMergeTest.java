package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.gather.Shortcut;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests merges whose hash ranges are merged by the shards' nodes. */
class DelegatedMergeTest {
  private static final List<Event> EVENTS = StoreCluster.generateEvents(6_000);
  private static final String ORDER =
      "'group_by': ['publisher'], 'order_by': [{'field': 'cpm_micros', 'direction': 'desc'}], 'limit': 5";
  private static final ReportQuery QUERY = StoreCluster.createQuery(ORDER);
  private static final Report EXPECTED =
      new StoreCluster(1, Settings.DEFAULTS, EVENTS).executeQuery(QUERY);

  @Test
  void everyShardsNodeReceivesAboutItsShare() throws IOException {
    StoreCluster cluster = createCluster(4, 32, (_, _) -> {});
    Map<String, Long> bytesByReceiver = countReceivedBytes(cluster);

    checkReport(cluster.executeQuery(QUERY));

    LongSummaryStatistics bytes =
        bytesByReceiver.values().stream().mapToLong(Long::longValue).summaryStatistics();
    assertThat(bytes.getMax()).as(bytesByReceiver.toString()).isLessThan(bytes.getSum() * 2 / 5);
    assertThat(
            cluster
                .simulation
                .await(cluster.getNode("central-1").queries().fetchStatus())
                .delegatedMergeCount())
        .isPositive();
    cluster.simulation.runFor(100);
    cluster.getNodes().forEach(node -> assertThat(countSessions(cluster, node)).isZero());
  }

  @ParameterizedTest
  @CsvSource({"32, true", "32, false", "2, true"})
  void mergeStartsAgainWhenAMergingNodeFails(int maxFanOut, boolean isKilled) throws IOException {
    AtomicInteger mergedRangeCount = new AtomicInteger();
    StoreCluster cluster =
        createCluster(3, maxFanOut, (_, _) -> mergedRangeCount.incrementAndGet());
    CompletableFuture<Report> report = cluster.getNode("central-1").queries().execute(QUERY);
    Map<String, Long> bytesByReceiver = countReceivedBytes(cluster);
    cluster.simulation.runUntil(() -> mergedRangeCount.get() > 0, 10_000);
    assertThat(report).isNotDone();

    String failedNode =
        cluster.simulation.getTopology().getShardOfNode("central-4").replicas().stream()
            .max(Comparator.comparingLong(name -> bytesByReceiver.getOrDefault(name, 0L)))
            .orElseThrow();
    if (isKilled) {
      cluster.simulation.getMachine(failedNode).kill();
    } else {
      cluster.simulation.getMachine(failedNode).setPaused(true);
    }

    checkReport(cluster.simulation.await(report));
    cluster.simulation.runFor(20_000);
    cluster.getNodes().stream()
        .filter(node -> !node.environment().nodeName().equals(failedNode))
        .forEach(node -> assertThat(countSessions(cluster, node)).isZero());
  }

  private static StoreCluster createCluster(
      int shardCount, int maxFanOut, Shortcut.Listener listener) {
    return new StoreCluster(
        shardCount,
        Settings.DEFAULTS.with("max_fan_out", Integer.toString(maxFanOut)),
        EVENTS,
        loop -> new ReportGatherer(loop, 800, 1, listener));
  }

  /** Returns a map that counts the bytes of all later messages. */
  private static Map<String, Long> countReceivedBytes(StoreCluster cluster) {
    Map<String, Long> bytesByReceiver = new HashMap<>();
    cluster
        .simulation
        .getNetwork()
        .setListener(
            (receiver, _, message) ->
                bytesByReceiver.merge(receiver, (long) message.remaining(), Long::sum));
    return bytesByReceiver;
  }

  private static void checkReport(Report report) throws IOException {
    assertThat(StoreCluster.formatRows(QUERY, report.rows()))
        .isNotEmpty()
        .isEqualTo(StoreCluster.formatRows(QUERY, EXPECTED.rows()));
  }

  private static int countSessions(StoreCluster cluster, StoreCluster.Node node) {
    return cluster.simulation.await(node.queries().fetchStatus()).sessionCount();
  }
}
