package com.caravel.adrollup.testing.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.check.ConvergenceChecker;
import com.caravel.adrollup.testing.simulation.check.History;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.check.ReplicaChecker;
import com.caravel.adrollup.testing.simulation.check.SiteChecker;
import com.caravel.adrollup.testing.simulation.client.IngestClient;
import com.caravel.adrollup.testing.simulation.client.QueryClient;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.fault.FaultInjector;
import com.caravel.adrollup.testing.simulation.fault.FaultType;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A whole simulated system with its clients and checkers (docs/simulation.md). */
public final class SimulationRun {
  private static final int TICK_MS = 125;
  private static final int TICKS_PER_QUERY = 6;

  private static final int MAX_CONVERGENCE_TICKS = 120_000 / TICK_MS;
  private static final int MAX_SITE_LATENCY_MS = 125;

  static {
    // Injected faults make the nodes log hundreds of warnings per seed.
    if (LoggerFactory.getLogger("com.caravel.adrollup") instanceof Logger logger) {
      logger.setLevel(Level.toLevel(System.getProperty("simulation.log_level"), Level.OFF));
    }
  }

  /** The size of a run. Two runs of one seed have equal results. */
  public record Result(
      long faultCount,
      long savedBatchCount,
      long answerCount,
      long partialAnswerCount,
      long rollupAnswerCount,
      long servingAnswerCount,
      long archiveObjectCount,
      long taskCount,
      long messageBytes) {
    static final Result ZERO = new Result(0, 0, 0, 0, 0, 0, 0, 0, 0);

    Result add(Result other) {
      return new Result(
          faultCount + other.faultCount,
          savedBatchCount + other.savedBatchCount,
          answerCount + other.answerCount,
          partialAnswerCount + other.partialAnswerCount,
          rollupAnswerCount + other.rollupAnswerCount,
          servingAnswerCount + other.servingAnswerCount,
          archiveObjectCount + other.archiveObjectCount,
          taskCount + other.taskCount,
          messageBytes + other.messageBytes);
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final History history = new History();
  private final IngestClient ingestClient;
  private final QueryClient queryClient;
  private final FaultInjector injector;
  private final ReplicaChecker replicaChecker;

  /** Creates the cluster and starts its nodes. */
  public SimulationRun(long seed, Topology topology) {
    this(seed, topology, (_, _) -> {});
  }

  /** Creates a cluster whose nodes also run extension. */
  public SimulationRun(long seed, Topology topology, SimulatedNode.Extension extension) {
    simulation = new Simulation(seed, topology);
    cluster = new SimulatedCluster(simulation, extension);
    ingestClient = new IngestClient(cluster, history);
    queryClient = new QueryClient(cluster, history);
    injector =
        new FaultInjector(
            cluster,
            node -> {
              var _ = ingestClient.sendNewBatch(node);
            });
    replicaChecker = new ReplicaChecker(cluster, history);
    cluster.addTaskListener(replicaChecker::checkNode);
    cluster.addTaskListener(
        new SiteChecker(cluster, history, replicaChecker::checkRelease)::checkNode);
    for (SiteGroup group : topology.groups()) {
      int latencyMs = simulation.getRandom().nextInt(MAX_SITE_LATENCY_MS + 1);
      for (NodeSpec central : topology.getCentralNodes()) {
        group
            .nodes()
            .forEach(
                nodeName ->
                    simulation.getNetwork().setLatencyMs(nodeName, central.name(), latencyMs));
      }
    }
    cluster.startNodes();
  }

  /** Runs seed with every {@link FaultType} available. */
  public static Result runSeed(long seed) {
    return runSeed(seed, RunConfiguration.draw(seed, List.of(FaultType.values())));
  }

  /** Runs traffic under faults, then without them until convergence; throws an AssertionError. */
  public static Result runSeed(long seed, RunConfiguration configuration) {
    SimulationRun run = new SimulationRun(seed, configuration.topology());
    return run.runScenario(
        seed,
        () -> {
          run.injector.start(configuration.faults(), configuration.meanFaultIntervalMs());
          run.runTraffic(configuration.faultPhaseMs() / TICK_MS);
          run.injector.stop();
          run.awaitConvergence();
        });
  }

  /** Runs scenario, and adds the seed and the trace to its failure. */
  public Result runScenario(long seed, Runnable scenario) {
    try {
      scenario.run();
      return getResult();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed=%d: %s%nsettings=%s%n%s"
              .formatted(
                  seed,
                  e.getMessage(),
                  simulation.getTopology().settings(),
                  String.join("\n", cluster.getTrace())),
          e);
    }
  }

  public FaultInjector getInjector() {
    return injector;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public ReplicaChecker getReplicaChecker() {
    return replicaChecker;
  }

  public History getHistory() {
    return history;
  }

  public IngestClient getIngestClient() {
    return ingestClient;
  }

  public QueryClient getQueryClient() {
    return queryClient;
  }

  /** Sends writes and queries to random nodes for tickCount periods of 125 ms. */
  public void runTraffic(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      var _ = ingestClient.sendNewBatch(cluster.pickRandom(cluster.getNodes(NodeRole.SITE)));
      if (tick % TICKS_PER_QUERY == 0) {
        var _ = queryClient.sendRandomQuery(cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)));
      }
      runTick();
    }
  }

  /**
   * Runs until every event is saved, stored everywhere and released, and then checks exact answers.
   */
  public void awaitConvergence() {
    for (int tick = 0; tick < MAX_CONVERGENCE_TICKS; tick++) {
      cluster.startNodes();
      runTick();
      if (findDivergence() == null && queryEveryNode()) {
        return;
      }
    }
    throw new InvariantViolation(
        Invariant.CONVERGENCE,
        Objects.requireNonNullElse(findDivergence(), "queries are refused or partial"));
  }

  public Result getResult() {
    return new Result(
        injector.getFaultCount(),
        history.getSavedBatches().size(),
        queryClient.getAnswerCount(),
        queryClient.getPartialAnswerCount(),
        queryClient.getRollupAnswerCount(),
        queryClient.getServingAnswerCount(),
        cluster.getArchive().getObjects().size(),
        simulation.getScheduler().getTaskCount(),
        simulation.getNetwork().getByteCount());
  }

  private @Nullable String findDivergence() {
    String divergence = ConvergenceChecker.findDivergence(cluster, history);
    return divergence != null || ingestClient.isIdle()
        ? divergence
        : "the sites do not acknowledge writes";
  }

  private boolean queryEveryNode() {
    List<CompletableFuture<Report>> reports = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes(NodeRole.CENTRAL)) {
      reports.add(queryClient.sendQueryForAllEvents(node));
      reports.add(queryClient.sendRandomQuery(node));
    }
    return simulation.await(
        Futures.collectAll(reports)
            .handle(
                (answers, failure) ->
                    failure == null
                        && answers.stream()
                            .noneMatch(
                                answer ->
                                    answer.completeness().status()
                                        == Completeness.Status.PARTIAL)));
  }

  private void runTick() {
    ingestClient.retryEvents();
    simulation.runFor(TICK_MS);
  }
}
