package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.store.ShardStore;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuousAuditTest {
  private static final List<String> REPLICAS = List.of("central-1", "central-2", "central-3");
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void repairsAndReportsRowsThatAllReplicasSkipped(@TempDir Path root) throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of(ReconcileSettings.AUDIT_INTERVAL.key(), "1s"))) {
      sendEvent(cluster, 0);
      skipNextBatch(cluster, REPLICAS);
      sendEvent(cluster, 1);

      TestCluster.waitUntil(
          () ->
              cluster
                  .fetchJson("central-1", "/v1/reconciliation", null)
                  .findValuesAsText("kind")
                  .contains("site_log"));
      for (String replica : REPLICAS) {
        TestCluster.waitUntil(() -> cluster.getStore(replica).getStatus().eventCount() == 2);
      }
    }
  }

  /** The replica has no changed hour, and the statement starts no run. */
  @Test
  void billsTheOnlyRowOfAPeriodThatTheCoordinatorSkipped(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      sendEvent(cluster, 0);
      assertThat(countBilledClicks(cluster, 0)).isEqualTo(1);
      skipNextBatch(cluster, List.of("central-1"));
      sendEvent(cluster, 1);

      assertThat(countBilledClicks(cluster, 1)).isEqualTo(1);
    }
  }

  @Test
  void billsARowThatAReplicaSkippedBeforeItMissedARun(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      sendEvent(cluster, 0);
      skipNextBatch(cluster, List.of("central-1"));
      sendEvent(cluster, 1);
      cluster.callStore("central-1", ShardStore::flush);
      cluster.nodes.stopNode("central-1");
      cluster.fetchJson("central-2", "/v1/reconciliation", Map.of());
      TestCluster.waitUntil(
          () ->
              cluster
                  .fetchJson("central-2", "/v1/reconciliation", null)
                  .at("/runs/0/finished_at")
                  .isTextual());
      cluster.nodes.startNode("central-1", Features.ALL);
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext("central-1").collectNotReadyReasons().isEmpty());

      // Every replica counts as verified, and a query can read any of them.
      StatementGate gate = cluster.nodes.getContext("central-1").getComponent(StatementGate.class);
      TimeRange day =
          new TimeRange(BillingCluster.MARCH_MS + DAY_MS, BillingCluster.MARCH_MS + 2 * DAY_MS);
      TestCluster.waitUntil(
          () ->
              BillingCluster.retryUntilReconciled(
                      () -> gate.openView(List.of(day), ReadPosition.EMPTY))
                  .isChanging());
      assertThat(countBilledClicks(cluster, 1)).isEqualTo(1);
    }
  }

  private static long countBilledClicks(BillingCluster cluster, int day) throws Exception {
    HttpResponse<String> response =
        cluster.requestStatement(
            Map.of("from", "2026-03-0" + (1 + day), "to", "2026-03-0" + (2 + day)));
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    JsonNode rows = Json.MAPPER.readTree(response.body()).path("rows");
    return rows.valueStream().mapToLong(row -> row.get("clicks").asLong()).sum();
  }

  private static void skipNextBatch(BillingCluster cluster, List<String> replicas)
      throws InterruptedException {
    Coverage coverage = cluster.getStore("central-1").getCoverage();
    StreamId stream = coverage.getStreams().iterator().next();
    long offset = coverage.getEndOffset(stream);
    for (String replica : replicas) {
      cluster.callStore(
          replica,
          store -> store.fold(List.of(), Coverage.of(stream, offset, offset + 1), Map.of()));
    }
  }

  private static void sendEvent(BillingCluster cluster, int day) throws Exception {
    cluster.sendEvents(
        List.of(BillingCluster.createEvent(day, BillingCluster.MARCH_MS + day * DAY_MS, 0)));
    for (String replica : REPLICAS) {
      cluster.waitUntilFolded(replica);
    }
  }
}
