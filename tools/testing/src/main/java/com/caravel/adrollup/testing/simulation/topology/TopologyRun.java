package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.control.change.AddGroup;
import com.caravel.adrollup.control.change.CancelSplit;
import com.caravel.adrollup.control.change.ReplaceNode;
import com.caravel.adrollup.control.change.RetireGroup;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.fault.FaultInjector;
import com.caravel.adrollup.testing.simulation.fault.FaultType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulation run in which concurrent topology changes meet random faults. */
public final class TopologyRun {
  private static final int PHASE_COUNT = 3;
  private static final int TICKS_PER_PHASE = 50;
  private static final int MAX_COMPLETION_TICKS = 1_500;

  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final FaultInjector injector;
  private final List<CompletableFuture<String>> outcomes = new ArrayList<>();

  TopologyRun(SimulationRun run) {
    this.run = run;
    cluster = run.getCluster();
    injector = run.getInjector();
    MachineProvisioner.attachTo(cluster);
  }

  /** Runs seed until every change is done or refused and the cluster has converged. */
  public static SimulationRun.Result runSeed(long seed) {
    return runSeed(seed, _ -> {});
  }

  /** Works like {@link #runSeed(long)}, and first lets clientFactory add clients to the run. */
  static SimulationRun.Result runSeed(long seed, Consumer<SimulationRun> clientFactory) {
    RunConfiguration configuration = drawConfiguration(seed);
    TopologyRun topologyRun = new TopologyRun(new SimulationRun(seed, configuration.topology()));
    clientFactory.accept(topologyRun.run);
    return topologyRun.runChanges(seed, configuration, topologyRun::drawChange);
  }

  public static RunConfiguration drawConfiguration(long seed) {
    return RunConfiguration.draw(seed, listFaults());
  }

  static List<FaultType> listFaults() {
    // That fault creates topology versions without publishing them.
    return Stream.of(FaultType.values())
        .filter(fault -> fault != FaultType.REPLACED_NODE_WAKES)
        .toList();
  }

  public static SplitShard drawSplit(SimulatedCluster cluster, String name) {
    return new SplitShard(
        cluster.pickRandom(cluster.getTopology().shards()).id(),
        createNodes(name, NodeRole.CENTRAL, SplitShard.NEW_REPLICA_COUNT));
  }

  /** Returns count nodes of generation 1, named prefix-1 and upward. */
  public static List<NodeSpec> createNodes(String prefix, NodeRole role, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> prefix + "-" + number)
        .map(name -> new NodeSpec(name, role, 1, name + ":1", "http://" + name))
        .toList();
  }

  /** Runs three changes, which changeFactory creates from a unique name. */
  SimulationRun.Result runChanges(
      long seed, RunConfiguration configuration, Function<String, TopologyChange> changeFactory) {
    return run.runScenario(seed, () -> runPhases(configuration, changeFactory));
  }

  private void runPhases(
      RunConfiguration configuration, Function<String, TopologyChange> changeFactory) {
    injector.start(configuration.faults(), configuration.meanFaultIntervalMs());
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      run.runTraffic(injector.getRandom().nextInt(TICKS_PER_PHASE));
      startChange(changeFactory.apply("added" + phase));
    }
    run.runTraffic(TICKS_PER_PHASE);
    finishChanges();
  }

  void startChange(TopologyChange change) {
    outcomes.add(SimulatedOperator.startChange(cluster, change));
  }

  /**
   * Ends the faults, and runs until every change is done or refused and the cluster has converged.
   */
  void finishChanges() {
    injector.stop();
    for (int tick = 0; !outcomes.stream().allMatch(CompletableFuture::isDone); tick++) {
      if (tick == MAX_COMPLETION_TICKS) {
        throw new InvariantViolation(
            InvariantViolation.Invariant.CONVERGENCE, "A topology change does not finish");
      }
      cluster.startNodes();
      run.runTraffic(1);
    }
    run.awaitConvergence();
  }

  private TopologyChange drawChange(String name) {
    Topology topology = cluster.getTopology();
    SiteGroup group = cluster.pickRandom(topology.groups());
    List<NodeSpec> siteNodes = createNodes(name, NodeRole.SITE, Topology.REPLICATION_FACTOR);
    return switch (injector.getRandom().nextInt(6)) {
      case 0 -> drawSplit(cluster, name);
      case 1 -> new AddGroup(group.site(), name, siteNodes);
      case 2 -> new AddGroup(name, name, siteNodes);
      case 3 -> drawReplacement(topology);
      default -> new RetireGroup(group.name());
    };
  }

  private TopologyChange drawReplacement(Topology topology) {
    SimulatedNode target = cluster.pickRandom(cluster.getNodes());
    NodeSpec spec = topology.findNode(target.getName());
    if (spec == null || !injector.tryDamage(target, "to be replaced")) {
      return new CancelSplit(topology.shards().getFirst().id());
    }
    // No other disk of its group or shard may fail while the replacement can still be published.
    target.markReplaced();
    target.getMachine().setPaused(true);
    injector.scheduleRecovery(Long.MAX_VALUE, () -> target.getMachine().setPaused(false));
    return new ReplaceNode(spec.withGeneration(topology.getNextGeneration()));
  }
}
