package com.caravel.adrollup.testing.simulation;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.DaySealer.DayState;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.fault.FaultType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A simulation run in which closed days are sealed, adopted and sealed again among random faults.
 * Writes come in bursts, because a day is sealed only once it has stopped growing.
 */
public final class SealRun {
  private static final int BURST_COUNT = 3;
  private static final int MAX_BURST_TICKS = 24;
  private static final int MAX_QUERIES_PER_PAUSE = 16;
  private static final int QUERY_INTERVAL_MS = 400;
  private static final int MAX_SEALING_SECONDS = 120;

  private SealRun() {}

  public static SimulationRun.Result runSeed(long seed) {
    return runSeed(seed, List.of(FaultType.values()));
  }

  public static SimulationRun.Result runSeed(long seed, List<FaultType> faults) {
    return runSeed(seed, faults, _ -> {});
  }

  /**
   * Runs seed until the replicas of each shard have the same sealed files of every closed day.
   * First, clientFactory may add clients to the run.
   */
  public static SimulationRun.Result runSeed(
      long seed, List<FaultType> faults, Consumer<SimulationRun> clientFactory) {
    RunConfiguration configuration = RunConfiguration.draw(seed, faults);
    Topology topology = configuration.topology();
    Settings settings = enableSealing(topology.settings());
    SimulationRun run =
        new SimulationRun(
            seed,
            Simulation.createTopology(
                topology.groups().stream().map(SiteGroup::site).toList(),
                topology.shards().size(),
                settings));
    clientFactory.accept(run);
    return run.runScenario(
        seed,
        () -> {
          run.getInjector().start(configuration.faults(), configuration.meanFaultIntervalMs());
          for (int burst = 0; burst < BURST_COUNT; burst++) {
            runBurst(run);
          }
          run.getInjector().stop();
          run.awaitConvergence();
          waitForEqualBuilds(run.getCluster());
          run.awaitConvergence();
        });
  }

  /** Returns settings under which earlier days close at once, and are sealed within seconds. */
  public static Settings enableSealing(Settings settings) {
    return settings
        .with(CommonSettings.MAX_LATENESS.key(), "1s")
        .with(StoreSettings.MIN_TABLE_DAY_ROWS.key(), "1")
        .with(StoreSettings.FLUSH_INTERVAL.key(), "60ms");
  }

  private static void runBurst(SimulationRun run) {
    SimulatedCluster cluster = run.getCluster();
    RandomGenerator random = cluster.getSimulation().getRandom();
    run.runTraffic(1 + random.nextInt(MAX_BURST_TICKS));
    for (int remaining = random.nextInt(MAX_QUERIES_PER_PAUSE); remaining >= 0; remaining--) {
      var _ =
          run.getQueryClient()
              .sendRandomQuery(cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)));
      run.getIngestClient().retryEvents();
      cluster.getSimulation().runFor(QUERY_INTERVAL_MS);
    }
  }

  private static void waitForEqualBuilds(SimulatedCluster cluster) {
    for (Shard shard : cluster.getTopology().shards()) {
      for (int second = 0; !hasEqualBuilds(listDays(cluster, shard)); second++) {
        if (second == MAX_SEALING_SECONDS) {
          throw new InvariantViolation(
              InvariantViolation.Invariant.CONVERGENCE,
              "The replicas have the closed days " + listDays(cluster, shard));
        }
        cluster.startNodes();
        cluster.getSimulation().runFor(1_000);
      }
    }
  }

  private static boolean hasEqualBuilds(List<List<DayState>> daysByReplica) {
    return daysByReplica.stream()
            .flatMap(List::stream)
            .allMatch(day -> day.build() != null && day.reservedRows() == null)
        && new HashSet<>(daysByReplica).size() == 1;
  }

  private static List<List<DayState>> listDays(SimulatedCluster cluster, Shard shard) {
    return cluster.getNodes(NodeRole.CENTRAL).stream()
        .filter(node -> shard.replicas().contains(node.getName()))
        .map(
            node ->
                Optional.ofNullable(node.getStore())
                    .map(store -> store.startSealing().listDays())
                    .orElse(List.of()))
        .toList();
  }
}
