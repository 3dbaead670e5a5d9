package com.caravel.adrollup.testing.simulation.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaSettings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.topology.SimulatedOperator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BillingRunTest {
  @Test
  void billsEveryAcknowledgedAmountOnce() {
    List<BillingRun.Summary> runs =
        LongStream.of(1, 2, 4, 11).parallel().mapToObj(BillingRun::runSeed).toList();

    assertThat(runs).anyMatch(run -> run.statementsUnderFaults() > 2 && run.adjustmentCount() > 0);
    assertThat(runs).anyMatch(run -> run.refusedDeletionCount() > 0);
    assertThat(runs).anyMatch(BillingRun.Summary::expired);
  }

  @Test
  void endsKilledDeletionsAndBillsNoEventOfAnOpenVoid() {
    List<BillingRun.Summary> runs =
        LongStream.of(5, 6, 7, 9).parallel().mapToObj(BillingRun::runSeed).toList();

    assertThat(runs).anyMatch(run -> run.openVoidCount() > 0 && run.statementsUnderFaults() > 0);
  }

  @Test
  void fenceOfAKilledPurgeEndsByItself() {
    BillingClient client = new BillingClient(1, createTopology(Map.of()));
    SimulatedCluster cluster = client.run.getCluster();
    BillingOperator operator = new BillingOperator(client, false);
    Topology topology = cluster.getTopology();
    Topology fenced =
        topology.withSettings(
            RetentionState.applyTransition(topology.settings(), state -> state.fencePurge(1)));
    SimulatedNode node = cluster.getNodes(NodeRole.CENTRAL).getFirst();
    var _ =
        client.repeatRequest(
            "the fence is published",
            () -> operator.publishTopology(node, fenced).thenApply(_ -> true));
    node.getMachine().kill();

    cluster.getSimulation().runFor(DeletionMonitor.LEASE_MS - 1_000);
    assertThat(cluster.getTopology()).isEqualTo(fenced);
    cluster.getSimulation().runFor(15_000);

    assertThat(cluster.getNodes(NodeRole.SITE))
        .allMatch(
            site ->
                RetentionSettings.getRejectedAdvertisers(site.getEnvironment().settings())
                    .isEmpty());
  }

  /** A cut-off replica returns after its peers have dropped a day's raw rows and rollups. */
  @Test
  void laggingReplicaTakesNoCoverageWithoutTheRowsOfAnExpiredDay() {
    BillingClient client =
        new BillingClient(
            1,
            createTopology(
                Map.of(
                    LogSettings.RETENTION.key(), "0s",
                    LogSettings.SEGMENT_SIZE.key(), "1B",
                    StoreSettings.FLUSH_INTERVAL.key(), "1s",
                    ReplicaSettings.PEER_REPAIR_LAG.key(), "1s",
                    ReplicaSettings.HANDOFF_SIZE.key(), "0B")));
    SimulatedCluster cluster = client.run.getCluster();
    client.run.getHistory().setRawFloor(BillingClient.FLOOR_MS);
    List<String> others = List.of("east-1", "east-2", "east-3", "central-1", "central-2");
    for (int tick = 0; tick < 80; tick++) {
      cluster.getSimulation().getNetwork().setPartitioned(List.of("central-3"), others, tick >= 40);
      client.sendBatch(client.model.drawBatch());
      client.runTick();
    }
    String date = RetentionSettings.formatFloor(BillingClient.FLOOR_MS);
    var expiry = SimulatedOperator.startChange(cluster, new RaiseRetentionFloors(date, date));
    client.runUntil("the day has expired", expiry::isDone);
    cluster.getSimulation().runFor(20_000);

    cluster.addTaskListener(
        node -> {
          ShardStore store = node.getStore();
          if (store != null
              && store.getCoverage().containsAll(client.run.getHistory().getSavedCoverage())) {
            try (StoreSnapshot snapshot = store.pinSnapshot()) {
              assertThat(snapshot.getRetention().rawFloorMs()).isEqualTo(BillingClient.FLOOR_MS);
            }
          }
        });
    cluster.getSimulation().getNetwork().unblockAll();

    client.run.awaitConvergence();
    assertThat(expiry).isCompletedWithValue("The retention floors are published");
  }

  @Test
  void seedDeterminesTheOrderOfThreads() {
    assertThat(BillingRun.runSeed(1)).isEqualTo(BillingRun.runSeed(1));
  }

  private static Topology createTopology(Map<String, String> settings) {
    return Simulation.createTopology(
        List.of("east"), 1, Settings.DEFAULTS.withAll(BillingClient.SETTINGS).withAll(settings));
  }
}
