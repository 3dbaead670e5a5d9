package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;

/** The cluster against which a history is recorded. Thread-safe. */
abstract sealed class TargetCluster permits ClusterDriver, DeployedCluster {
  final ClusterDirectory directory;

  TargetCluster(Path dataDirectory) {
    directory = new ClusterDirectory(dataDirectory.toAbsolutePath());
  }

  abstract ClusterFile readClusterFile() throws IOException;

  abstract void startCluster(RunOptions options) throws IOException, InterruptedException;

  abstract void stopCluster() throws IOException, InterruptedException;

  /** Returns once the nodes of running are the only central nodes that run. */
  abstract void beginIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException;

  /** Ends the period that {@link #beginIsolation} began. Returns whether it lasted until now. */
  abstract boolean endIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException;

  final List<String> listSites() throws IOException {
    return readClusterFile().getNodes(NodeRole.SITE).stream()
        .map(node -> Objects.requireNonNull(node.site()))
        .distinct()
        .toList();
  }

  final List<ClusterFile.Node> listCentralNodesExcept(List<ClusterFile.Node> excluded)
      throws IOException {
    return listCentralNodes().stream().filter(node -> !excluded.contains(node)).toList();
  }

  static List<String> getNames(List<ClusterFile.Node> nodes) {
    return nodes.stream().map(ClusterFile.Node::name).toList();
  }

  List<ClusterFile.Node> listCentralNodes() throws IOException {
    return readClusterFile().getNodes(NodeRole.CENTRAL);
  }

  final boolean hasZones() throws IOException {
    return listCentralNodes().stream().allMatch(node -> node.zone() != null);
  }

  /** Returns the central node of zone at index, modulo their number. */
  final ClusterFile.Node getZoneNode(String zone, long index) throws IOException {
    List<ClusterFile.Node> nodes =
        listCentralNodes().stream().filter(node -> zone.equals(node.zone())).toList();
    return nodes.get((int) (index % nodes.size()));
  }

  final boolean hasSqlPorts() throws IOException {
    return listCentralNodes().stream().allMatch(node -> node.sqlUrl() != null);
  }

  final ClusterFile.Node drawCentralNode(Random random) throws IOException {
    List<ClusterFile.Node> nodes = listCentralNodes();
    return nodes.get(random.nextInt(nodes.size()));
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
    return runAdrollup(
        Stream.concat(arguments.stream(), Stream.of("--data-dir", directory.root().toString()))
            .toList());
  }

  static String runAdrollup(List<String> arguments) throws IOException, InterruptedException {
    List<String> command =
        JvmCommands.createCommand(
            List.of("-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"), Main.class);
    command.addAll(arguments);
    return runProgram(command.toArray(String[]::new));
  }

  /** Returns whether node is still in the cluster; a shard split removes nodes. */
  boolean containsNode(ClusterFile.Node node) throws IOException {
    return directory.readTopology().nodes().stream()
        .anyMatch(member -> member.name().equals(node.name()));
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
}
