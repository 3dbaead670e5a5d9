package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.replica.HomeReplica;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HomeReconciliationTest {
  private static final int EVENT_COUNT = 12;
  private static final long START_MS = System.currentTimeMillis() - 86_400_000;

  @Test
  void auditsOnAllNodesAndReplacesAWrongHomeReplica(@TempDir Path root) throws Exception {
    Map<String, String> settings =
        Map.of(HomePlacement.MIN_SHARDS.key(), "2", ReconcileSettings.AUDIT_NODES.key(), "6");
    try (BillingCluster cluster = new BillingCluster(root, settings, 2)) {
      Shard shard =
          HomePlacement.findShard(
                  cluster.nodes.getDirectory().readTopology(), TestCluster.ADVERTISER)
              .orElseThrow();
      String homeName = HomePlacement.getNode(shard, TestCluster.ADVERTISER);
      NodeContext node = cluster.nodes.getContext(homeName);
      HomeReplica home = node.getComponent(HomeReplica.class);
      for (int index = 0; index < EVENT_COUNT; index++) {
        cluster.sendEvents(
            List.of(BillingCluster.createEvent(index, START_MS + index * 1_000_000L, 10)));
      }
      HomeReplica.Status expectedStatus = new HomeReplica.Status(true, EVENT_COUNT, 0);
      TestCluster.waitUntil(() -> home.getStatus().equals(expectedStatus));
      assertThat(cluster.reconcile(false).get("differences")).isEmpty();

      Event wrongEvent =
          BillingCluster.createEvent(0, START_MS, 11).toBuilder().setRevision(1).build();
      Futures.await(
          Futures.composeOn(
              node.getEnvironment().loop(),
              () ->
                  home.findAnsweringStore()
                      .orElseThrow()
                      .fold(
                          List.of(EventBatch.of(List.of(wrongEvent))), Coverage.EMPTY, Map.of())));
      JsonNode differences = cluster.reconcile(false).get("differences");
      assertThat(differences.findValuesAsText("kind")).containsExactly("home_replica");
      assertThat(differences.findValuesAsText("node")).containsExactly(homeName);

      TestCluster.waitUntil(
          () ->
              CompletableFuture.supplyAsync(home::findAnsweringStore, node.getEnvironment().loop())
                  .get()
                  .isPresent());
      cluster.nodes.stopNode(homeName.equals("central-2") ? "central-3" : "central-2");
      JsonNode run = cluster.reconcile(true);
      assertThat(run.get("differences")).isEmpty();
      assertThat(run.get("log_event_count").asInt()).isEqualTo(EVENT_COUNT);
    }
  }
}
