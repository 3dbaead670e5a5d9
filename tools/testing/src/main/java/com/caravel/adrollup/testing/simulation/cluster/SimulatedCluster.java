package com.caravel.adrollup.testing.simulation.cluster;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.InjectedDiskException;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The nodes of a simulation. Like a service manager, it restarts a node that halts. */
public final class SimulatedCluster {
  private static final int MAX_RESTART_DELAY_MS = 2_000;

  private final Simulation simulation;
  private final SimulatedNode.Extension extension;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Consumer<SimulatedNode>> taskListeners = new ArrayList<>();
  private final Set<String> centralNodeNames = new TreeSet<>();
  private final List<String> trace = new ArrayList<>();
  private final MemoryStorage archive = new MemoryStorage();
  private Topology topology;

  public SimulatedCluster(Simulation simulation) {
    this(simulation, (_, _) -> {});
  }

  public SimulatedCluster(Simulation simulation, SimulatedNode.Extension extension) {
    this.extension = extension;
    this.simulation = simulation;
    topology = simulation.getTopology();
    topology.nodes().forEach(node -> registerNode(simulation.getMachine(node.name())));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public MemoryStorage getArchive() {
    return archive;
  }

  /** Returns the newest published topology, which some nodes may not have seen. */
  public Topology getTopology() {
    return topology;
  }

  public void setTopology(Topology published) {
    topology = published;
  }

  /** Returns all machines, including replaced ones that have not been retired. */
  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<SimulatedNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  /** Returns the machines of member's site group or shard, member included. */
  public List<SimulatedNode> getReplicaSet(SimulatedNode member) {
    return nodes.stream()
        .filter(node -> node.getReplicaSet().equals(member.getReplicaSet()))
        .toList();
  }

  /** Adds an empty, stopped machine that is configured with the newest topology. */
  public SimulatedNode addNode(String nodeName) {
    nodes.stream()
        .filter(node -> node.getName().equals(nodeName))
        .forEach(SimulatedNode::markReplaced);
    return registerNode(simulation.addMachine(nodeName, topology));
  }

  /** Stops node permanently. */
  public void retireNode(SimulatedNode node) {
    node.retire();
    nodes.remove(node);
  }

  public void startNodes() {
    getNodes().forEach(SimulatedNode::start);
  }

  /** Blocks or unblocks all traffic between a group and the central nodes. */
  public void setLinkCut(SiteGroup group, boolean cut) {
    // The name of a node that was removed during the cut can return, with a cancelled split.
    topology.getCentralNodes().forEach(node -> centralNodeNames.add(node.name()));
    simulation.getNetwork().setPartitioned(group.nodes(), centralNodeNames, cut);
  }

  /** Calls listener after every task of every node. */
  public void addTaskListener(Consumer<SimulatedNode> listener) {
    taskListeners.add(listener);
  }

  public <T> T pickRandom(List<T> elements) {
    return elements.get(simulation.getRandom().nextInt(elements.size()));
  }

  /** Adds a line to the trace that is printed when the run fails. */
  public void addTrace(String description) {
    trace.add((simulation.getTimeMs() - Simulation.START_TIME_MS) + " ms: " + description);
  }

  public List<String> getTrace() {
    return List.copyOf(trace);
  }

  private SimulatedNode registerNode(SimulatedMachine machine) {
    SimulatedNode node = new SimulatedNode(machine, topology, archive, extension);
    nodes.add(node);
    machine.setHaltListener(cause -> handleHalt(node, cause));
    machine.setTaskListener(
        () -> {
          for (Consumer<SimulatedNode> listener : taskListeners) {
            listener.accept(node);
          }
        });
    return node;
  }

  private void handleHalt(SimulatedNode node, Throwable cause) {
    if (Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
        .noneMatch(InjectedDiskException.class::isInstance)) {
      throw new AssertionError(
          "node=%s halted without a disk error: %s".formatted(node.getName(), cause), cause);
    }
    addTrace(node.getName() + " halted: " + cause);
    simulation
        .getScheduler()
        .schedule(simulation.getRandom().nextInt(MAX_RESTART_DELAY_MS), node::start);
  }
}
