package com.caravel.adrollup.mirror;

import com.caravel.adrollup.mirror.WorkerProtocol.LoadRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.PartsResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.PollRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.ReadPartsRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.WorkerStatus;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Fetches, splits and serves chunks for the mirrors of other nodes. A mirror decides what it loads
 * and how long it keeps that; a session that its mirror stops polling ends. Event loop only.
 */
final class MirrorWorker {
  private static final long SESSION_TIMEOUT_MS = 5_000;

  private record Entry(long loadNumber, Chunk.Local chunk, Coverage batches) {}

  private static final class Session implements CacheShare.User {
    final List<Entry> entries = new ArrayList<>();
    CacheShare share = CacheShare.NONE;
    long expiryMs;

    @Override
    public boolean usesFreshCache() {
      return true;
    }

    @Override
    public boolean usesBacklogCache() {
      return true;
    }

    /** The mirror stays within its share, but may not know yet that the share has shrunk. */
    boolean isFull() {
      return entries.stream().mapToLong(entry -> entry.chunk().sizeBytes()).sum()
          > share.getTotalBytes();
    }
  }

  private final NodeEnvironment environment;
  private final ChunkLoader loader;
  private final NodeHealth health;
  private final Function<CacheShare.User, CacheShare> shareAllocator;
  private final Map<Long, Session> sessionsById = new TreeMap<>();
  private final LongAdder fetchedBytes = new LongAdder();

  MirrorWorker(
      NodeEnvironment environment,
      ChunkLoader loader,
      NodeHealth health,
      Function<CacheShare.User, CacheShare> shareAllocator) {
    this.environment = environment;
    this.loader = loader;
    this.health = health;
    this.shareAllocator = shareAllocator;
  }

  void start() {
    Rpc rpc = environment.rpc();
    rpc.register(
        WorkerProtocol.POLL,
        (_, request) -> CompletableFuture.completedFuture(Message.of(answerPoll(request.body()))));
    rpc.register(
        WorkerProtocol.LOAD_CHUNK,
        (_, request) ->
            loadChunk(request.body()).thenApply(result -> Message.of(result.summary())));
    rpc.register(
        WorkerProtocol.READ_PARTS,
        (_, request) -> CompletableFuture.completedFuture(readParts(request.body())));
  }

  List<CacheShare.User> listCacheUsers() {
    return List.copyOf(sessionsById.values());
  }

  /** Returns the bytes that this node has fetched for other nodes' mirrors. Thread-safe. */
  long getFetchedBytes() {
    return fetchedBytes.sum();
  }

  private WorkerStatus answerPoll(PollRequest request) {
    Session session = sessionsById.get(request.sessionId());
    if (session == null) {
      session = openSession(request);
    }
    session.expiryMs = getNowMs() + getSessionTimeoutMs();
    session.share = shareAllocator.apply(session);
    session.entries.removeIf(
        entry ->
            entry.loadNumber() <= request.loadCount()
                && !request.retained().containsAll(entry.batches()));
    return new WorkerStatus(
        session.share, loader.getBytesPerSecond(), loader.getDebtMs(), health.isDegraded());
  }

  private Session openSession(PollRequest request) {
    Session session = new Session();
    sessionsById.put(request.sessionId(), session);
    scheduleExpiry(request.sessionId(), session);
    SiteGroup group = environment.topology().findGroup(request.group());
    for (String nodeName : group == null ? List.<String>of() : group.nodes()) {
      environment.rpc().prepareConnections(nodeName, Lane.SITE_FRESH);
      environment.rpc().prepareConnections(nodeName, Lane.SITE_BACKLOG);
    }
    return session;
  }

  private void scheduleExpiry(long sessionId, Session session) {
    environment
        .loop()
        .schedule(
            getSessionTimeoutMs(),
            () -> {
              if (getNowMs() >= session.expiryMs) {
                sessionsById.remove(sessionId);
              } else {
                scheduleExpiry(sessionId, session);
              }
            });
  }

  private CompletableFuture<ChunkLoader.Result> loadChunk(LoadRequest request) {
    Session session = sessionsById.get(request.sessionId());
    if (session == null || session.isFull()) {
      return CompletableFuture.completedFuture(
          ChunkLoader.Result.createFailure(request.load(), ChunkLoader.Outcome.FAILED, 0));
    }
    CompletableFuture<ChunkLoader.Result> loaded =
        loader
            .loadChunk(request.load(), new Routing(environment.topology()), () -> {})
            .thenApply(
                result -> {
                  if (result.chunk() instanceof Chunk.Local chunk) {
                    session.entries.add(
                        new Entry(request.loadNumber(), chunk, chunk.run().toCoverage()));
                    fetchedBytes.add(result.summary().fetchedBytes());
                  }
                  return result;
                });
    environment.loop().haltOnFailure(loaded);
    return loaded;
  }

  private Message<PartsResponse> readParts(ReadPartsRequest request) {
    Session session = sessionsById.get(request.parts().sessionId());
    Delivery delivery = new Delivery(request.shardId(), Delivery.MAX_PAYLOAD_BYTES);
    Coverage absent = request.parts().batches();
    for (Entry entry : session == null ? List.<Entry>of() : session.entries) {
      if (absent.intersects(entry.batches())
          && entry.chunk().routing().hasShard(request.shardId())) {
        absent = absent.difference(entry.batches());
        delivery.offerChunk(entry.chunk());
      }
    }
    return new Message<>(new PartsResponse(delivery.getRuns(), absent), delivery.createPayload());
  }

  private long getSessionTimeoutMs() {
    return MirrorSettings.scaleTimeoutMs(environment.topology(), SESSION_TIMEOUT_MS);
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }
}
