package com.caravel.adrollup.control;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaProtocol;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes topology versions and observes the cluster, on any central node. Thread-safe. */
public final class TopologyService {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyService.class);
  private static final long OBSERVATION_TIMEOUT_MS = 3_000;

  private final NodeEnvironment environment;
  private final LogClient logClient;
  private final DiskRegistry disks;
  private final RetiredLogTracker retiredLogs;
  private final ExpiredBatchScanner scanner;
  private final MetadataLog metadataLog;

  public TopologyService(NodeEnvironment environment, DiskRegistry disks, MetadataLog metadataLog) {
    this.environment = environment;
    this.disks = disks;
    retiredLogs = new RetiredLogTracker(environment);
    logClient = new LogClient(environment.rpc());
    scanner = new ExpiredBatchScanner(environment, logClient);
    this.metadataLog = metadataLog;
  }

  /** Serves the heartbeats of site nodes. */
  public CompletableFuture<Void> start() {
    return retiredLogs.start();
  }

  /** Returns what the nodes of each retired group have reported to this node, by group name. */
  public Map<String, RetiredLog> getRetiredLogs() {
    return retiredLogs.getLogs(environment.topology());
  }

  /**
   * Makes candidate the successor of the current version. Repeating a call is harmless.
   *
   * <p>The result fails with {@code topology_conflict} if another topology has taken that version,
   * and with {@code topology_no_quorum} if the outcome is open; the next call then decides it.
   *
   * @param skipVote publishes without the metadata log, for when it has no quorum. The caller must
   *     know that no other change is running and that no unreachable node has a newer version.
   */
  public CompletableFuture<Topology> publishTopology(Topology candidate, boolean skipVote) {
    return CompletableFuture.completedFuture(candidate)
        .thenComposeAsync(
            _ -> {
              checkCandidate(candidate);
              return skipVote
                  ? environment.topologyStore().install(candidate).thenApply(_ -> false)
                  : commitTopology(candidate);
            },
            environment.loop())
        .thenApply(
            isCommitted -> {
              Topology current = environment.topology();
              if (!isCommitted && !candidate.equals(current)) {
                throw TopologyRules.createConflict(
                    "Another change has published version=%d; the current version is %d"
                        .formatted(candidate.version(), current.version()));
              }
              LOGGER.info("Published topology version={}", candidate.version());
              return candidate;
            });
  }

  /** Asks every node what it holds, which also brings its topology up to this node's version. */
  public CompletableFuture<ClusterObservation> observeCluster() {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(_ -> observeNodes(environment.topology()), environment.loop())
        .thenCompose(
            observation ->
                observation.topology().version() == environment.topology().version()
                    ? CompletableFuture.completedFuture(observation)
                    : observeCluster());
  }

  private void checkCandidate(Topology candidate) {
    Topology current = environment.topology();
    if (!candidate.clusterId().equals(current.clusterId())) {
      throw ServiceException.invalidRequest(
          "invalid_topology",
          "cluster_id=%s, expected %s".formatted(candidate.clusterId(), current.clusterId()));
    }
    int currentLevel = current.settings().get(FeatureLevel.SETTING);
    int level = candidate.settings().get(FeatureLevel.SETTING);
    if (candidate.version() > current.version()
        && (level < currentLevel || level > FeatureLevel.LATEST)) {
      throw ServiceException.invalidRequest(
          "invalid_topology",
          "feature_level=%d is not between the current %d and the supported %d"
              .formatted(level, currentLevel, FeatureLevel.LATEST));
    }
    TopologyRules.checkTopology(candidate);
    if (candidate.version() > current.version()) {
      SchemaRules.checkSuccessor(current.schema(), candidate.schema());
    }
    environment.topologyStore().verifySignature(candidate);
    if (candidate.version() > current.version() + 1) {
      throw TopologyRules.createConflict(
          "version=%d is not the successor of this node's version=%d"
              .formatted(candidate.version(), current.version()));
    } else if (candidate.version() > current.version()) {
      TopologyRules.checkZonesKept(current, candidate);
    }
  }

  private CompletableFuture<Boolean> commitTopology(Topology candidate) {
    return metadataLog
        .publishTopology(candidate)
        .exceptionally(
            failure -> {
              throw Futures.unwrap(failure) instanceof ServiceException error
                      && error.getCategory() == ErrorCategory.UNAVAILABLE
                  ? ServiceException.unavailable(
                      "topology_no_quorum",
                      error.getDetail()
                          + ". If a voter is lost for good, replace it with --skip-vote",
                      error.getRetryAfterMs())
                  : new CompletionException(Futures.unwrap(failure));
            });
  }

  private CompletableFuture<ClusterObservation> observeNodes(Topology topology) {
    Map<String, Inventory> inventories = new TreeMap<>();
    Map<String, ClusterObservation.ReplicaNode> replicas = new TreeMap<>();
    long wallTimeMs = environment.clock().getWallTimeMs();
    List<CompletableFuture<Void>> requests =
        topology.nodes().stream()
            .map(
                node ->
                    node.role() == NodeRole.SITE
                        ? logClient
                            .getInventory(node.name(), OBSERVATION_TIMEOUT_MS)
                            .thenAccept(inventory -> inventories.put(node.name(), inventory))
                        : observeReplica(node.name())
                            .thenAccept(state -> replicas.put(node.name(), state)))
            .toList();
    return CompletableFuture.allOf(
            Futures.collectAll(requests), disks.mergeFromPeers(), retiredLogs.exchangeWithPeers())
        .handle(
            (_, _) ->
                new ClusterObservation(
                    topology,
                    wallTimeMs,
                    describeSiteNodes(inventories),
                    replicas,
                    disks.getHistories(),
                    describeRetiredLogs(topology, inventories)));
  }

  private Map<String, RetiredLog> describeRetiredLogs(
      Topology topology, Map<String, Inventory> inventories) {
    scanner.startScan(topology, inventories);
    Map<String, RetiredLog> logs = retiredLogs.getLogs(topology);
    logs.replaceAll((groupName, log) -> scanner.addResults(topology, groupName, log));
    return logs;
  }

  private Map<String, ClusterObservation.SiteNode> describeSiteNodes(
      Map<String, Inventory> inventories) {
    inventories.values().forEach(disks::addInventory);
    Map<String, ClusterObservation.SiteNode> siteNodes = new TreeMap<>();
    inventories.forEach(
        (nodeName, inventory) ->
            siteNodes.put(
                nodeName,
                new ClusterObservation.SiteNode(
                    inventory.caughtUp(),
                    inventory.stored(),
                    inventory.released(),
                    inventory.disk() == null ? null : inventory.disk().id(),
                    disks.isTrusted(inventory),
                    inventory.wallTimeMs(),
                    inventory.watermarkBoundMs())));
    return siteNodes;
  }

  private CompletableFuture<ClusterObservation.ReplicaNode> observeReplica(String nodeName) {
    CoverageDelta.Base base = CoverageDelta.Base.EMPTY;
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            ReplicaProtocol.GET_STATE,
            Message.of(new ReplicaProtocol.StateRequest(base.id())),
            OBSERVATION_TIMEOUT_MS)
        .thenCombine(
            observeBackup(nodeName),
            (message, backedUp) -> {
              ReplicaProtocol.StateResponse state = message.body();
              Coverage coverage = state.coverage().decodeCoverage(base);
              return new ClusterObservation.ReplicaNode(
                  state.ready(),
                  coverage,
                  coverage.difference(state.unflushed()),
                  state.watermarksMs(),
                  backedUp.orElse(null));
            });
  }

  private CompletableFuture<Optional<Coverage>> observeBackup(String nodeName) {
    String url = environment.settings().get(CommonSettings.BACKUP_URL);
    if (url.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            ReplicaProtocol.GET_BACKUP,
            Empty.MESSAGE,
            OBSERVATION_TIMEOUT_MS)
        .handle(
            (message, failure) ->
                failure == null && message.body().url().equals(url)
                    ? Optional.of(message.body().coverage())
                    : Optional.empty());
  }
}
