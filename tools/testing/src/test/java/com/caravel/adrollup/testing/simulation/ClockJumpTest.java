package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All clocks jump together, and are corrected while a site is cut off. */
@Execution(ExecutionMode.CONCURRENT)
class ClockJumpTest {
  private static final int BURST_TICKS = 24;
  private static final long JUMP_MS = Duration.ofHours(1).toMillis();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noWrongTimeOutlastsTheCorrection(long seed) {
    assertThat(runSeed(seed).partialAnswerCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void replicaThatMissedTheCorrectionDiscardsItsWatermark(long seed) {
    SimulationRun run = createRun(seed);
    assertThat(run.runScenario(seed, () -> runMissedCorrection(run, seed > 2)).partialAnswerCount())
        .isPositive();
  }

  /**
   * Runs the scenario under the simulation's invariants, and throws an AssertionError if one fails.
   */
  static SimulationRun.Result runSeed(long seed) {
    SimulationRun run = createRun(seed);
    return run.runScenario(seed, () -> runJump(run, seed % 6 == 0 ? -JUMP_MS : JUMP_MS));
  }

  private static SimulationRun createRun(long seed) {
    return new SimulationRun(
        seed,
        Simulation.createTopology(
            List.of("east", "west"), 1, Settings.DEFAULTS.with("store_flush_interval", "1s")));
  }

  /** Ends with wrong clocks, with east cut off, and without the watermark check. */
  private static void runWithWrongClocks(SimulationRun run, long offsetMs) {
    SimulatedCluster cluster = run.getCluster();
    Simulation simulation = cluster.getSimulation();
    SiteGroup east = cluster.getTopology().getGroup("east");
    run.runTraffic(BURST_TICKS);
    run.awaitConvergence();

    // Nothing is promised about watermarks while every clock is wrong.
    run.getReplicaChecker().setWatermarkCheckEnabled(false);
    cluster.getNodes().forEach(node -> node.setClockOffsetMs(offsetMs));
    for (int second = 0; second < 8; second++) {
      var _ =
          run.getIngestClient().sendNewBatch(cluster.pickRandom(cluster.getNodes(NodeRole.SITE)));
      simulation.runFor(1_000);
    }
    cluster.setLinkCut(east, true);
  }

  private static void correctClocks(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setClockOffsetMs(0);
      simulation.runFor(simulation.getRandom().nextInt(500));
    }
  }

  private static void runMissedCorrection(SimulationRun run, boolean paused) {
    SimulatedCluster cluster = run.getCluster();
    Simulation simulation = cluster.getSimulation();
    SimulatedNode stopped = cluster.getNodes(NodeRole.CENTRAL).getFirst();
    runWithWrongClocks(run, JUMP_MS);
    if (paused) {
      stopped.getMachine().setPaused(true);
    } else {
      stopped.getMachine().kill();
    }
    correctClocks(cluster);
    run.runTraffic(BURST_TICKS);
    simulation.skipTime(JUMP_MS + 10_000);

    stopped.getMachine().setPaused(false);
    cluster.startNodes();
    simulation.runFor(1);
    simulation.runUntil(() -> stopped.getCentral().getReplica().getStatus().answering(), 30_000);
    assertThat(stopped.getStore().getWatermarksMs()).doesNotContainKey("east");
    run.getReplicaChecker().setWatermarkCheckEnabled(true);
    run.runTraffic(BURST_TICKS);
    restartSomeReplicas(cluster);
    run.runTraffic(BURST_TICKS);
    cluster.setLinkCut(cluster.getTopology().getGroup("east"), false);
    run.awaitConvergence();
  }

  private static void runJump(SimulationRun run, long offsetMs) {
    SimulatedCluster cluster = run.getCluster();
    Simulation simulation = cluster.getSimulation();
    runWithWrongClocks(run, offsetMs);
    correctClocks(cluster);
    restartSomeReplicas(cluster);
    simulation.runFor(1_000);
    run.getReplicaChecker().setWatermarkCheckEnabled(true);
    run.runTraffic(BURST_TICKS);

    // From here on, a time that the wrong clocks gave is in the past.
    simulation.skipTime(JUMP_MS + 10_000);
    run.runTraffic(BURST_TICKS);
    restartSomeReplicas(cluster);
    run.runTraffic(BURST_TICKS);
    cluster.setLinkCut(cluster.getTopology().getGroup("east"), false);
    run.awaitConvergence();
  }

  private static void restartSomeReplicas(SimulatedCluster cluster) {
    for (SimulatedNode node : cluster.getNodes(NodeRole.CENTRAL)) {
      if (cluster.getSimulation().getRandom().nextBoolean()) {
        node.getMachine().kill();
      }
    }
    cluster.startNodes();
  }
}
