package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Competing clients append to a ledger under faults and topology changes. Every read must return a
 * prefix of one sequence, which has each append and read that completed before it began.
 */
class LogModelTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 12);
  private static final int STEP_COUNT = 1_000;
  private static final String KIND = Ledger.DOCUMENT_KIND;

  private final List<DocumentId> expectedEntries = new ArrayList<>();

  private final Map<String, Long> confirmedVersionsByName = new TreeMap<>();
  private final List<Throwable> violations = new ArrayList<>();

  /** For each entry count, the newest topology version under which a read has returned it. */
  private final NavigableMap<Integer, Long> fencesByEntryCount = new TreeMap<>();

  private final Map<String, Integer> generationsByNode = new TreeMap<>();

  private LogCluster cluster;
  private LogFaults faults;
  private RandomGenerator random;

  @Test
  void readsAndAppendsAreLinearizable() throws IOException {
    int entryCount = 0;
    int damageCount = 0;
    int splitCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed);
      entryCount += expectedEntries.size();
      damageCount += faults.getDamageCount();
      splitCount += cluster.getTopology().findShard(0) == null ? 1 : 0;
    }
    System.out.printf(
        "entries=%d damaged_disks=%d splits=%d%n", entryCount, damageCount, splitCount);
    assertThat(entryCount).isGreaterThan(15 * SEED_COUNT);
    assertThat(damageCount).isGreaterThan(5 * SEED_COUNT);
    assertThat(splitCount).isGreaterThan(SEED_COUNT / 8);
  }

  private void runSeed(int seed) throws IOException {
    expectedEntries.clear();
    confirmedVersionsByName.clear();
    fencesByEntryCount.clear();
    generationsByNode.clear();
    cluster = new LogCluster(seed, 1 + seed % 3 / 2);
    faults = new LogFaults(cluster, seed % 4 == 0 ? 40_000 : 1_000);
    random = cluster.simulation.getRandom();
    cluster.startAllNodes();
    cluster.simulation.getNetwork().setFaultProbability(seed % 5 == 0 ? 0.005 : 0);
    for (int step = 0; step < STEP_COUNT; step++) {
      provisionMachines();
      List<String> nodeNames = cluster.listNodes();
      String nodeName = nodeNames.get(random.nextInt(nodeNames.size()));
      int action = random.nextInt(100);
      if (action < 15) {
        faults.injectFault();
      } else if (!cluster.isRunning(nodeName)) {
        continue;
      } else if (action < 19) {
        changeTopology(nodeName, step, /* splits= */ seed % 3 == 0);
      } else if (action < 35) {
        overwriteDocument(nodeName, step);
      } else {
        readAndAppend(nodeName, step, /* appends= */ action < 75);
      }
      cluster.simulation.runFor(random.nextInt(seed % 4 == 0 ? 400 : 40));
      assertThat(violations).as("seed=%d", seed).isEmpty();
    }
    faults.healFaults();
    // A pending replacement can still be published.
    for (int second = 0; second < 40; second++) {
      provisionMachines();
      cluster.startStoppedNodes();
      cluster.simulation.runFor(1_000);
    }
    cluster.startAllNodes();
    for (String nodeName : cluster.listNodes()) {
      MetadataReplica.View view = cluster.readCommitted(nodeName);
      checkRead(view, expectedEntries.size(), confirmedVersionsByName);
      assertThat(cluster.readContents(nodeName, KIND)).hasSameSizeAs(expectedEntries);
      assertThat(view.head().voters())
          .as("seed=%d", seed)
          .isEqualTo(LogHead.listCandidates(cluster.getTopology()));
      assertThat(view.head().segments()).hasSizeLessThan(24);
    }
    assertThat(violations).as("seed=%d", seed).isEmpty();
  }

  /** Starts the machines that the topology has added, and stops those that it has removed. */
  private void provisionMachines() {
    Topology topology = cluster.getTopology();
    for (NodeSpec node : topology.getCentralNodes()) {
      Integer previous = generationsByNode.put(node.name(), node.generation());
      if (previous == null
          ? cluster.simulation.getTopology().findNode(node.name()) == null
          : previous != node.generation()) {
        if (previous != null) {
          faults.replaceMachine(node.name());
        }
        cluster.simulation.addMachine(node.name(), topology);
        cluster.startNode(node.name());
      }
    }
    generationsByNode.keySet().stream()
        .filter(name -> topology.findNode(name) == null)
        .forEach(name -> cluster.simulation.getMachine(name).kill());
  }

  private void readAndAppend(String nodeName, int step, boolean appends) {
    MetadataLog log = cluster.getLog(nodeName);
    NodeEnvironment environment = cluster.getEnvironment(nodeName);
    int minEntryCount = expectedEntries.size();
    long startVersion = environment.topology().version();
    Map<String, Long> minVersions = Map.copyOf(confirmedVersionsByName);
    var _ =
        log.readCommitted()
            .thenAccept(
                view -> {
                  checkRead(view, minEntryCount, minVersions);
                  int entryCount = view.documents().listIds(KIND).size();
                  fencesByEntryCount.merge(entryCount, startVersion, Math::max);
                  if (appends) {
                    appendEntry(
                        log,
                        view,
                        LogCluster.createRevision(
                            KIND,
                            "%05d".formatted(entryCount),
                            environment.topology().version(),
                            "step " + step));
                  }
                });
  }

  private void appendEntry(MetadataLog log, MetadataReplica.View view, Revision entry) {
    var _ =
        log.writeRevisions(view.head().index(), List.of(KIND, LogHead.TOPOLOGY), List.of(entry))
            .thenAccept(
                applied -> {
                  if (applied) {
                    List<DocumentId> entries = new ArrayList<>(view.documents().listIds(KIND));
                    entries.add(entry.getId());
                    checkPrefix(entries);
                  }
                });
  }

  /** Some contents take several blocks, and all become garbage for the compactor. */
  private void overwriteDocument(String nodeName, int step) {
    String name = Integer.toString(random.nextInt(4));
    String content =
        "x".repeat(random.nextInt(150) == 0 ? 3 * SegmentFiles.BLOCK_BYTES : random.nextInt(500));
    var _ =
        cluster
            .getLog(nodeName)
            .writeRevisions(
                0, List.of(), List.of(LogCluster.createRevision("catalog", name, step, content)))
            .thenRun(() -> confirmedVersionsByName.merge(name, (long) step, Math::max));
  }

  private void changeTopology(String nodeName, int step, boolean splits) {
    Topology current = cluster.getEnvironment(nodeName).topology();
    TopologyBuilder builder =
        new TopologyBuilder(current)
            .setSettings(current.settings().with("marker", Integer.toString(step)));
    Shard parent = current.findShard(0);
    if (splits && parent != null && step > STEP_COUNT / 4) {
      advanceSplit(current, parent, builder);
    } else if (random.nextInt(3) == 0) {
      List<String> candidates = LogHead.listCandidates(current);
      NodeSpec node = current.getNode(candidates.get(random.nextInt(candidates.size())));
      if (faults.reserveReplacement(node.name(), current.version())) {
        builder.putNode(node.withGeneration(current.getNextGeneration()));
      }
    }
    var _ = cluster.getLog(nodeName).publishTopology(builder.build());
  }

  private static void advanceSplit(Topology current, Shard parent, TopologyBuilder builder) {
    List<Shard> children = current.getChildren(parent);
    if (children.isEmpty()) {
      for (HashRange range : parent.range().split(2)) {
        int id = range.start() == 0 ? 1 : 2;
        List<String> names =
            IntStream.rangeClosed(1, 3).mapToObj(number -> "central-" + (3 * id + number)).toList();
        names.forEach(
            name ->
                builder.putNode(
                    new NodeSpec(name, NodeRole.CENTRAL, 1, name + ":1", "http://" + name)));
        builder.putShard(new Shard(id, range, names, ShardState.JOINING));
      }
    } else if (parent.state() == ShardState.ACTIVE) {
      builder.putShard(parent.withState(ShardState.RETIRING));
      children.forEach(child -> builder.putShard(child.withState(ShardState.ACTIVE)));
    } else {
      builder.removeShard(parent);
    }
  }

  private void checkRead(
      MetadataReplica.View view, int minEntryCount, Map<String, Long> minVersionsByName) {
    List<DocumentId> entries = view.documents().listIds(KIND);
    checkPrefix(entries);
    checkCondition(
        entries.size() >= minEntryCount,
        "A read has %d entries, expected %d".formatted(entries.size(), minEntryCount));
    minVersionsByName.forEach(
        (name, version) -> {
          DocumentId id = view.documents().findRevision("catalog", name);
          checkCondition(
              id != null && id.version() >= version,
              "A read has %s, expected version=%d".formatted(id, version));
        });
  }

  private void checkPrefix(List<DocumentId> entries) {
    for (int index = 0; index < entries.size(); index++) {
      DocumentId entry = entries.get(index);
      if (index == expectedEntries.size()) {
        expectedEntries.add(entry);
        long fence =
            fencesByEntryCount.headMap(index, true).values().stream().reduce(0L, Math::max);
        checkCondition(
            entry.version() >= fence,
            "%s follows a read under topology version=%d".formatted(entry, fence));
      }
      checkCondition(
          entry.equals(expectedEntries.get(index)),
          "%s replaces %s".formatted(entry, expectedEntries.get(index)));
    }
  }

  /** A future would capture an exception. */
  private void checkCondition(boolean condition, String violation) {
    if (!condition) {
      violations.add(new AssertionError(violation));
    }
  }
}
