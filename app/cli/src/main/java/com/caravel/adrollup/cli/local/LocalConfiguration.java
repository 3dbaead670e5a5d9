package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.cli.local.link.LinkControl;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.transport.netty.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the configuration of a local cluster's nodes and links, and its {@link ClusterFile}. */
public final class LocalConfiguration {
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(3650);

  private final ClusterDirectory directory;
  private final ClusterInitializer initializer;
  private final LinkControl links;
  private final PortAllocator portAllocator;

  LocalConfiguration(ClusterDirectory directory, LinkControl links) throws IOException {
    this.directory = directory;
    this.links = links;
    initializer = new ClusterInitializer(directory);
    List<Integer> assignedPorts = new ArrayList<>(links.getPorts());
    if (directory.isInitialized()) {
      Topology topology = directory.readTopology();
      for (NodeSpec node :
          Stream.concat(topology.nodes().stream(), topology.getRetiredNodes().stream()).toList()) {
        assignedPorts.addAll(
            List.of(
                URI.create(node.url()).getPort(), Addresses.parse(node.rpcAddress()).getPort()));
        findSqlPort(node).ifPresent(assignedPorts::add);
      }
    }
    // Another cluster could otherwise take the ports of a stopped node.
    assignedPorts.forEach(PortAllocator::reservePort);
    portAllocator = new PortAllocator(assignedPorts);
  }

  /** Creates the cluster's keys, topology and node configurations. */
  public void initializeCluster(
      List<String> sites, int shardCount, Map<String, String> settings, boolean tls)
      throws IOException {
    initializeCluster(sites, List.of(), shardCount, settings, tls);
  }

  /** Creates a cluster whose shards have one replica in each of zones, unless that is empty. */
  public void initializeCluster(
      List<String> sites,
      List<String> zones,
      int shardCount,
      Map<String, String> settings,
      boolean tls)
      throws IOException {
    String clusterId = "local-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    Topology layout =
        Topology.create(
            clusterId,
            sites,
            shardCount,
            // Trials and tests rarely have a catalog.
            Settings.DEFAULTS
                .with(BillingSettings.BILL_WITHOUT_CATALOG.key(), "true")
                .withAll(settings),
            (name, role) -> createNodeSpec(name, role, tls));
    TopologyBuilder builder = new TopologyBuilder(layout).setVersion(layout.version());
    for (Shard shard : layout.shards()) {
      for (int index = 0; index < zones.size(); index++) {
        builder.putNode(layout.getNode(shard.replicas().get(index)).withZone(zones.get(index)));
      }
    }
    checkLinkNames(builder.build());
    Topology topology =
        initializer.initializeCluster(builder.build(), node -> createNodeOptions(node, Map.of()));
    for (NodeSpec node : topology.nodes()) {
      writeNodeConfig(topology, node);
    }
  }

  /** Throws if {@code local link} could not tell a zone of topology from a site. */
  public static void checkLinkNames(Topology topology) {
    for (SiteGroup group : topology.groups()) {
      if (topology.getZones().contains(group.site())) {
        throw new IllegalArgumentException(
            "A local cluster cannot have both a site and a zone named '%s'"
                .formatted(group.site()));
      }
    }
  }

  public void updateSettings(Map<String, String> settings) throws IOException {
    initializer.updateSettings(settings);
  }

  /** Returns a node of generation 1 on free loopback ports. */
  public NodeSpec createNodeSpec(String name, NodeRole role, boolean tls) {
    String url = "%s://%s:%d".formatted(tls ? "https" : "http", HOST, portAllocator.allocatePort());
    return new NodeSpec(name, role, 1, HOST + ':' + portAllocator.allocatePort(), url);
  }

  /** Writes the configuration of node, with which it reaches the far side through the proxy. */
  public void writeNodeConfig(Topology topology, NodeSpec node) throws IOException {
    initializer.writeNodeConfig(
        node,
        createNodeOptions(
            node, links.assignPeerAddresses(topology, node, portAllocator::allocatePort)));
  }

  /** Rewrites cluster.json from the topology and the pid files. Existing tokens are kept. */
  public void writeClusterFile() throws IOException {
    Topology topology = directory.readTopology();
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (SiteGroup group : topology.groups()) {
      for (String name : group.nodes()) {
        nodes.add(describeNode(topology.getNode(name), group.site(), null));
      }
    }
    for (Shard shard : topology.shards()) {
      for (String name : shard.replicas()) {
        nodes.add(describeNode(topology.getNode(name), null, shard.id()));
      }
    }
    Path file = directory.root().resolve(ClusterFile.FILE_NAME);
    ClusterFile.Tokens tokens =
        Files.exists(file)
            ? ClusterFile.read(directory.root()).tokens()
            : new ClusterFile.Tokens(
                createToken(Scope.ADMIN), createToken(Scope.INGEST), createToken(Scope.BACKFILL));
    boolean tls = nodes.getFirst().url().startsWith("https");
    ConfigFiles.writeJson(
        file, new ClusterFile(nodes, tokens, tls ? directory.getCaFile().toString() : null));
  }

  private ClusterFile.Node describeNode(
      NodeSpec node, @Nullable String site, @Nullable Integer shard) throws IOException {
    Long pid = new ManagedProcess(directory.root(), node.name()).readPid().orElse(null);
    return new ClusterFile.Node(
        node.name(),
        node.role(),
        site,
        shard,
        node.zone().isEmpty() ? null : node.zone(),
        node.url(),
        createSqlUrl(node),
        pid,
        getNodeDataDirectory(node).toString());
  }

  private @Nullable String createSqlUrl(NodeSpec node) {
    String options =
        node.url().startsWith("https")
            ? "?sslmode=verify-full&sslrootcert="
                + URLEncoder.encode(directory.getCaFile().toString(), StandardCharsets.UTF_8)
                    .replace("+", "%20")
            : "";
    return findSqlPort(node)
        .map(port -> "postgresql://adrollup@%s:%d/adrollup%s".formatted(HOST, port, options))
        .orElse(null);
  }

  /** A node keeps its port, and one that an earlier release has configured has none. */
  private Optional<Integer> findSqlPort(NodeSpec node) {
    Path configFile = directory.getNodeConfigFile(node.name());
    return Optional.ofNullable(
            Files.exists(configFile) ? NodeConfig.read(configFile).sqlBind() : null)
        .map(address -> Addresses.parse(address).getPort());
  }

  private String createToken(Scope scope) {
    return directory
        .createTokenIssuer()
        .createToken("local-" + scope, List.of(scope), List.of(), TOKEN_LIFETIME);
  }

  private NodeOptions createNodeOptions(NodeSpec node, Map<String, String> peerAddresses) {
    return new NodeOptions(
        getNodeDataDirectory(node),
        directory.root().resolve("logs", node.name() + ".audit.log"),
        peerAddresses,
        node.role() == NodeRole.CENTRAL
            ? findSqlPort(node).orElseGet(portAllocator::allocatePort)
            : null);
  }

  private Path getNodeDataDirectory(NodeSpec node) {
    return directory.root().resolve("data", node.name());
  }
}
