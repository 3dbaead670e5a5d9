package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults into one site group or shard. A fault starts only when all three nodes are ready,
 * so at most one disk of the group, or one copy of a day, is damaged at a time.
 */
final class GroupFaults {
  enum FaultKind {
    KILL_ONE,
    KILL_SEVERAL,
    PAUSE,
    EMPTY_DISK,
    OLD_DISK,
    CUT_LINK,
    CORRUPT_ONE,
    CORRUPT_ALL
  }

  private final ClusterDriver cluster;
  private final RecordingClient client;
  private final HistoryFile history;
  private final Duration maxLag;
  private final boolean wholeShardFaults;
  private final boolean corruptsFiles;
  private final Random random;

  GroupFaults(
      ClusterDriver cluster,
      RecordingClient client,
      HistoryFile history,
      RunOptions options,
      long seed) {
    this.cluster = cluster;
    this.client = client;
    this.history = history;
    this.maxLag = options.maxLag;
    this.wholeShardFaults = options.wholeShardFaults;
    this.corruptsFiles = options.hasClosedDays();
    this.random = new Random(seed);
  }

  List<FaultKind> listKinds(NodeRole role) {
    return Stream.of(FaultKind.values())
        .filter(
            kind ->
                switch (kind) {
                  case CUT_LINK -> role == NodeRole.SITE;
                  case CORRUPT_ONE, CORRUPT_ALL -> role == NodeRole.CENTRAL && corruptsFiles;
                  default -> true;
                })
        .toList();
  }

  /** Returns once the group has recovered from the fault. Thread-safe for different groups. */
  void injectFault(FaultKind scheduledKind, List<ClusterFile.Node> group)
      throws IOException, InterruptedException {
    cluster.waitUntilReady(group, client);
    List<ClusterFile.Node> shuffled = new ArrayList<>(group);
    Collections.shuffle(shuffled, random);
    boolean wholeShard = wholeShardFaults && group.getFirst().role() == NodeRole.CENTRAL;
    FaultKind kind = wholeShard ? FaultKind.KILL_SEVERAL : scheduledKind;
    List<ClusterFile.Node> targets =
        wholeShard || kind == FaultKind.CORRUPT_ALL
            ? shuffled
            : shuffled.subList(0, kind == FaultKind.KILL_SEVERAL ? random.nextInt(2, 4) : 1);
    ClusterFile.Node node = targets.getFirst();
    if (!cluster.containsNode(node)) {
      return;
    }
    String names = TargetCluster.getNames(targets).toString();
    history.appendAction(node.role().name() + " " + kind, names);
    switch (kind) {
      case KILL_ONE, KILL_SEVERAL -> restartNodes(targets, this::sleepRandomly);
      case PAUSE -> {
        cluster.sendSignal("STOP", targets);
        sleepRandomly();
        cluster.sendSignal("CONT", targets);
      }
      case EMPTY_DISK -> restartNodes(targets, () -> ClusterDriver.deleteData(node));
      case CORRUPT_ONE, CORRUPT_ALL ->
          new FileCorruption(cluster, client, history, random).corruptFiles(targets);
      case OLD_DISK -> restoreOldDisk(node);
      case CUT_LINK -> cutLink(Objects.requireNonNull(node.site()));
    }
    cluster.waitUntilReady(group, client);
    history.appendAction("recovered", names);
  }

  /** Runs task while one central node and one node of each site group are down. */
  void runWithNodesDown(TaskGroup.Task task) throws IOException, InterruptedException {
    List<ClusterFile.Node> targets = drawOneNodeOfEachGroup();
    recordFault("KILL_ONE_OF_EACH", targets, () -> restartNodes(targets, task));
  }

  /** Requires a statement while such nodes are paused, and the link of one site is cut. */
  void billWithNodesPausedAndLinkCut(BillingClient billing)
      throws IOException, InterruptedException {
    List<ClusterFile.Node> targets = drawOneNodeOfEachGroup();
    String site =
        targets.stream().flatMap(node -> Stream.ofNullable(node.site())).findFirst().orElseThrow();
    recordFault(
        "PAUSE_ONE_OF_EACH_AND_CUT_LINK",
        targets,
        () -> {
          cluster.setLinkCut(site, true);
          cluster.sendSignal("STOP", targets);
          try {
            billing.waitForStatementWithout(targets);
          } finally {
            cluster.sendSignal("CONT", targets);
            cluster.setLinkCut(site, false);
          }
        });
  }

  private List<ClusterFile.Node> drawOneNodeOfEachGroup() throws IOException, InterruptedException {
    List<ClusterFile.Node> nodes = new ArrayList<>(cluster.readClusterFile().nodes());
    cluster.waitUntilReady(nodes, client);
    Collections.shuffle(nodes, random);
    // Central nodes have no site.
    Set<@Nullable String> sites = new HashSet<>();
    return nodes.stream().filter(node -> sites.add(node.site())).toList();
  }

  private void recordFault(String action, List<ClusterFile.Node> targets, TaskGroup.Task fault)
      throws IOException, InterruptedException {
    String names = TargetCluster.getNames(targets).toString();
    history.appendAction(action, names);
    fault.run();
    cluster.waitUntilReady(targets, client);
    history.appendAction("recovered", names);
  }

  private void restoreOldDisk(ClusterFile.Node node) throws IOException, InterruptedException {
    String copyDirectory = node.dataDir() + ".old";
    TargetCluster.runProgram("rm", "-rf", copyDirectory);
    restartNodes(
        List.of(node), () -> TargetCluster.runProgram("cp", "-Rp", node.dataDir(), copyDirectory));
    cluster.waitUntilReady(List.of(node), client);
    sleepRandomly();
    restartNodes(
        List.of(node),
        () -> {
          TargetCluster.runProgram("rm", "-rf", node.dataDir());
          TargetCluster.runProgram("mv", copyDirectory, node.dataDir());
        });
  }

  /** Cuts the link for longer than max_lag, so that answers must become partial. */
  private void cutLink(String site) throws IOException, InterruptedException {
    cluster.setLinkCut(site, true);
    Thread.sleep(maxLag);
    sleepRandomly();
    cluster.setLinkCut(site, false);
  }

  private void restartNodes(List<ClusterFile.Node> nodes, TaskGroup.Task whileDown)
      throws IOException, InterruptedException {
    cluster.killNodes(nodes);
    whileDown.run();
    cluster.startNodes(nodes);
  }

  private void sleepRandomly() throws InterruptedException {
    Thread.sleep(random.nextLong(maxLag.toMillis() / 4, maxLag.toMillis() * 3 / 2));
  }
}
