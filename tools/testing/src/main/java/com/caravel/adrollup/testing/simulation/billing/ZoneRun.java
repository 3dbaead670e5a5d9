package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A simulation run in which one of three zones fails for a minute, under writes, reports and
 * statements, and then rejoins. The seed selects the case; any 48 consecutive seeds have all.
 */
public final class ZoneRun {
  private static final List<String> ZONES = List.of("x", "y", "z");
  private static final long MAX_REPORT_GAP_MS = 10_000;
  private static final long MAX_STATEMENT_GAP_MS = 30_000;
  private static final long OUTAGE_MS = 60_000;
  private static final long RETRY_AFTER_MS = 1_000;

  /** No request that starts this long after a cut may succeed in the zone. */
  private static final long MAX_LATENCY_MS = 200;

  /** How the zone fails. */
  public enum Failure {
    /** Its machines lose power, and requests to them time out. */
    DESTROYED,
    PAUSED,
    CUT_OFF,

    /** The first site shares the zone's network, so it reaches only that zone. */
    CUT_OFF_WITH_SITE
  }

  /** The parameters that a seed selects. */
  public record Case(Failure failure, boolean losesDisks, int roundTripMs, String zone) {
    public static Case of(long seed) {
      return new Case(
          List.of(Failure.values()).get((int) (seed % 4)),
          seed / 4 % 2 == 1,
          seed / 8 % 2 == 0 ? 2 : 40,
          ZONES.get((int) (seed / 16 % 3)));
    }
  }

  /**
   * What a run has measured, in simulated time.
   *
   * @param reportGapMs the longest time without a report at any one node of the other zones
   * @param statementGapMs the longest time without a statement
   * @param rejoinMs the time from the zone's return until all its nodes were ready
   */
  public record Summary(
      SimulationRun.Result result, long reportGapMs, long statementGapMs, long rejoinMs) {}

  /** Repeats a request, one at a time, and measures the longest time between two successes. */
  private final class RepeatedRequest {
    private final Supplier<CompletableFuture<?>> request;
    private long successTimeMs = simulation.getTimeMs();
    private long maxGapMs;
    private int successCount;
    private boolean stopped;

    RepeatedRequest(Supplier<CompletableFuture<?>> request) {
      this.request = request;
      sendRequest();
    }

    /** Returns the longest gap. */
    long stop() {
      stopped = true;
      return Math.max(maxGapMs, simulation.getTimeMs() - successTimeMs);
    }

    private void sendRequest() {
      if (!stopped) {
        var _ = request.get().whenComplete((_, failure) -> recordOutcome(failure));
      }
    }

    private void recordOutcome(@Nullable Throwable failure) {
      if (failure == null) {
        maxGapMs = Math.max(maxGapMs, simulation.getTimeMs() - successTimeMs);
        successTimeMs = simulation.getTimeMs();
        successCount++;
      }
      simulation
          .getScheduler()
          .schedule(failure == null ? BillingClient.TICK_MS : RETRY_AFTER_MS, this::sendRequest);
    }
  }

  private final Case scenario;
  private final BillingClient client;
  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<SimulatedNode> zoneNodes;
  private final List<SimulatedNode> otherNodes;
  private long reportGapMs;
  private long statementGapMs;
  private long rejoinMs;

  private ZoneRun(long seed) {
    scenario = Case.of(seed);
    Settings settings =
        Settings.DEFAULTS
            .withAll(BillingClient.SETTINGS)
            .withAll(Map.of("log_retention", "24h", "flush_interval", "10s", "max_lag", "15s"));
    Topology topology = Simulation.createZonedTopology(List.of("east", "west"), 2, settings, ZONES);
    client = new BillingClient(seed, topology);
    run = client.run;
    cluster = run.getCluster();
    simulation = cluster.getSimulation();
    Map<Boolean, List<SimulatedNode>> nodesByMembership =
        cluster.getNodes(NodeRole.CENTRAL).stream()
            .collect(
                Collectors.partitioningBy(
                    node -> topology.getNode(node.getName()).zone().equals(scenario.zone())));
    zoneNodes = Objects.requireNonNull(nodesByMembership.get(true));
    otherNodes = Objects.requireNonNull(nodesByMembership.get(false));
    for (NodeSpec left : topology.getCentralNodes()) {
      for (NodeSpec right : topology.getCentralNodes()) {
        if (!left.zone().equals(right.zone())) {
          simulation
              .getNetwork()
              .setLatencyMs(left.name(), right.name(), scenario.roundTripMs() / 2);
        }
      }
    }
  }

  /** Runs seed, and throws an AssertionError if it violates an invariant or a time limit. */
  public static Summary runSeed(long seed) {
    ZoneRun zoneRun = new ZoneRun(seed);
    SimulationRun.Result result = zoneRun.run.runScenario(seed, zoneRun::runScenario);
    return new Summary(result, zoneRun.reportGapMs, zoneRun.statementGapMs, zoneRun.rejoinMs);
  }

