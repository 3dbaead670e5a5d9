package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.session.ShardProtocol.PeerSession;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Opens this node's sessions and serves those of other nodes. Confined to the event loop. */
public final class SessionManager {
  private final NodeEnvironment environment;
  private final ShardServer server;
  private final ReplicaSelector selector;
  private final ResultMemory resultMemory = new ResultMemory(Runtime.getRuntime().maxMemory() / 5);
  private long hedgeCount;
  private long failoverCount;

  public SessionManager(
      NodeEnvironment environment,
      Supplier<StoreSnapshot> snapshotSupplier,
      AdmissionController admission) {
    this.environment = environment;
    selector = new ReplicaSelector(environment);
    server = new ShardServer(environment, snapshotSupplier, admission, this::openSubtree);
  }

  /** Lets coordinators call {@code operation} on this node. */
  public void registerOperation(ShardOperation<?, ?> operation) {
    server.registerOperation(operation);
  }

  /** Opens a session over the whole hash space. The caller must close it. */
  public ClusterSession openSession(SessionOptions options) {
    List<Shard> shards = selectShards(environment.topology());
    return new ClusterSession(this, shards, createTargets(shards, options), options, true);
  }

  /** Returns the number of sessions that this node serves. */
  public int getSessionCount() {
    return server.getSessionCount();
  }

  public long getHedgeCount() {
    return hedgeCount;
  }

  public long getFailoverCount() {
    return failoverCount;
  }

  NodeEnvironment getEnvironment() {
    return environment;
  }

  ResultMemory getResultMemory() {
    return resultMemory;
  }

  ReplicaSelector getSelector() {
    return selector;
  }

  ReplicaSession createReplicaSession(
      NodeMonitor node, List<Shard> shards, SessionOptions options) {
    return createReplicaSession(node.getName(), shards, List.of(), options);
  }

  ReplicaSession createReplicaSession(
      String nodeName, List<Shard> shards, List<PeerSession> peers, SessionOptions options) {
    return connectSession(
        new PeerSession(
            nodeName, environment.random().nextLong(), ShardProtocol.NEW_SNAPSHOT, shards),
        peers,
        options);
  }

  private ReplicaSession connectSession(
      PeerSession address, List<PeerSession> peers, SessionOptions options) {
    return new ReplicaSession(
        environment, server, selector.getMonitor(address.nodeName()), address, peers, options);
  }

  void countHedge() {
    hedgeCount++;
  }

  void countFailover() {
    failoverCount++;
  }

  private List<SessionTarget> createTargets(List<Shard> shards, SessionOptions options) {
    int maxFanOut = Math.max(2, environment.settings().get(QuerySettings.MAX_FAN_OUT));
    int shardCount = shards.size();
    int targetCount =
        shardCount <= maxFanOut
            ? shardCount
            : Math.min(maxFanOut, (int) Math.ceil(Math.sqrt(shardCount)));
    int rotation = selector.selectRotation(options.advertiser());
    return IntStream.range(0, targetCount)
        .mapToObj(
            index ->
                new SessionTarget(
                    this,
                    shards.subList(
                        shardCount * index / targetCount, shardCount * (index + 1) / targetCount),
                    options,
                    rotation))
        .toList();
  }

  private ClusterSession openSubtree(ShardProtocol.CallRequest request) {
    SessionOptions options = allowMultipleCalls(request.options());
    List<SessionTarget> targets =
        request.peers().isEmpty()
            ? createTargets(request.shards(), options)
            : request.peers().stream()
                .map(
                    peer ->
                        new SessionTarget(this, connectSession(peer, List.of(), options), options))
                .toList();
    return new ClusterSession(this, request.shards(), targets, options, false);
  }

  /** The merged result decides whether further calls follow, so the shards keep their snapshots. */
  private static SessionOptions allowMultipleCalls(SessionOptions options) {
    return new SessionOptions(
        options.advertiser(),
        options.minWatermarkMs(),
        options.minPosition(),
        options.background(),
        options.maxCostMicros(),
        true,
        options.timeoutMs());
  }

  /** Returns shards that cover the hash space exactly once, or refuses the query. */
  private static List<Shard> selectShards(Topology topology) {
    List<Shard> shards =
        topology.getActiveShards().stream()
            .sorted(Comparator.comparingLong(shard -> shard.range().start()))
            .toList();
    long expectedStart = 0;
    boolean adjacent = true;
    for (Shard shard : shards) {
      adjacent &= shard.range().start() == expectedStart;
      expectedStart = shard.range().end();
    }
    if (!adjacent || expectedStart != HashRange.SPACE_SIZE) {
      throw ServiceException.unavailable(
          SessionErrors.SHARD_UNAVAILABLE,
          "The shards of topology version=%d do not cover the hash space exactly once"
              .formatted(topology.version()),
          ShardProtocol.RETRY_AFTER_MS);
    }
    return shards;
  }
}
