package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.control.RetiredLog;
import com.caravel.adrollup.control.change.DeclareGroupLost;
import com.caravel.adrollup.control.change.DeclareIntervalLost;
import com.caravel.adrollup.control.change.RecoverGroup;
import com.caravel.adrollup.control.change.RetireGroup;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.fault.FaultType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A simulation run in which a site loses its disks, or returns after its removal, among random
 * faults. Its machines keep the topology with which they were installed.
 */
public final class SiteLossRun {
  private static final String GROUP = "west";
  private static final int MAX_PHASE_TICKS = 40;
  private static final int MAX_COMPLETION_TICKS = 1_500;
  // The scenarios themselves cut the link and damage the disks.
  private static final List<FaultType> FAULTS =
      List.of(
          FaultType.CRASH,
          FaultType.CRASH_DURING_WRITE,
          FaultType.POWER_OUTAGE,
          FaultType.PAUSE,
          FaultType.STALLED_DISK,
          FaultType.UNRELIABLE_MESSAGES);

  private final RunConfiguration configuration;
  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SiteGroup group;
  private final List<SimulatedNode> nodes;

  private SiteLossRun(long seed) {
    configuration = RunConfiguration.draw(seed, FAULTS);
    Topology drawn = configuration.topology();
    run =
        new SimulationRun(
            seed,
            Simulation.createTopology(
                List.of("east", GROUP), drawn.shards().size(), drawn.settings()));
    cluster = run.getCluster();
    random = cluster.getSimulation().getRandom();
    group = cluster.getTopology().getGroup(GROUP);
    nodes = new ArrayList<>(cluster.getNodes());
    nodes.removeIf(node -> !node.getReplicaSet().equals(GROUP));
    Collections.shuffle(nodes, random);
    MachineProvisioner.attachTo(cluster).keepRetiredNodes();
  }

  /** Runs one of the three scenarios until the cluster has converged. */
  public static SimulationRun.Result runSeed(long seed) {
    SiteLossRun lossRun = new SiteLossRun(seed);
    List<Runnable> scenarios =
        List.of(
            lossRun::loseDisksDuringCut, lossRun::restartRetiredGroup, lossRun::recoverLostGroup);
    return lossRun.run.runScenario(
        seed,
        () -> {
          lossRun.runPhase();
          lossRun.run.awaitConvergence();
          scenarios.get(Math.floorMod(seed, scenarios.size())).run();
          lossRun.run.awaitConvergence();
        });
  }

  /** The watermark must not pass a lost batch until a declaration covers it. */
  private void loseDisksDuringCut() {
    cluster.setLinkCut(group, true);
    startFaults();
    runPhase();
    nodes.subList(0, random.nextInt(2, 4)).forEach(this::eraseDisk);
    run.getHistory().recordDiskLoss(GROUP);
    if (random.nextBoolean()) {
      cluster.getNodes(NodeRole.CENTRAL).forEach(node -> node.getMachine().cutPower());
    }
    eraseDisk(cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)));
    cluster.startNodes();
    cluster.setLinkCut(group, false);
    runPhase();
    run.getInjector().stop();
    run.runTraffic(MAX_PHASE_TICKS);
    Set<DataLoss> appliedLosses = new HashSet<>();
    cluster.addTaskListener(
        _ -> {
          for (DataLoss loss : cluster.getTopology().dataLosses()) {
            if (appliedLosses.add(loss)) {
              run.getHistory().discardLostBatches(loss);
            }
          }
        });
    executeChange(new DeclareIntervalLost(GROUP, "disks erased"));
    checkCondition(appliedLosses.size() == 1, "Expected one loss, but found " + appliedLosses);
  }

  /** A node that was down during the retirement must take no write with an emptied peer. */
  private void restartRetiredGroup() {
    nodes.getFirst().getMachine().kill();
    CompletableFuture<String> retirement =
        SimulatedOperator.startChange(cluster, new RetireGroup(GROUP));
    run.runTraffic(random.nextInt(5 * MAX_PHASE_TICKS));
    if (!retirement.isDone()) {
      nodes.getFirst().start();
    }
    awaitChange(retirement);
    cluster.setLinkCut(group, true);
    cluster.retireNode(nodes.getLast());
    eraseDisk(nodes.get(1));
    cluster.startNodes();
    startFaults();
    checkWritesAreRefused();
    run.getInjector().stop();
    nodes.forEach(cluster::retireNode);
  }

  /** A group that was declared lost during a cut must stop, report its batches and supply them. */
  private void recoverLostGroup() {
    runPhase();
    cluster.setLinkCut(group, true);
    executeChange(new DeclareGroupLost(GROUP, "no answer"));
    if (random.nextBoolean()) {
      eraseDisk(nodes.getFirst());
      cluster.startNodes();
    }
    startFaults();
    runPhase();
    run.getInjector().stop();
    cluster.startNodes();
    cluster.setLinkCut(group, false);
    cluster.getSimulation().runFor(3 * LogProtocol.HEARTBEAT_INTERVAL_MS);
    checkWritesAreRefused();
    Coverage expected = getSavedCoverage().difference(cluster.getTopology().getRetiredCoverage());
    checkCondition(
        listUncounted().allMatch(uncounted -> uncounted.containsAll(expected)),
        "A central node does not report the uncounted batches " + expected);
    executeChange(new RecoverGroup(GROUP));
    run.runTraffic(MAX_PHASE_TICKS);
    checkCondition(
        cluster.getTopology().getRetiredCoverage().containsAll(getSavedCoverage())
            && listUncounted().allMatch(Coverage::isEmpty),
        "The recovery has left uncounted batches");
    nodes.forEach(cluster::retireNode);
  }

  private void checkWritesAreRefused() {
    Coverage savedBefore = getSavedCoverage();
    run.runTraffic(MAX_PHASE_TICKS);
    Coverage acknowledged = getSavedCoverage().difference(savedBefore);
    checkCondition(acknowledged.isEmpty(), "The removed group acknowledged " + acknowledged);
  }

  private Stream<Coverage> listUncounted() {
    return cluster.getNodes(NodeRole.CENTRAL).stream()
        .map(node -> Objects.requireNonNull(node.getTopologyService()).getRetiredLogs())
        .map(logs -> logs.getOrDefault(GROUP, RetiredLog.EMPTY).uncounted());
  }

  private Coverage getSavedCoverage() {
    return run.getHistory().getSavedCoverage().filterByGroup(GROUP);
  }

  private void startFaults() {
    run.getInjector().start(configuration.faults(), configuration.meanFaultIntervalMs());
  }

  private void runPhase() {
    run.runTraffic(random.nextInt(1, MAX_PHASE_TICKS));
  }

  private void eraseDisk(SimulatedNode node) {
    cluster.addTrace(node.getName() + " lost its disk");
    node.markDamaged();
    node.getMachine().replaceDisk(new SimulatedDisk(random.nextLong()));
  }

  private void executeChange(TopologyChange change) {
    awaitChange(SimulatedOperator.startChange(cluster, change));
  }

  private void awaitChange(CompletableFuture<String> outcome) {
    for (int tick = 0; !outcome.isDone(); tick++) {
      if (tick == MAX_COMPLETION_TICKS) {
        throw new InvariantViolation(Invariant.CONVERGENCE, "A topology change does not finish");
      }
      run.runTraffic(1);
    }
    outcome.join();
  }

  private static void checkCondition(boolean condition, String problem) {
    if (!condition) {
      throw new InvariantViolation(Invariant.SITE_LOSS, problem);
    }
  }
}
