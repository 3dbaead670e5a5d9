package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.HostList;
import com.caravel.adrollup.server.setup.NodeOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes node configurations, which the operator copies to the machines. */
record HostProvisioner(ClusterDirectory directory, @Nullable Path certificateDirectory)
    implements Provisioner {
  @Override
  public NodeSpec createNode(String name, NodeRole role, @Nullable String host) {
    if (host == null) {
      throw new IllegalArgumentException("The new node %s needs a --host".formatted(name));
    }
    return HostList.parseNode(name, role, host);
  }

  /** Gives node the same parent directories for data and logs as a configured node has. */
  @Override
  public void configureNode(Topology topology, NodeSpec node) throws IOException {
    NodeConfig template =
        NodeConfig.read(
            topology.nodes().stream()
                .map(other -> directory.getNodeConfigFile(other.name()))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(
                    () ->
                        ConfigFiles.createError(
                            "--data-dir", directory.root(), "it has no config/NODE/node.json")));
    ClusterInitializer initializer = new ClusterInitializer(directory, certificateDirectory);
    initializer.writeNodeCredentials(node);
    initializer.writeNodeConfig(
        node,
        new NodeOptions(
            Path.of(template.dataDir()).resolveSibling(node.name()),
            Path.of(template.auditLogFile()).resolveSibling(node.name() + "-audit.log"),
            Map.of()));
  }

  @Override
  public void startNodes(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      System.out.printf(
          "Copy %s to %s, and run there with an empty data_dir: adrollup node --config DIRECTORY/node.json%n",
          directory.getNodeConfigFile(node.name()).getParent(), URI.create(node.url()).getHost());
    }
  }
}
