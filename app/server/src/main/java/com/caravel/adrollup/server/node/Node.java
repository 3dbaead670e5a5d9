package com.caravel.adrollup.server.node;

import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.UpgradeBackups;
import com.caravel.adrollup.model.NativeLibraries;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.server.auth.TopologySignatures;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.server.http.HttpLimits;
import com.caravel.adrollup.server.http.HttpServer;
import com.caravel.adrollup.server.logging.AuditLog;
import com.caravel.adrollup.server.logging.RequestObserver;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.TopologyStore;
import com.caravel.adrollup.transport.netty.NettyNetwork;
import com.caravel.adrollup.transport.netty.NetworkLimits;
import com.caravel.adrollup.transport.netty.NodeTls;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.nimbusds.jose.jwk.ECKey;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running site or central node: its environment, features and listening sockets. */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  private final NodeContext context;

  private Node(NodeContext context) {
    this.context = context;
  }

  /**
   * Starts a node, and returns once it listens. It becomes ready later, when it has caught up.
   *
   * @param haltAction ends the process after a failure from which the node must not continue
   */
  public static Node start(
      NodeConfig config, List<Feature> features, Consumer<Throwable> haltAction)
      throws IOException, InterruptedException {
    NativeLibraries.loadZstd();
    Resources resources = new Resources();
    try {
      InetSocketAddress httpAddress = config.resolveHttpAddress();
      InetSocketAddress rpcAddress = config.resolveRpcAddress();
      SslContext httpTls = TlsContexts.createHttpContext(config.httpTls());
      NodeContext context =
          createContext(
              config,
              resources,
              cause -> {
                // The event loop outlives the store, so a timer can still find that closed.
                if (resources.isClosing()
                    && Futures.unwrap(cause) instanceof IllegalStateException) {
                  LOGGER.info(
                      "A task ran during the shutdown of node={}: {}",
                      config.name(),
                      cause.toString());
                } else {
                  haltAction.accept(cause);
                }
              });
      installFeatures(context, features);
      NettyNetwork network = context.getComponent(NettyNetwork.class);
      if (context.getRole() == NodeRole.SITE) {
        network.listenOnLongLinks(rpcAddress);
      } else {
        network.listen(rpcAddress);
      }
      TokenVerifier tokenVerifier =
          new TokenVerifier(context.getEnvironment()::topology, Clock.SYSTEM);
      AuditLog auditLog =
          ConfigFiles.parseValue(
              "audit_log_file",
              config.auditLogFile(),
              file -> new AuditLog(Path.of(file), config.name(), context.getEnvironment().disk()));
      RequestObserver observer = new RequestObserver(context.getMetrics(), auditLog);
      HttpLimits limits = HttpLimits.fromSettings(context.getEnvironment().settings());
      resources
          .add(new HttpServer(context.getRouter(), tokenVerifier, limits, observer))
          .useSettings(context.getEnvironment()::settings)
          .start(httpAddress, httpTls);
      context.startListeners(tokenVerifier, observer);
      LOGGER.info(
          "Started node={} with http_bind={}, rpc_bind={} and topology version={}",
          config.name(),
          config.httpBind(),
          config.rpcBind(),
          context.getEnvironment().topology().version());
      return new Node(context);
    } catch (IOException | InterruptedException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public NodeContext getContext() {
    return context;
  }

  /** Reads peer_addresses again with each new topology version, which may have added nodes. */
  public void enablePeerAddressReload(Path configFile) {
    context
        .getEnvironment()
        .topologyStore()
        .addListener(
            _ -> {
              try {
                context
                    .getComponent(TopologyPeerDirectory.class)
                    .addressOverrides()
                    .putAll(NodeConfig.read(configFile).peerAddresses());
              } catch (ServiceException e) {
                LOGGER.warn("Keeping the previous peer_addresses: {}", e.getDetail());
              }
            });
  }

  /** Finishes running requests, then stops the components and releases the data directory. */
  @Override
  public void close() {
    context.closeResources();
    LOGGER.info("Stopped node={}", context.getConfig().name());
  }

  private static NodeContext createContext(
      NodeConfig config, Resources resources, Consumer<Throwable> haltAction) throws IOException {
    NodeTls nodeTls = TlsContexts.createNodeContext(config);
    ECKey topologyKey =
        ConfigFiles.parseValue(
            "topology_key_file",
            config.topologyKeyFile(),
            file -> ECKey.parse(Files.readString(Path.of(file))));
    Consumer<Topology> topologyVerifier =
        topology -> TopologySignatures.verifyTopology(topology, topologyKey);
    Topology configuredTopology =
        ConfigFiles.readJson("topology_file", config.topologyFile(), Topology.class);
    try {
      topologyVerifier.accept(configuredTopology);
    } catch (ServiceException e) {
      throw ConfigFiles.createError(
          "topology_file",
          config.topologyFile(),
          e.getDetail() + "; change settings with 'adrollup topology set'");
    }
    Disk disk =
        ConfigFiles.parseValue("data_dir", config.dataDir(), path -> new LocalDisk(Path.of(path)));
    resources.add(
        ConfigFiles.parseValue(
            "data_dir", config.dataDir(), path -> DataDirectoryLock.acquireLock(Path.of(path))));
    checkUpgradeBackups(config, disk, configuredTopology);
    NodeSpec configuredNode = configuredTopology.findCurrentOrRetiredNode(config.name());
    boolean isSiteNode = configuredNode != null && configuredNode.role() == NodeRole.SITE;
    ThreadEventLoop loop =
        resources.add(new ThreadEventLoop(haltAction, /* runsOnCallers= */ isSiteNode));
    TopologyStore topologyStore = TopologyStore.open(loop, disk, configuredTopology);
    topologyStore.setVerifier(topologyVerifier);
    NodeRemovedException.checkMembership(config, topologyStore.getTopology());
    topologyStore.addListener(topology -> NodeRemovedException.checkMembership(config, topology));
    DiskReserve.fillReserve(disk);
    TopologyPeerDirectory peerDirectory =
        new TopologyPeerDirectory(new ConcurrentHashMap<>(config.peerAddresses()), topologyStore);
    NettyNetwork network =
        resources.add(new NettyNetwork(nodeTls, peerDirectory, NetworkLimits.DEFAULTS));
    Rpc rpc = new Rpc(config.name(), config.generation(), loop, network, topologyStore);
    NodeContext context =
        new NodeContext(
            config,
            new NodeEnvironment(
                config.name(), loop, Clock.SYSTEM, disk, rpc, topologyStore, new SecureRandom()),
            resources);
    context.addComponent(NettyNetwork.class, network);
    context.addComponent(TopologyPeerDirectory.class, peerDirectory);
    return context;
  }

  /** Installs all features in one loop task, so that no component runs before the others exist. */
  private static void installFeatures(NodeContext context, List<Feature> features)
      throws IOException, InterruptedException {
    FutureTask<NodeContext> installation =
        new FutureTask<>(
            () -> {
              for (Feature feature : features) {
                feature.install(context);
              }
              return context;
            });
    context.getEnvironment().loop().execute(installation);
    try {
      installation.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(
          "Cannot start node=%s: %s".formatted(context.getConfig().name(), e.getCause()), e);
    }
  }

  /** Refuses the first start of a central node on an earlier release's data without a way back. */
  private static void checkUpgradeBackups(NodeConfig config, Disk disk, Topology configuredTopology)
      throws IOException {
    Topology stored = TopologyStore.findEarlierReleaseTopology(disk);
    if (stored == null) {
      return;
    }
    Topology topology =
        stored.version() < configuredTopology.version() ? configuredTopology : stored;
    NodeSpec node = topology.findNode(config.name());
    if (node != null && node.role() == NodeRole.CENTRAL) {
      new UpgradeBackups(new ClusterStorage(topology)).checkPinned();
    }
  }
}
