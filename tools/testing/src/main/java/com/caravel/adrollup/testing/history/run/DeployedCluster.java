package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A running cluster on other machines. The run is only its client: the operator injects the faults,
 * and pauses the replicas that the run names. Nodes may be replaced, and shards split.
 */
final class DeployedCluster extends TargetCluster {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(7);

  private static final Duration TOPOLOGY_MAX_AGE = Duration.ofMillis(500);

  private final HistoryFile history;
  private final ClusterFile.Tokens tokens;
  private @Nullable ClusterFile clusterFile;
  private long readTimeNanos;

  DeployedCluster(Path dataDirectory, HistoryFile history) {
    super(dataDirectory);
    this.history = history;
    tokens =
        new ClusterFile.Tokens(
            createToken(Scope.ADMIN), createToken(Scope.INGEST), createToken(Scope.BACKFILL));
  }

  /** Lists the site nodes, and the central nodes of the shards that answer queries. */
  @Override
  synchronized ClusterFile readClusterFile() {
    if (clusterFile == null || System.nanoTime() - readTimeNanos > TOPOLOGY_MAX_AGE.toNanos()) {
      Topology topology = directory.readTopology();
      List<ClusterFile.Node> nodes =
          topology.nodes().stream()
              .filter(
                  node ->
                      node.role() == NodeRole.SITE
                          || topology.getShardOfNode(node.name()).state() == ShardState.ACTIVE)
              .map(node -> describeNode(topology, node))
              .toList();
      clusterFile = new ClusterFile(nodes, tokens, directory.getCaFile().toString());
      readTimeNanos = System.nanoTime();
    }
    return clusterFile;
  }

  @Override
  void startCluster(RunOptions options) {}

  @Override
  void stopCluster() {}

  @Override
  void beginIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    history.appendAction(
        "waiting for the operator",
        "let %s run, and pause the other central nodes".formatted(getNames(running)));
    Polling.waitUntil(
        "only %s run".formatted(getNames(running)), () -> isIsolated(running, client));
  }

  @Override
  boolean endIsolation(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    return isIsolated(running, client);
  }

  private boolean isIsolated(List<ClusterFile.Node> running, RecordingClient client)
      throws IOException, InterruptedException {
    Set<ClusterFile.Node> responding = ConcurrentHashMap.newKeySet();
    try (TaskGroup probes = new TaskGroup(Integer.MAX_VALUE)) {
      for (ClusterFile.Node node : listCentralNodes()) {
        probes.startTask(
            () -> {
              if (client.isResponding(node)) {
                responding.add(node);
              }
            });
      }
    }
    return responding.equals(Set.copyOf(running));
  }

  private ClusterFile.Node describeNode(Topology topology, NodeSpec node) {
    boolean central = node.role() == NodeRole.CENTRAL;
    return new ClusterFile.Node(
        node.name(),
        node.role(),
        central ? null : topology.getGroupOfNode(node.name()).site(),
        central ? topology.getShardOfNode(node.name()).id() : null,
        node.zone().isEmpty() ? null : node.zone(),
        node.url(),
        findSqlUrl(node),
        null,
        "");
  }

  private @Nullable String findSqlUrl(NodeSpec node) {
    String sqlBind = NodeConfig.read(directory.getNodeConfigFile(node.name())).sqlBind();
    return sqlBind == null
        ? null
        : "postgresql://"
            + URI.create(node.url()).getHost()
            + sqlBind.substring(sqlBind.lastIndexOf(':'));
  }

  private String createToken(Scope scope) {
    return directory
        .createTokenIssuer()
        .createToken("history-check", List.of(scope), List.of(), TOKEN_LIFETIME);
  }
}
