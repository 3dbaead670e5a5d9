package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.cli.local.LocalConfiguration;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configures and starts new nodes as processes of a local cluster. */
record LocalProvisioner(LocalCluster cluster, LocalConfiguration configuration)
    implements Provisioner {
  @Override
  public NodeSpec createNode(String name, NodeRole role, @Nullable String host) throws IOException {
    if (host != null) {
      throw new IllegalArgumentException(
          "--host=%s does not apply to a local cluster".formatted(host));
    }
    return configuration.createNodeSpec(name, role, cluster.readClusterFile().caFile() != null);
  }

  /** Routes the existing nodes' links to new nodes, and between new zones, through the proxy. */
  @Override
  public void prepareTopology(Topology current, Topology successor) throws IOException {
    LocalConfiguration.checkLinkNames(successor);
    if (successor.nodes().stream()
        .anyMatch(
            node ->
                current.findNode(node.name()) == null
                    || !current.getNode(node.name()).zone().equals(node.zone()))) {
      for (NodeSpec node : current.nodes()) {
        configuration.writeNodeConfig(successor, node);
      }
    }
  }

  @Override
  public void configureNode(Topology topology, NodeSpec node) throws IOException {
    // A paused predecessor still holds the ports. Its data is moved aside, never deleted.
    cluster
        .getProcess(node.name())
        .findRunning()
        .ifPresent(
            process -> {
              process.destroyForcibly();
              process.onExit().join();
            });
    Path configFile = cluster.getDirectory().getNodeConfigFile(node.name());
    NodeConfig previous = Files.exists(configFile) ? NodeConfig.read(configFile) : null;
    if (previous != null && Files.exists(Path.of(previous.dataDir()))) {
      Files.move(
          Path.of(previous.dataDir()),
          Path.of(previous.dataDir() + ".generation-" + previous.generation()));
    }
    new ClusterInitializer(cluster.getDirectory()).writeNodeCredentials(node);
    configuration.writeNodeConfig(topology, node);
  }

  @Override
  public void startNodes(List<NodeSpec> nodes) throws IOException {
    cluster.startNodes(nodes.stream().map(NodeSpec::name).toList());
  }
}
