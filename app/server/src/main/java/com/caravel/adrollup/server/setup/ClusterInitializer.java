package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.control.change.LatenessFence;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.ManagedSettings;
import com.caravel.adrollup.model.settings.SettingChanges;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.model.topology.TopologyFields;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes a cluster's keys, signed topology and node configurations. A node binds the addresses that
 * the topology gives it, and serves clients over TLS if its URL starts with {@code https}.
 */
public final class ClusterInitializer {
  private static final NodeConfig.TlsFiles TLS_FILES =
      new NodeConfig.TlsFiles("node.crt", "node.key");

  private final ClusterDirectory directory;
  private final @Nullable Path certificateDirectory;
  private final CertificateAuthority authority;

  /** Creates an initializer that issues certificates from the cluster's own authority. */
  public ClusterInitializer(ClusterDirectory directory) {
    this(directory, null);
  }

  /**
   * Creates an initializer.
   *
   * @param certificateDirectory the operator's own ca.crt, NODE.crt and NODE.key, or null to issue
   *     them
   */
  public ClusterInitializer(ClusterDirectory directory, @Nullable Path certificateDirectory) {
    this.directory = directory;
    this.certificateDirectory = certificateDirectory;
    authority = new CertificateAuthority(directory.getCaFile(), directory.getCaKeyFile());
  }

  /**
   * Initializes the directory, and returns the signed topology. An interrupted call may be
   * repeated.
   */
  public Topology initializeCluster(Topology layout, Function<NodeSpec, NodeOptions> optionsByNode)
      throws IOException {
    // Every layout has the level at which the cluster starts.
    Set<String> keys = new TreeSet<>(layout.settings().asMap().keySet());
    keys.remove(FeatureLevel.SETTING.key());
    ManagedSettings.checkAbsent(keys);
    FeatureLevel.checkSupported(layout.settings());
    return writeCluster(layout, layout.nodes(), optionsByNode);
  }

  /** Like {@link #initializeCluster}, for a layout from {@link DrillLayout}. */
  public Topology initializeDrill(Topology layout, Function<NodeSpec, NodeOptions> optionsByNode)
      throws IOException {
    return writeCluster(layout, layout.getCentralNodes(), optionsByNode);
  }

  private Topology writeCluster(
      Topology layout, List<NodeSpec> nodes, Function<NodeSpec, NodeOptions> optionsByNode)
      throws IOException {
    if (directory.isInitialized()) {
      throw ConfigFiles.createError(
          "--data-dir", directory.root(), "it already holds a cluster, whose keys would be lost");
    }
    layout.settings().validate(Features.getAllSettings());
    TopologyFields.checkFeatureLevel(layout);
    writeAuthority(layout.clusterId());
    ClusterDirectory.createKey(directory.getTopologyKeyFile());
    JWKSet tokenKeys =
        new JWKSet(ClusterDirectory.createKey(directory.getTokenKeyFile()).toPublicJWK());
    for (NodeSpec node : nodes) {
      writeNodeCredentials(node);
      writeNodeConfig(node, optionsByNode.apply(node));
    }
    Settings settings = layout.settings().with(AuthSettings.TOKEN_KEYS.key(), tokenKeys.toString());
    Topology topology =
        directory.signTopology(
            new TopologyBuilder(layout).setVersion(layout.version()).setSettings(settings).build());
    directory.writeTopology(topology);
    return topology;
  }

  /** Writes the next topology version with changed settings, which nodes read when they start. */
  public Topology updateSettings(Map<String, String> changes) throws IOException {
    ManagedSettings.checkAbsent(changes.keySet());
    Topology current = directory.readTopology();
    if (current.settings().withAll(changes).equals(current.settings())) {
      return current;
    }
    // The current settings can have keys of an earlier release.
    new Settings(changes).validate(Features.getAllSettings());
    long changeTimeMs = System.currentTimeMillis();
    if (LatenessFence.isRaise(current.settings(), changes)) {
      long boundMs = readMaxWatermarkBoundMs(current);
      long closedBeforeMs =
          boundMs
              - LatenessState.read(current.settings()).getAcceptedLatenessMs(boundMs)
              - 2 * CommonSettings.CLOCK_TOLERANCE.toMillis();
      // The nodes lower a bound that closes the current time, as one from fast clocks.
      if (closedBeforeMs <= changeTimeMs) {
        changeTimeMs = Math.max(changeTimeMs, boundMs);
      }
    }
    Settings settings = SettingChanges.applyChanges(current.settings(), changes, changeTimeMs);
    Topology next = directory.signTopology(current.withSettings(settings));
    directory.writeTopology(next);
    return next;
  }

