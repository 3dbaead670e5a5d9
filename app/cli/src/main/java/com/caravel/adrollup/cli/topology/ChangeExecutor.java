package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.control.change.AddGroup;
import com.caravel.adrollup.control.change.GrowShards;
import com.caravel.adrollup.control.change.LatenessFence;
import com.caravel.adrollup.control.change.NodeNumbers;
import com.caravel.adrollup.control.change.RecoverGroup;
import com.caravel.adrollup.control.change.RetireGroup;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries out topology changes step by step, and prints their progress. */
public final class ChangeExecutor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_CONSECUTIVE_FAILURES = 4;

  /** A condition of a change. It throws an unchecked exception to end the change. */
  public interface Precondition {
    void checkSuccessor(Topology current, Topology successor) throws InterruptedException;
  }

  private final ClusterDirectory directory;
  private final ControlClient client;
  private final Provisioner provisioner;
  private final TableWait tableWait;
  private final Instant deadline;
  private final boolean skipVote;
  private final Set<NodeSpec> startedNodes = new HashSet<>();
  private boolean discardUnbilled;
  private long provisionedVersion;
  private String lastDescription = "";

  ChangeExecutor(
      ClusterDirectory directory,
      Provisioner provisioner,
      @Nullable Duration timeout,
      boolean skipVote) {
    this.directory = directory;
    this.provisioner = provisioner;
    this.skipVote = skipVote;
    client = new ControlClient(directory);
    tableWait = new TableWait(directory);
    deadline = timeout == null ? Instant.MAX : Instant.now().plus(timeout);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterObservation observeCluster() throws IOException, InterruptedException {
    return client.observeCluster();
  }

  /** Returns once change, which adds no node, is done. */
  public void executeChange(TopologyChange change) throws IOException, InterruptedException {
    executeChange(change, List.of());
  }

  /**
   * Works like {@link #executeChange(TopologyChange)}, and checks precondition before each version.
   * That version is published only if it follows the one that was observed before the check.
   */
  public void executeCheckedChange(TopologyChange change, Precondition precondition)
      throws IOException, InterruptedException {
    executeSteps(change, _ -> List.of(), precondition);
  }

  /** Makes the central nodes publish later deletions without their check of unbilled amounts. */
  public void setDiscardUnbilled(boolean discardUnbilled) {
    this.discardUnbilled = discardUnbilled;
  }

  public ChangeExecutor withoutTimeout() {
    return new ChangeExecutor(directory, provisioner, null, skipVote);
  }

  /** Returns once change is done. Starts newNodes as soon as they are in the topology. */
  void executeChange(TopologyChange change, List<NodeSpec> newNodes)
      throws IOException, InterruptedException {
    executeSteps(change, _ -> newNodes, (_, _) -> {});
  }

  /**
   * Returns once change is done. Starts the nodes of all children that have yet to answer queries.
   */
  void executeSplits(GrowShards change) throws IOException, InterruptedException {
    executeSteps(
        change,
        topology ->
            topology.shards().stream()
                .filter(shard -> shard.state() == ShardState.JOINING)
                .flatMap(shard -> shard.replicas().stream())
                .map(topology::getNode)
                .toList(),
        (_, _) -> {});
  }

  private void executeSteps(
      TopologyChange change, Function<Topology, List<NodeSpec>> newNodes, Precondition precondition)
      throws IOException, InterruptedException {
    int failureCount = 0;
    boolean done = false;
    while (!done) {
      try {
        done = executeStep(change, newNodes, precondition);
        failureCount = 0;
      } catch (IOException e) {
        // After a lost race the next plan either builds on the winner or reports the conflict.
        if (++failureCount == MAX_CONSECUTIVE_FAILURES) {
          throw e;
        }
        printProgress("Retrying: " + e.getMessage());
        Thread.sleep(POLL_INTERVAL);
      }
      if (!done && Instant.now().isAfter(deadline)) {
        throw new IOException(
            "--timeout has expired; run the same command to continue. Last step: "
                + lastDescription);
      }
    }
  }

  /**
   * Returns the nodes that a change adds.
   *
   * @param addedNames the nodes that an earlier run of the change has added, if any
   */
  List<NodeSpec> createNodes(
      Topology topology,
      String namePrefix,
      NodeRole role,
      int count,
      List<String> addedNames,
      List<String> hosts)
      throws IOException {
    if (!hosts.isEmpty() && hosts.size() != count) {
      throw new IllegalArgumentException(
          "--host is given %d times, expected %d".formatted(hosts.size(), count));
    } else if (hosts.isEmpty() && !addedNames.isEmpty()) {
      return addedNames.stream().map(topology::getNode).toList();
    }
    int firstNumber = NodeNumbers.findNextNumber(topology, namePrefix);
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String name =
          addedNames.isEmpty() ? namePrefix + "-" + (firstNumber + index) : addedNames.get(index);
      int generation =
          addedNames.isEmpty() ? topology.getNextGeneration() : topology.getNode(name).generation();
      nodes.add(
          provisioner
              .createNode(name, role, hosts.isEmpty() ? null : hosts.get(index))
              .withGeneration(generation));
    }
    return nodes;
  }

  Provisioner getProvisioner() {
    return provisioner;
  }

  private boolean executeStep(
      TopologyChange change, Function<Topology, List<NodeSpec>> newNodes, Precondition precondition)
      throws IOException, InterruptedException {
    ClusterObservation observation = client.observeCluster();
    Topology lastPublished = directory.readTopology();
    if (observation.topology().version() < lastPublished.version()) {
      // The node that published it may have lost its disk before another node fetched it.
      client.publishTopology(lastPublished, skipVote, /* discardUnbilled= */ true);
      throw new IOException(
          "The central node had topology version=%d, which is older than %s"
              .formatted(observation.topology().version(), directory.getTopologyFile()));
    }
    Step step = change.planStep(observation);
    if (change instanceof RetireGroup) {
      step = AuditWait.deferUntilAudited(client, observation.topology(), step);
    } else if (change instanceof RecoverGroup(String groupName)) {
      step = AuditWait.amendRecoveryStep(client, observation, groupName, step);
    } else if (change instanceof UpdateSettings) {
      step = LatenessFence.amendStep(observation, step);
    } else if (change instanceof AddGroup) {
      step = LatenessFence.amendAddition(observation, step);
    } else if (change instanceof GrowShards) {
      step = tableWait.amendStep(observation.topology(), step);
    }
    provisionNodes(observation, newNodes.apply(observation.topology()));
    switch (step) {
      case Step.Publish(Topology successor, String description) -> {
        TopologyRules.checkZonesKept(observation.topology(), successor);
        precondition.checkSuccessor(observation.topology(), successor);
        provisioner.prepareTopology(observation.topology(), successor);
        client.publishTopology(directory.signTopology(successor), skipVote, discardUnbilled);
        printProgress("%s (version %d)".formatted(description, successor.version()));
      }
      case Step.Wait(String description) -> {
        printProgress(description);
        Thread.sleep(POLL_INTERVAL);
      }
      case Step.Done(String description) -> {
        if (skipVote) {
          renewLeaseAfterSkippedVote(observation.topology());
        }
        printProgress(description);
      }
    }
    return step instanceof Step.Done;
  }

  /** The log had no quorum to store the release of a deletion's fence before the publication. */
  private void renewLeaseAfterSkippedVote(Topology topology) throws InterruptedException {
    try {
      client.renewLease(topology);
    } catch (IOException e) {
      printProgress(
          "A purge or expiry is unfinished, so sites reject its events until 'adrollup retention' runs again: "
              + e.getMessage());
    }
  }

  private void provisionNodes(ClusterObservation observation, List<NodeSpec> newNodes)
      throws IOException {
    Topology topology = observation.topology();
    if (topology.version() == provisionedVersion) {
      return;
    }
    for (NodeSpec node : topology.nodes()) {
      Path configFile = directory.getNodeConfigFile(node.name());
      if (!Files.exists(configFile)
          || NodeConfig.read(configFile).generation() < node.generation()) {
        provisioner.configureNode(topology, node);
      }
    }
    directory.writeTopology(directory.readTopology());
    List<NodeSpec> stoppedNodes =
        newNodes.stream()
            .filter(
                node ->
                    node.equals(topology.findNode(node.name()))
                        && !observation.isReachable(node.name())
                        && !startedNodes.contains(node))
            .toList();
    provisioner.startNodes(stoppedNodes);
    startedNodes.addAll(stoppedNodes);
    provisionedVersion = topology.version();
  }

  private void printProgress(String description) {
    if (!description.equals(lastDescription)) {
      lastDescription = description;
      System.out.println(description);
    }
  }
}
