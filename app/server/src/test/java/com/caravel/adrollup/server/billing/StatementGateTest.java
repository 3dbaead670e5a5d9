package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.UnauditedRange;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.store.ShardStore;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Each test bills its own day. The last ones leave nodes stopped. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatementGateTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final List<String> REPLICAS = List.of("central-1", "central-2", "central-3");

  private static BillingCluster cluster;
  private static long nextDayStartMs = BillingCluster.MARCH_MS;

  private TimeRange day;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void sendFirstEvent() throws Exception {
    day = new TimeRange(nextDayStartMs, nextDayStartMs + DAY_MS);
    nextDayStartMs = day.toMs();
    cluster.sendEvents(List.of(BillingCluster.createEvent(0, day.fromMs(), 5)));
    long nowMs = System.currentTimeMillis();
    for (String replica : REPLICAS) {
      TestCluster.waitUntil(
          () -> cluster.getStore(replica).getWatermarksMs().getOrDefault("east", 0L) > nowMs);
      cluster.callStore(replica, ShardStore::compact);
    }
  }

  @Test
  @Order(1)
  void readsNoReplicaWhoseRowsChangedAfterTheGate() throws Exception {
    ReconciledView view = openConfirmedView();
    assertThat(view.getUnauditedRanges()).isEmpty();
    assertThat(view.getCutOffSites()).isEmpty();
    List<EventBatch> wrongRows =
        List.of(EventBatch.of(List.of(BillingCluster.createEvent(2, day.fromMs(), 100))));
    // The view needs only two replicas to have its watermark, but the last read has no choice.
    long watermarkMs = view.getWatermarkMsByGroup().getOrDefault("east", 0L);
    for (String replica : REPLICAS) {
      TestCluster.waitUntil(
          () ->
              cluster.getStore(replica).getWatermarksMs().getOrDefault("east", 0L) >= watermarkMs);
    }

    for (String replica : REPLICAS) {
      assertThat(readCostMicros(view)).isEqualTo(5);
      foldBatches(replica, wrongRows, Coverage.EMPTY);
    }

    assertThatThrownBy(() -> readCostMicros(view))
        .hasFieldOrPropertyWithValue("code", "not_reconciled");
  }

  @Test
  @Order(2)
  void continuesWithoutAPausedNodeBeforeItsRequestsTimeOut() throws Exception {
    for (String node : List.of("east-2", "central-3")) {
      sendFirstEvent();
      Semaphore resumed = new Semaphore(0);
      cluster
          .nodes
          .getContext(node)
          .getEnvironment()
          .loop()
          .execute(resumed::acquireUninterruptibly);
      try {
        long startNanos = System.nanoTime();
        assertThat(readCostMicros(openView())).isEqualTo(5);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as(node)
            .isLessThan(Duration.ofSeconds(15));
      } finally {
        resumed.release();
      }
    }
  }

  @Test
  @Order(3)
  void fullRunNamesAReplicaThatItCannotCheck() throws Exception {
    cluster.nodes.stopNode("central-3");
    try {
      assertThat(cluster.runReconciliation(true).get("errors").valueStream().map(JsonNode::asText))
          .isNotEmpty()
          .allMatch(error -> error.startsWith("replica=central-3 is not fully checked"));
    } finally {
      cluster.nodes.startNode("central-3", Features.ALL);
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext("central-3").collectNotReadyReasons().isEmpty());
    }
  }

  @Test
  @Order(4)
  void requiresAcceptanceOfFoldedBatchesThatNoSiteRetains() throws Exception {
    Coverage deleted = Coverage.of(new StreamId("east", "east-1", 1), 0, 3);
    for (String replica : REPLICAS) {
      foldBatches(replica, List.of(), deleted);
    }
    assertThat(cluster.runReconciliation(false).at("/errors/0").asText())
        .contains("their site has deleted them");

    ReconciledView view = openConfirmedView();

    assertThat(view.getUnauditedRanges())
        .extracting(UnauditedRange::ranges)
        .containsExactly(deleted);
    assertThatThrownBy(() -> view.checkAudited(List.of()))
        .hasFieldOrPropertyWithValue("code", "unaudited_ranges");
    view.checkAudited(view.getUnauditedRanges());

    DataLoss loss = new DataLoss("east", "east", deleted, false, null, 1, "lost disk", null);
    cluster.installTopology(current -> new TopologyBuilder(current).addDataLoss(loss).build());
    assertThat(openConfirmedView().getUnauditedRanges())
        .as("after the declaration of the loss")
        .isEmpty();
  }

  @Test
  @Order(5)
  void billsAClosedPeriodAndListsTheUnauditedBatchesOfACutOffSite() throws Exception {
    List.of("east-1", "east-2", "east-3").forEach(cluster.nodes::stopNode);

    ReconciledView view = openView();

    assertThat(readCostMicros(view)).isEqualTo(5);
    view.confirmReads();
    assertThat(view.getCutOffSites()).containsExactly("east");
    assertThat(view.getUnauditedRanges())
        .filteredOn(range -> range.reason() == UnauditedRange.Reason.UNREACHABLE)
        .extracting(range -> range.ranges().getBatchCount())
        .containsExactly(1L);
  }

  private ReconciledView openConfirmedView() throws Exception {
    ReconciledView view = openView();
    view.confirmReads();
    return view;
  }

  private ReconciledView openView() throws Exception {
    StatementGate gate = cluster.nodes.getContext("central-1").getComponent(StatementGate.class);
    return BillingCluster.retryUntilReconciled(
        () -> gate.openView(List.of(day), ReadPosition.EMPTY));
  }

  private BigInteger readCostMicros(ReconciledView view) throws InterruptedException {
    return view.executeQuery(ReportQuery.builder(day.fromMs(), day.toMs()).build())
        .rows()
        .getFirst()
        .getExactSum(Metric.COST_MICROS);
  }

  private static void foldBatches(String replica, List<EventBatch> batches, Coverage coverage)
      throws InterruptedException {
    cluster.callStore(replica, store -> store.fold(batches, coverage, Map.of()));
  }
}
