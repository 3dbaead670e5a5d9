package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The metadata logs of a simulated cluster's central nodes. */
final class LogCluster {
  record NodeProcess(NodeEnvironment environment, MetadataLog log) {}

  final Simulation simulation;
  private final Map<String, NodeProcess> processesByNode = new TreeMap<>();
  private final Map<Long, LogHead> headsByIndex = new HashMap<>();
  private final Map<Long, Topology> topologiesByVersion = new TreeMap<>();

  LogCluster(long seed, int shardCount) {
    simulation =
        new Simulation(
            seed, Simulation.createTopology(List.of("east"), shardCount, Settings.DEFAULTS));
    topologiesByVersion.put(1L, simulation.getTopology());
  }

  static Revision createRevision(String kind, String name, long version, String content) {
    return Revision.create(kind, name, version, content.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the newest topology that any node has installed. */
  Topology getTopology() {
    return Objects.requireNonNull(
        topologiesByVersion.get(Collections.max(topologiesByVersion.keySet())));
  }

  List<String> listNodes() {
    return MetadataProtocol.listCentralNodes(getTopology());
  }

  /** Starts all stopped nodes, and waits until they would be ready. */
  void startAllNodes() {
    startStoppedNodes();
    simulation.runUntil(
        () ->
            listNodes().stream()
                .map(this::getLog)
                .allMatch(log -> log.isCaughtUp() && log.hasJoined()),
        60_000);
  }

  void startStoppedNodes() {
    listNodes().stream().filter(name -> !isRunning(name)).forEach(this::startNode);
  }

  /** Starts or restarts a node. It checks that all nodes have the same heads and topologies. */
  void startNode(String nodeName) {
    SimulatedMachine machine = simulation.getMachine(nodeName);
    machine.setTaskListener(() -> {});
    try {
      NodeEnvironment environment = machine.start();
      MetadataLog log = new MetadataLog(environment, () -> {});
      log.start();
      processesByNode.put(nodeName, new NodeProcess(environment, log));
      machine.setTaskListener(
          () -> {
            checkUnique(headsByIndex, log.getView().head().index(), log.getView().head());
            checkUnique(
                topologiesByVersion, environment.topology().version(), environment.topology());
          });
    } catch (IOException | UncheckedIOException _) {
      machine.kill();
    }
  }

  boolean isRunning(String nodeName) {
    return simulation.getMachine(nodeName).isRunning();
  }

  MetadataLog getLog(String nodeName) {
    return processesByNode.get(nodeName).log();
  }

  NodeEnvironment getEnvironment(String nodeName) {
    return processesByNode.get(nodeName).environment();
  }

  MetadataReplica.View readCommitted(String nodeName) {
    return simulation.await(getLog(nodeName).readCommitted());
  }

  void writeRevisions(String nodeName, Revision... revisions) {
    assertThat(simulation.await(getLog(nodeName).writeRevisions(0, List.of(), List.of(revisions))))
        .isTrue();
  }

  /** Returns the committed contents of kind, in the order of their keys. */
  List<String> readContents(String nodeName, String kind) throws IOException {
    DocumentIndex documents = readCommitted(nodeName).documents();
    List<String> contents = new ArrayList<>();
    for (DocumentId id : documents.listIds(kind)) {
      byte[] content = getLog(nodeName).getSegmentFiles().readContent(documents.findLocation(id));
      contents.add(new String(content, StandardCharsets.UTF_8));
    }
    return contents;
  }

  private static <T> void checkUnique(Map<Long, T> valuesByKey, long key, T value) {
    T known = valuesByKey.put(key, value);
    if (known != null && !known.equals(value)) {
      throw new AssertionError("key=%d has both %s and %s".formatted(key, known, value));
    }
  }
}