  private void runScenario() {
    cluster.addTrace(scenario.toString());
    client.runUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    runTraffic(2_000);
    var _ =
        client.repeatRequest("the first statement is created", () -> requestStatement(otherNodes));
    RepeatedRequest statements = new RepeatedRequest(() -> requestStatement(otherNodes));
    List<RepeatedRequest> reports = repeatReports(otherNodes);
    // The failure meets a random step of a statement, and often of a scheduled reconciliation.
    runTraffic(simulation.getRandom().nextInt(25_000));
    setFailed(true);
    simulation.runFor(MAX_LATENCY_MS);
    if (scenario.failure() == Failure.CUT_OFF || scenario.failure() == Failure.CUT_OFF_WITH_SITE) {
      runCutOffZone();
    } else {
      runTraffic(OUTAGE_MS);
    }
    setFailed(false);
    long returnTimeMs = simulation.getTimeMs();
    client.runUntil(
        "the zone is ready",
        () -> {
          sendEvents();
          return zoneNodes.stream().allMatch(SimulatedNode::isReady);
        });
    rejoinMs = simulation.getTimeMs() - returnTimeMs;
    runTraffic(10_000);
    reportGapMs = reports.stream().mapToLong(RepeatedRequest::stop).max().orElseThrow();
    statementGapMs = statements.stop();
    if (reportGapMs > MAX_REPORT_GAP_MS || statementGapMs > MAX_STATEMENT_GAP_MS) {
      throw new InvariantViolation(
          Invariant.CONVERGENCE,
          "Reports paused for %d ms, and statements for %d ms"
              .formatted(reportGapMs, statementGapMs));
    }
    run.awaitConvergence();
    var _ = client.finishChain();
  }

  /** The zone must answer reports, which the run checks, and refuse to bill and to delete. */
  private void runCutOffZone() {
    long version = cluster.getTopology().version();
    Topology purged =
        cluster
            .getTopology()
            .withSettings(
                RetentionState.applyTransition(
                    cluster.getTopology().settings(), state -> state.commitPurge(1)));
    List<RepeatedRequest> reports = repeatReports(zoneNodes);
    List<RepeatedRequest> forbidden =
        List.of(
            new RepeatedRequest(() -> requestStatement(zoneNodes)),
            new RepeatedRequest(
                () ->
                    client.sendRequest(
                        cluster.pickRandom(zoneNodes),
                        process ->
                            Futures.await(
                                process.topologyService().publishTopology(purged, false)))));
    // A request that is still being repeated when the zone returns may succeed.
    runTraffic(OUTAGE_MS - 15_000);
    forbidden.forEach(RepeatedRequest::stop);
    runTraffic(15_000);
    if (forbidden.stream().anyMatch(request -> request.successCount > 0)
        || cluster.getTopology().version() != version) {
      throw new InvariantViolation(Invariant.BILLING, "The cut-off zone has billed or deleted");
    }
    long gapMs = reports.stream().mapToLong(RepeatedRequest::stop).max().orElseThrow();
    if (gapMs > MAX_REPORT_GAP_MS) {
      throw new InvariantViolation(
          Invariant.CONVERGENCE, "The cut-off zone gave no report for %d ms".formatted(gapMs));
    }
  }

  private void setFailed(boolean isFailed) {
    cluster.addTrace(isFailed ? "the zone fails" : "the zone returns");
    List<String> zone = new ArrayList<>(zoneNodes.stream().map(SimulatedNode::getName).toList());
    if (scenario.failure() == Failure.CUT_OFF_WITH_SITE) {
      zone.addAll(cluster.getTopology().getGroup("east").nodes());
    }
    if (scenario.failure() != Failure.PAUSED) {
      List<String> others =
          cluster.getNodes().stream()
              .map(SimulatedNode::getName)
              .filter(name -> !zone.contains(name))
              .toList();
      simulation.getNetwork().setPartitioned(zone, others, isFailed);
    }
    for (SimulatedNode node : zoneNodes) {
      if (scenario.failure() == Failure.PAUSED) {
        node.getMachine().setPaused(isFailed);
      } else if (scenario.failure() == Failure.DESTROYED && isFailed) {
        node.getMachine().cutPower();
      }
      if (!isFailed && scenario.losesDisks()) {
        node.markDamaged();
        node.getMachine().replaceDisk(new SimulatedDisk(simulation.getRandom().nextLong()));
      }
      if (!isFailed) {
        node.start();
      }
    }
  }

  private List<RepeatedRequest> repeatReports(List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(node -> new RepeatedRequest(() -> run.getQueryClient().sendRandomQuery(node)))
        .toList();
  }

  /** Short periods leave some of the range for every later statement. */
  private CompletableFuture<Long> requestStatement(List<SimulatedNode> nodes) {
    SimulatedNode node = cluster.pickRandom(nodes);
    return client
        .requestStatement(
            node, BillingClient.HOUR_MS / 4, BillingClient.RANGE.toMs() - BillingClient.HOUR_MS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                cluster.addTrace(
                    "%s refused a statement: %s"
                        .formatted(node.getName(), Futures.unwrap(failure).getMessage()));
              }
            });
  }

  private void runTraffic(long durationMs) {
    for (long endMs = simulation.getTimeMs() + durationMs; simulation.getTimeMs() < endMs; ) {
      sendEvents();
      client.runTick();
    }
  }

  private void sendEvents() {
    client.sendBatch(client.model.drawBatch());
  }
}
