package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.serving.ServingStatus;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SealRun;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A simulation run in which serving tables are built, read and replaced among random faults,
 * splits, purges and expiry. Writes come in bursts, because a day is sealed only once it has
 * stopped growing.
 */
public final class ServingRun {
  private static final int BURST_COUNT = 4;
  private static final int FIRST_BURST_TICKS = 40;
  private static final int MAX_BURST_TICKS = 16;
  private static final int MAX_PAUSE_STEPS = 24;
  private static final int STEP_MS = 400;
  private static final int MAX_BUILD_STEPS = 300_000 / STEP_MS;

  /** More than two rounds, in which every node learns of a new seal. */
  private static final int MIN_IDLE_STEPS = 4;

  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final TopologyRun changes;

  private ServingRun(SimulationRun run) {
    this.run = run;
    cluster = run.getCluster();
    changes = new TopologyRun(run);
  }

  /** Runs seed until the cluster has converged, and no node has a table left to build. */
  public static SimulationRun.Result runSeed(long seed) {
    return runSeed(seed, _ -> {});
  }

  /** Works like {@link #runSeed(long)}, and first lets clientFactory add clients to the run. */
  static SimulationRun.Result runSeed(long seed, Consumer<SimulationRun> clientFactory) {
    RunConfiguration configuration = TopologyRun.drawConfiguration(seed);
    Settings settings =
        SealRun.enableSealing(configuration.topology().settings())
            .with(ServingSettings.PARTITION_ROWS.key(), seed % 4 < 2 ? "2" : "1000");
    if (seed % 4 == 1) {
      // Only two days are closed.
      settings = settings.with(ServingSettings.SPAN_DAYS.key(), "2");
    }
    if (seed % 7 == 0) {
      // Events are up to two days old, so the older day is archived.
      settings =
          settings
              .with(ArchiveSettings.URL.key(), "/archive")
              .with(ArchiveSettings.AFTER.key(), "1d");
    }
    SimulationRun run =
        new SimulationRun(
            seed, Simulation.createTopology(List.of("east"), seed % 5 == 0 ? 1 : 2, settings));
    clientFactory.accept(run);
    return run.runScenario(seed, () -> new ServingRun(run).runBursts(configuration));
  }

  private void runBursts(RunConfiguration configuration) {
    RandomGenerator random = cluster.getSimulation().getRandom();
    run.runTraffic(FIRST_BURST_TICKS);
    TierRun.sendQueries(run);
    if (random.nextBoolean()) {
      waitForTables();
    }
    run.getInjector().start(configuration.faults(), configuration.meanFaultIntervalMs());
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      if (random.nextInt(3) == 0) {
        changes.startChange(TierRun.drawChange(run, "added" + burst));
      }
      run.runTraffic(random.nextInt(MAX_BURST_TICKS));
      for (int remaining = random.nextInt(MAX_PAUSE_STEPS); remaining >= 0; remaining--) {
        runStep();
      }
    }
    changes.finishChanges();
    waitForTables();
    run.awaitConvergence();
  }

  private void waitForTables() {
    for (int step = 0, idleStepCount = 0; idleStepCount < MIN_IDLE_STEPS; step++) {
      cluster.startNodes();
      runStep();
      List<String> pendingNodes =
          cluster.getNodes(NodeRole.CENTRAL).stream()
              .filter(this::hasPendingWork)
              .map(SimulatedNode::getName)
              .toList();
      idleStepCount = pendingNodes.isEmpty() ? idleStepCount + 1 : 0;
      if (step == MAX_BUILD_STEPS) {
        throw new InvariantViolation(
            InvariantViolation.Invariant.CONVERGENCE,
            "The nodes %s have days to seal or tables to build".formatted(pendingNodes));
      }
    }
  }

  private boolean hasPendingWork(SimulatedNode node) {
    CentralProcess central = node.getCentral();
    if (central == null || central.getStore() == null) {
      return true;
    }
    CompletableFuture<ServingStatus> status = central.getServingService().fetchStatus();
    boolean hasUnsealedDay =
        central.getStore().startSealing().listDays().stream().anyMatch(day -> day.build() == null);
    // A node that halts never answers.
    cluster
        .getSimulation()
        .runUntil(() -> status.isDone() || !central.equals(node.getCentral()), 60_000);
    return hasUnsealedDay || !status.isDone() || status.resultNow().pendingCount() > 0;
  }

  private void runStep() {
    run.getIngestClient().retryEvents();
    cluster.getSimulation().runFor(STEP_MS);
  }
}
