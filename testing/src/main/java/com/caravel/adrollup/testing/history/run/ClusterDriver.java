package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Controls the processes, links and directories of a local cluster. Thread-safe. */
final class ClusterDriver {
  private final LocalCluster cluster;

  ClusterDriver(Path dataDirectory) throws IOException {
    cluster = new LocalCluster(dataDirectory);
  }

  ClusterFile readClusterFile() throws IOException {
    return cluster.readClusterFile();
  }

  static List<String> getNames(List<ClusterFile.Node> nodes) {
    return nodes.stream().map(ClusterFile.Node::name).toList();
  }

  List<ClusterFile.Node> listCentralNodes() throws IOException {
    return readClusterFile().getNodes(NodeRole.CENTRAL);
  }

  /** Waits until each of nodes is ready or has left the cluster. */
  void waitUntilReady(List<ClusterFile.Node> nodes, RecordingClient client)
      throws IOException, InterruptedException {
    for (ClusterFile.Node node : nodes) {
      Polling.waitUntil(
          node.name() + " is ready",
          () -> client.fetchPath(node, "/readyz").isSuccessful() || !containsNode(node));
    }
  }

  /** Runs the adrollup command with arguments on this cluster, and returns its output. */
  String runCommand(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(arguments);
    command.addAll(List.of("--data-dir", cluster.getDirectory().root().toString()));
    return runProgram(command.toArray(String[]::new));
  }

  /** Returns whether node is still in the cluster; a shard split removes nodes. */
  boolean containsNode(ClusterFile.Node node) throws IOException {
    return cluster.getDirectory().readTopology().nodes().stream()
        .anyMatch(member -> member.name().equals(node.name()));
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

  /** Returns the output of command, or throws it if the exit code is not 0. */
  static String runProgram(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with %d: %s".formatted(command[0], process.exitValue(), output));
    }
    return output;
  }

  private Optional<ProcessHandle> findProcess(ClusterFile.Node node) throws IOException {
    return cluster.getProcess(node.name()).findRunning();
  }
}
