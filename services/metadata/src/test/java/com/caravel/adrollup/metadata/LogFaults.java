package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Injects the tolerated faults into a {@link LogCluster}: any, but one damaged disk per shard. */
final class LogFaults {
  private final LogCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final int maxDurationMs;
  private final Map<String, SimulatedDisk> oldDisksByNode = new HashMap<>();

  /** The nodes that have not merged their peers' states since their damage. */
  private final Map<String, Object> damageTokensByNode = new TreeMap<>();

  private final Map<String, Long> replacementVersionsByNode = new HashMap<>();
  private int damageCount;

  LogFaults(LogCluster cluster, int maxDurationMs) {
    this.cluster = cluster;
    this.maxDurationMs = maxDurationMs;
    simulation = cluster.simulation;
    random = simulation.getRandom();
  }

  int getDamageCount() {
    return damageCount;
  }

  void injectFault() throws IOException {
    List.copyOf(damageTokensByNode.keySet()).forEach(this::checkRecovery);
    List<String> nodeNames =
        random.nextInt(4) == 0
            ? cluster.listNodes()
            : LogHead.listCandidates(cluster.getTopology());
    String nodeName = selectRandom(nodeNames);
    SimulatedMachine machine = simulation.getMachine(nodeName);
    switch (random.nextInt(9)) {
      case 0 -> {
        machine.cutPower();
        scheduleStart(nodeName);
      }
      case 1 ->
          machine
              .getDisk()
              .scheduleCrash(
                  1 + random.nextInt(20),
                  () -> {
                    machine.kill();
                    simulation.getScheduler().schedule(0, machine::cutPower);
                    scheduleStart(nodeName);
                  });
      case 2 -> {
        machine.setPaused(true);
        scheduleAction(() -> machine.setPaused(false));
      }
      case 3, 4 -> {
        String peer = selectRandom(nodeNames);
        simulation.getNetwork().setBlocked(nodeName, peer, true);
        scheduleAction(() -> simulation.getNetwork().setBlocked(nodeName, peer, false));
      }
      case 5 -> {
        List<String> others = cluster.listNodes();
        simulation.getNetwork().setPartitioned(List.of(nodeName), others, true);
        scheduleAction(
            () -> simulation.getNetwork().setPartitioned(List.of(nodeName), others, false));
      }
      case 6 -> oldDisksByNode.put(nodeName, machine.getDisk().copy());
      default -> damageDisk(machine);
    }
  }

  /**
   * Returns whether the successor of topologyVersion may replace nodeName. If so, the node counts
   * as damaged at least until that version is decided.
   */
  boolean reserveReplacement(String nodeName, long topologyVersion) {
    if (topologyVersion < cluster.getTopology().version() || !tryMarkDamaged(nodeName)) {
      return false;
    }
    replacementVersionsByNode.put(nodeName, topologyVersion + 1);
    return true;
  }

  /** Stops the machine that a new generation replaces, after it has run for some more time. */
  void replaceMachine(String nodeName) {
    SimulatedMachine machine = simulation.getMachine(nodeName);
    machine.getDisk().cancelCrash();
    scheduleAction(machine::kill);
    oldDisksByNode.remove(nodeName);
    damageTokensByNode.put(nodeName, new Object());
  }

  /** Returns false if another disk of the shard of nodeName is damaged. */
  private boolean tryMarkDamaged(String nodeName) {
    if (cluster.getTopology().getShardOfNode(nodeName).getPeers(nodeName).stream()
        .anyMatch(damageTokensByNode::containsKey)) {
      return false;
    }
    damageTokensByNode.put(nodeName, new Object());
    damageCount++;
    return true;
  }

  /** Ends all faults. */
  void healFaults() {
    simulation.getNetwork().setFaultProbability(0);
    cluster.listNodes().forEach(name -> simulation.getMachine(name).getDisk().cancelCrash());
    simulation.runFor(maxDurationMs + 1L);
  }

  private void damageDisk(SimulatedMachine machine) throws IOException {
    String nodeName = machine.getNodeName();
    if (!tryMarkDamaged(nodeName)) {
      return;
    }
    SimulatedDisk oldDisk = oldDisksByNode.get(nodeName);
    List<String> paths =
        machine.getDisk().getFileSizes().entrySet().stream()
            .filter(file -> file.getKey().startsWith("metadata/") && file.getValue() > 0)
            .map(Map.Entry::getKey)
            .toList();
    int kind = random.nextInt(4);
    if (kind == 0 && !paths.isEmpty()) {
      SimulatedDisk disk = machine.getDisk().copy();
      disk.loseFile(selectRandom(paths));
      machine.replaceDisk(disk);
    } else {
      machine.replaceDisk(
          kind == 1 && oldDisk != null ? oldDisk.copy() : new SimulatedDisk(random.nextLong()));
    }
    scheduleStart(nodeName);
  }

  private void checkRecovery(String nodeName) {
    Topology topology = cluster.getTopology();
    if (topology.findNode(nodeName) == null
        || !cluster.isRunning(nodeName)
        || topology.version() < replacementVersionsByNode.getOrDefault(nodeName, 0L)) {
      return;
    }
    Object token = damageTokensByNode.get(nodeName);
    MetadataLog log = cluster.getLog(nodeName);
    List<String> replicas = topology.getShardOfNode(nodeName).replicas();
    boolean isVoter = log.getView().head().listVotersAndCandidates(topology).contains(nodeName);
    var _ =
        MetadataProtocol.callNode(
                cluster.getEnvironment(nodeName),
                nodeName,
                MetadataProtocol.GET_STATE,
                new MetadataProtocol.StateRequest(0, false),
                1_000)
            .thenAccept(
                state -> {
                  if (log.isCaughtUp() && (!isVoter || state.canVote(nodeName, replicas))) {
                    damageTokensByNode.remove(nodeName, token);
                  }
                });
  }

  private void scheduleStart(String nodeName) {
    scheduleAction(
        () -> {
          if (cluster.getTopology().findNode(nodeName) != null && !cluster.isRunning(nodeName)) {
            cluster.startNode(nodeName);
          }
        });
  }

  /** Most faults are shorter than a vote, and some outlast a suspension. */
  private void scheduleAction(Runnable action) {
    simulation
        .getScheduler()
        .schedule(1 + random.nextInt(random.nextInt(12) == 0 ? maxDurationMs : 60), action);
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
