package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.serving.ServingStatus;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.testing.simulation.SealRun;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A load continues while its days are sealed. Afterwards the seals and their tables must settle
 * soon.
 */
class BackfillSealingTest {
  private static final int BURST_COUNT = 8;
  private static final long FLUSH_INTERVAL_MS = 250;

  /** Allows for the divergence of replicas, the sealing, and the wait for other shards. */
  private static final int SETTLING_INTERVAL_COUNT = 40;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void replicasAgreeAndReportsStopRestarting(long seed) {
    Settings settings =
        SealRun.enableSealing(Settings.DEFAULTS)
            .with(StoreSettings.FLUSH_INTERVAL.key(), FLUSH_INTERVAL_MS + "ms")
            .with(StoreSettings.CUTOFF_PERIOD.key(), "0s");
    SimulationRun run =
        new SimulationRun(seed, Simulation.createTopology(List.of("east"), 3, settings));
    var _ = run.runScenario(seed, () -> runLoad(run));
  }

  private static void runLoad(SimulationRun run) {
    SimulatedCluster cluster = run.getCluster();
    Simulation simulation = cluster.getSimulation();
    run.runTraffic(80);
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      // The next burst arrives while some replicas build or adopt.
      simulation.runFor(
          simulation.getRandom().nextLong(2 * FLUSH_INTERVAL_MS, 7 * FLUSH_INTERVAL_MS));
      run.runTraffic(1 + simulation.getRandom().nextInt(8));
    }
    run.awaitConvergence();
    simulation.runFor(SETTLING_INTERVAL_COUNT * FLUSH_INTERVAL_MS);

    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.CENTRAL);
    long restartCount = sumStatuses(cluster, status -> status.routing().restartCount());
    for (SimulatedNode node : nodes) {
      assertThat(Objects.requireNonNull(getCentral(node).getStore()).startSealing().listDays())
          .as("the closed days of node=%s", node.getName())
          .isNotEmpty()
          .allMatch(day -> day.hasSealed(day.rows()));
      ReportQuery query =
          ReportQuery.builder(
                  Simulation.START_TIME_MS - Duration.ofDays(2).toMillis(),
                  Simulation.START_TIME_MS)
              .advertiser(0L)
              .build();
      assertThat(
              simulation
                  .await(run.getQueryClient().sendQuery(node, query))
                  .stats()
                  .servingRowsScanned())
          .isPositive();
    }
    assertThat(sumStatuses(cluster, ServingStatus::pendingCount)).isZero();
    assertThat(sumStatuses(cluster, status -> status.routing().restartCount()))
        .isEqualTo(restartCount);
  }

  private static long sumStatuses(SimulatedCluster cluster, ToLongFunction<ServingStatus> field) {
    return cluster.getNodes(NodeRole.CENTRAL).stream()
        .map(
            node ->
                cluster.getSimulation().await(getCentral(node).getServingService().fetchStatus()))
        .mapToLong(field)
        .sum();
  }

  private static CentralProcess getCentral(SimulatedNode node) {
    return Objects.requireNonNull(node.getCentral());
  }
}
