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
import com.caravel.adrollup.transport.netty.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
            Map.of(),
            selectSqlPort(topology, node)));
  }

  /**
   * Returns the first port, from the lowest of the other nodes, that node's host has free; or null.
   */
  private @Nullable Integer selectSqlPort(Topology topology, NodeSpec node) {
    List<InetSocketAddress> addresses =
        topology.getCentralNodes().stream()
            .map(other -> directory.getNodeConfigFile(other.name()))
            .filter(Files::exists)
            .map(file -> NodeConfig.read(file).sqlBind())
            .filter(Objects::nonNull)
            .map(Addresses::parse)
            .toList();
    String host = Addresses.parse(node.rpcAddress()).getHostString();
    return addresses.stream()
        .map(InetSocketAddress::getPort)
        .min(Comparator.naturalOrder())
        .flatMap(
            first ->
                Stream.iterate(first, port -> port + 1)
                    .filter(
                        port ->
                            addresses.stream()
                                .noneMatch(
                                    used ->
                                        used.getPort() == port
                                            && used.getHostString().equals(host)))
                    .findFirst())
        .orElse(null);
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
