package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Controls the processes, links and directories of a local cluster. Thread-safe. */
final class ClusterDriver extends TargetCluster {
  private final LocalCluster cluster;

  ClusterDriver(Path dataDirectory) throws IOException {
    super(dataDirectory);
    cluster = new LocalCluster(dataDirectory);
  }

  @Override
  ClusterFile readClusterFile() throws IOException {
    return cluster.readClusterFile();
  }

  @Override
  void startCluster(RunOptions options) throws IOException, InterruptedException {
    String maxLag = "max_lag=" + options.maxLag.toMillis() + "ms";
    List<String> arguments = new ArrayList<>(List.of("local", "up", "--detach", "--set", maxLag));
    // A check has too few events to reach the default cost.
    arguments.addAll(List.of("--set", "striped_query_cost=0ms"));
    arguments.addAll(options.clusterArguments);
    runCommand(arguments);
    for (String site : listSites()) {
      // A cut outlasts an interrupted run.
      setLinkCut(site, false);
    }
  }

  @Override
  void stopCluster() throws IOException, InterruptedException {
    runCommand(List.of("local", "down"));
  }

  @Override
  void beginIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    sendSignal("STOP", listCentralNodesExcept(running));
  }

  @Override
  void endIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    sendSignal("CONT", listCentralNodesExcept(running));
  }

  void startNodes(List<ClusterFile.Node> nodes) throws IOException {
    for (ClusterFile.Node node : nodes) {
      if (containsNode(node)) {
        cluster.startNodes(List.of(node.name()));
      }
    }
  }

  /** Sends SIGKILL, and returns once the processes have ended. */
  void killNodes(List<ClusterFile.Node> nodes) throws IOException, InterruptedException {
    sendSignal("KILL", nodes);
    for (ClusterFile.Node node : nodes) {
      Polling.waitUntil(node.name() + " ends", () -> findProcess(node).isEmpty());
    }
  }

  /** Signals each of nodes that is in the cluster. Fails if one has ended by itself. */
  void sendSignal(String signal, List<ClusterFile.Node> nodes)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      Optional<ProcessHandle> process = findProcess(node);
      if (process.isPresent()) {
        runProgram("sh", "-c", "kill -s " + signal + " " + process.get().pid());
      } else if (containsNode(node)) {
        throw new IOException(node.name() + " has ended by itself; see its log");
      }
    }
  }

  void setLinkCut(String site, boolean cut) throws IOException {
    cluster.getLinks().updateConditions(site, conditions -> conditions.withCut(cut));
  }

  private Optional<ProcessHandle> findProcess(ClusterFile.Node node) throws IOException {
    return cluster.getProcess(node.name()).findRunning();
  }
}
