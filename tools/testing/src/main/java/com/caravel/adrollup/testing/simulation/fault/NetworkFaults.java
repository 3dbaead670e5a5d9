package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.simulation.SimulatedNetwork;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Faults of the network. */
final class NetworkFaults {
  private static final List<Duration> LONG_CUT_DURATIONS =
      List.of(Duration.ofHours(6), Duration.ofHours(30));
  private static final int LONG_CUT_SKIP_COUNT = 6;
  private static final int LONG_CUT_SKIP_INTERVAL_MS = 700;
  private static final double MAX_MESSAGE_FAULT_PROBABILITY = 0.2;

  private NetworkFaults() {}

  /** Blocks each direction between target and each other node with probability one third. */
  static void blockRandomLinks(FaultInjector injector, SimulatedNode target) {
    blockLinks(injector, target, () -> injector.getRandom().nextInt(3) == 0);
  }

  static void isolateNode(FaultInjector injector, SimulatedNode target) {
    blockLinks(injector, target, () -> true);
  }

  static void cutSiteLink(FaultInjector injector, SimulatedNode target) {
    cutSiteLinkFor(injector, target, injector.drawDurationMs());
  }

  /**
   * Lets the hours of the cut pass in several skips, with traffic and other faults between them.
   */
  static void cutSiteLinkForHours(FaultInjector injector, SimulatedNode target) {
    SimulatedCluster cluster = injector.getCluster();
    long skipMs = cluster.pickRandom(LONG_CUT_DURATIONS).toMillis() / LONG_CUT_SKIP_COUNT;
    // A skip ends every other fault, so a run has one long cut at most.
    if (injector.tryLock("long cut")) {
      cutSiteLinkFor(
          injector,
          target,
          LONG_CUT_SKIP_COUNT * (skipMs + LONG_CUT_SKIP_INTERVAL_MS) + LONG_CUT_SKIP_INTERVAL_MS);
      for (int index = 0; index < LONG_CUT_SKIP_COUNT; index++) {
        injector.scheduleStep(
            index * (skipMs + LONG_CUT_SKIP_INTERVAL_MS) + LONG_CUT_SKIP_INTERVAL_MS,
            () -> cluster.getSimulation().skipTime(skipMs));
      }
    }
  }

  /** Drops, delays and repeats messages on all links. */
  static void disturbMessages(FaultInjector injector, SimulatedNode target) {
    SimulatedNetwork network = getNetwork(injector);
    network.setFaultProbability(injector.getRandom().nextDouble(MAX_MESSAGE_FAULT_PROBABILITY));
    injector.scheduleRecovery(() -> network.setFaultProbability(0));
  }

  static void delayLink(
      FaultInjector injector,
      SimulatedNode source,
      SimulatedNode target,
      long delayMs,
      long durationMs) {
    getNetwork(injector).addLatencyMs(source.getName(), target.getName(), delayMs);
    injector.scheduleRecovery(
        durationMs,
        () -> getNetwork(injector).addLatencyMs(source.getName(), target.getName(), -delayMs));
  }

  private static void cutSiteLinkFor(
      FaultInjector injector, SimulatedNode target, long durationMs) {
    SimulatedCluster cluster = injector.getCluster();
    SiteGroup group = pickGroup(cluster, target);
    cluster.setLinkCut(group, true);
    injector.scheduleRecovery(durationMs, () -> cluster.setLinkCut(group, false));
  }

  private static SiteGroup pickGroup(SimulatedCluster cluster, SimulatedNode target) {
    List<SiteGroup> groups = cluster.getTopology().groups();
    return groups.stream()
        .filter(group -> group.nodes().contains(target.getName()))
        .findFirst()
        .orElseGet(() -> cluster.pickRandom(groups));
  }

  private static void blockLinks(
      FaultInjector injector, SimulatedNode target, BooleanSupplier selector) {
    long durationMs = injector.drawDurationMs();
    for (SimulatedNode other : injector.getCluster().getNodes()) {
      if (selector.getAsBoolean()) {
        blockLink(injector, target.getName(), other.getName(), durationMs);
      }
      if (selector.getAsBoolean()) {
        blockLink(injector, other.getName(), target.getName(), durationMs);
      }
    }
  }

  private static void blockLink(
      FaultInjector injector, String source, String target, long durationMs) {
    getNetwork(injector).setBlocked(source, target, true);
    injector.scheduleRecovery(
        durationMs, () -> getNetwork(injector).setBlocked(source, target, false));
  }

  private static SimulatedNetwork getNetwork(FaultInjector injector) {
    return injector.getCluster().getSimulation().getNetwork();
  }
}
