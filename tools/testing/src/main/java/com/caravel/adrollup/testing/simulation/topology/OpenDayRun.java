package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A simulation run in which open days get serving tables under steady traffic, among random faults,
 * splits, purges and expiry. With every third seed, the oldest day closes and is sealed meanwhile.
 */
public final class OpenDayRun {
  private static final int PHASE_COUNT = 4;
  private static final int FIRST_PHASE_TICKS = 32;
  private static final int MAX_PHASE_TICKS = 48;
  private static final int STEP_MS = 500;
  private static final int MAX_BUILD_STEPS = 300_000 / STEP_MS;

  /** No run purges it. */
  private static final long KEPT_ADVERTISER = 2;

  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final TopologyRun changes;

  private OpenDayRun(SimulationRun run) {
    this.run = run;
    cluster = run.getCluster();
    changes = new TopologyRun(run);
  }

  /**
   * Runs seed until the cluster has converged, and every node answers the present day from tables.
   */
  public static SimulationRun.Result runSeed(long seed) {
    RunConfiguration configuration = TopologyRun.drawConfiguration(seed);
    Topology topology = configuration.topology();
    Settings settings =
        topology
            .settings()
            .with(StoreSettings.FLUSH_INTERVAL.key(), seed % 3 == 0 ? "60ms" : "250ms")
            .with(StoreSettings.CUTOFF_PERIOD.key(), seed % 2 == 0 ? "500ms" : "2s")
            .with(CommonSettings.MAX_LATENESS.key(), seed % 3 == 0 ? "86406s" : "48h")
            .with(StoreSettings.MIN_TABLE_DAY_ROWS.key(), "1")
            .with(ServingSettings.RANGE_ROWS.key(), seed % 5 == 0 ? "1" : "8")
            .with(ServingSettings.PARTITION_ROWS.key(), seed % 4 < 2 ? "2" : "1000000000");
    SimulationRun run =
        new SimulationRun(
            seed,
            Simulation.createTopology(
                topology.groups().stream().map(SiteGroup::site).toList(),
                topology.shards().size(),
                settings));
    return run.runScenario(seed, () -> new OpenDayRun(run).runPhases(configuration));
  }

  private void runPhases(RunConfiguration configuration) {
    RandomGenerator random = cluster.getSimulation().getRandom();
    TierRun.sendQueries(run);
    run.runTraffic(FIRST_PHASE_TICKS);
    run.getInjector().start(configuration.faults(), configuration.meanFaultIntervalMs());
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      if (random.nextInt(4) == 0) {
        changes.startChange(TierRun.drawChange(run, "added" + phase));
      }
      run.runTraffic(random.nextInt(MAX_PHASE_TICKS));
    }
    changes.finishChanges();
    waitForTableAnswers();
  }

  /** All writes are acknowledged and visible, so these answers are checked exactly. */
  private void waitForTableAnswers() {
    ReportQuery query =
        ReportQuery.builder(
                Simulation.START_TIME_MS, Simulation.START_TIME_MS + Duration.ofDays(1).toMillis())
            .advertiser(KEPT_ADVERTISER)
            .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
            .build();
    List<SimulatedNode> pendingNodes = new ArrayList<>(cluster.getNodes(NodeRole.CENTRAL));
    for (int step = 0; !pendingNodes.isEmpty(); step++) {
      if (step == MAX_BUILD_STEPS) {
        throw new InvariantViolation(
            InvariantViolation.Invariant.CONVERGENCE,
            "The nodes %s do not read tables of the present day"
                .formatted(pendingNodes.stream().map(SimulatedNode::getName).toList()));
      }
      cluster.startNodes();
      cluster.getSimulation().runFor(STEP_MS);
      pendingNodes.retainAll(cluster.getNodes(NodeRole.CENTRAL));
      pendingNodes.removeIf(
          node ->
              cluster
                  .getSimulation()
                  .await(
                      run.getQueryClient()
                          .sendQuery(node, query)
                          .handle(
                              (report, failure) ->
                                  failure == null && report.stats().servingRowsScanned() > 0)));
    }
  }
}
