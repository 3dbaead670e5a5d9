package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.util.List;

/** Cuts off or stops the same replica of every shard, which is one zone of a cluster with zones. */
public record ZoneOutage() implements Fault {
  private static final String LOCK_NAME = "zone";

  /** Long enough for the other voters to suspend the zone's. */
  private static final int MAX_DURATION_MS = 40_000;

  @Override
  public void inject(FaultInjector injector, SimulatedNode target) {
    if (!injector.tryLock(LOCK_NAME)) {
      return;
    }
    SimulatedCluster cluster = injector.getCluster();
    int replicaIndex = injector.getRandom().nextInt(Topology.REPLICATION_FACTOR);
    List<String> zone =
        cluster.getTopology().shards().stream()
            .map(shard -> shard.replicas().get(replicaIndex))
            .toList();
    List<String> others =
        cluster.getNodes().stream()
            .map(SimulatedNode::getName)
            .filter(name -> !zone.contains(name))
            .toList();
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(node -> zone.contains(node.getName())).toList();
    boolean losesPower = injector.getRandom().nextBoolean();
    cluster.addTrace("zone %s %s".formatted(zone, losesPower ? "loses power" : "is cut off"));
    cluster.getSimulation().getNetwork().setPartitioned(zone, others, true);
    if (losesPower) {
      nodes.forEach(node -> node.getMachine().cutPower());
    }
    injector.scheduleRecovery(
        injector.getRandom().nextInt(MAX_DURATION_MS),
        () -> {
          cluster.getSimulation().getNetwork().setPartitioned(zone, others, false);
          nodes.forEach(SimulatedNode::start);
          injector.unlock(LOCK_NAME);
        });
  }
}