  /** Returns the highest watermark bound that a site node has stored on this machine, or 0. */
  private long readMaxWatermarkBoundMs(Topology topology) throws IOException {
    long boundMs = 0;
    for (SiteGroup group : topology.groups()) {
      for (String nodeName : group.nodes()) {
        Path configFile = directory.getNodeConfigFile(nodeName);
        // An interrupted addition of a group leaves nodes without a configuration.
        if (Files.exists(configFile)) {
          LocalDisk disk = new LocalDisk(Path.of(NodeConfig.read(configFile).dataDir()));
          boundMs = Math.max(boundMs, SiteLog.readWatermarkBoundMs(disk));
        }
      }
    }
    return boundMs;
  }

  /** Writes a new or renewed certificate and key into the directory of node. */
  public void writeNodeCredentials(NodeSpec node) throws IOException {
    Path certificateFile =
        directory.getNodeConfigFile(node.name()).resolveSibling(TLS_FILES.certificateFile());
    Path keyFile = certificateFile.resolveSibling(TLS_FILES.keyFile());
    if (certificateDirectory != null) {
      copyFile(certificateDirectory.resolve(node.name() + ".crt"), certificateFile);
      copyFile(certificateDirectory.resolve(node.name() + ".key"), keyFile);
    } else {
      try {
        authority.issueCertificate(node, certificateFile, keyFile);
      } catch (GeneralSecurityException e) {
        throw new IOException("Cannot issue a certificate for node=" + node.name(), e);
      }
    }
    directory.recordCertificate(node.name(), certificateFile);
  }

  /**
   * Writes the configuration of a node whose credentials exist. {@link
   * ClusterDirectory#writeTopology} then completes its directory.
   */
  public void writeNodeConfig(NodeSpec node, NodeOptions options) throws IOException {
    URI url = URI.create(node.url());
    NodeConfig config =
        new NodeConfig(
            node.name(),
            node.generation(),
            options.dataDir().toAbsolutePath().toString(),
            url.getAuthority(),
            node.rpcAddress(),
            node.role() == NodeRole.CENTRAL && options.sqlPort() != null
                ? url.getHost() + ":" + options.sqlPort()
                : null,
            "topology.json",
            "topology-key.jwk",
            "ca.crt",
            TLS_FILES,
            url.getScheme().equals("https") ? TLS_FILES : null,
            options.auditLogFile().toAbsolutePath().toString(),
            options.peerAddresses());
    Path configFile = directory.getNodeConfigFile(node.name());
    copyFile(directory.getCaFile(), configFile.resolveSibling(config.caFile()));
    ConfigFiles.writeText(
        configFile.resolveSibling(config.topologyKeyFile()),
        ClusterDirectory.readKey(directory.getTopologyKeyFile()).toPublicJWK().toJSONString());
    ConfigFiles.writeJson(configFile, config);
    if (certificateDirectory != null) {
      var _ = TlsContexts.createNodeContext(NodeConfig.read(configFile));
    }
  }

  private void writeAuthority(String clusterId) throws IOException {
    if (certificateDirectory != null) {
      copyFile(certificateDirectory.resolve("ca.crt"), directory.getCaFile());
      return;
    }
    try {
      authority.createRoot(clusterId);
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot create the certificate authority", e);
    }
  }

  private static void copyFile(Path source, Path target) throws IOException {
    ConfigFiles.writeText(
        target,
        ConfigFiles.parseValue(
            "certificate or key", source.toString(), _ -> Files.readString(source)));
  }
}
