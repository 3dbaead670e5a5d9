package com.caravel.adrollup.testing.simulation.topology;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts the machines that published topologies add, and switches off those that they remove. */
public final class MachineProvisioner {
  private static final int MAX_DELAY_MS = 3_000;

  private final SimulatedCluster cluster;
  private boolean keepsRetiredNodes;
  private final Map<Long, Topology> publishedByVersion = new HashMap<>();
  private final Map<SimulatedNode, Long> checkedVersionsByNode = new HashMap<>();

  private MachineProvisioner(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Follows every version that any node installs, and checks that each version is unique. */
  public static MachineProvisioner attachTo(SimulatedCluster cluster) {
    MachineProvisioner provisioner = new MachineProvisioner(cluster);
    cluster.addTaskListener(provisioner::observeNode);
    return provisioner;
  }

  /** Leaves the machines of retired groups switched on, with their installed configuration. */
  void keepRetiredNodes() {
    keepsRetiredNodes = true;
  }

  private void observeNode(SimulatedNode node) {
    NodeEnvironment environment = node.getEnvironment();
    if (environment == null) {
      return;
    }
    Topology installed = environment.topology();
    if (Objects.equals(checkedVersionsByNode.put(node, installed.version()), installed.version())) {
      return;
    }
    if (!publishedByVersion
        .computeIfAbsent(installed.version(), _ -> installed)
        .equals(installed)) {
      throw new AssertionError(
          "node=%s installed a second topology of version=%d"
              .formatted(node.getName(), installed.version()));
    }
    if (installed.version() > cluster.getTopology().version()) {
      applyTopology(cluster.getTopology(), installed);
    }
  }

  private void applyTopology(Topology previous, Topology published) {
    cluster.setTopology(published);
    for (SimulatedNode node : cluster.getNodes()) {
      if (!Objects.equals(
          findNode(previous, node.getName()), findNode(published, node.getName()))) {
        // Until then the old machine runs on, or wakes up, and must do no harm.
        node.getMachine().setPaused(false);
        scheduleRandomly(() -> cluster.retireNode(node));
      }
    }
    for (NodeSpec spec : published.nodes()) {
      if (!spec.equals(findNode(previous, spec.name()))) {
        SimulatedNode added = cluster.addNode(spec.name());
        added.markDamaged();
        scheduleRandomly(added::start);
      }
    }
  }

  private @Nullable NodeSpec findNode(Topology topology, String name) {
    return keepsRetiredNodes ? topology.findCurrentOrRetiredNode(name) : topology.findNode(name);
  }

  private void scheduleRandomly(Runnable task) {
    cluster
        .getSimulation()
        .getScheduler()
        .schedule(cluster.getSimulation().getRandom().nextInt(MAX_DELAY_MS), task);
  }
}
