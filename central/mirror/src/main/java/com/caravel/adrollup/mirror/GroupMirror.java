package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogResponse;
import com.caravel.adrollup.mirror.MirrorProtocol.Cursor;
import com.caravel.adrollup.mirror.MirrorProtocol.FreshRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.FreshResponse;
import com.caravel.adrollup.mirror.MirrorProtocol.ProbeRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.ProbeResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.PartsResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.ReadPartsRequest;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Mirrors one site group until a shard is added. Event loop only. */
final class GroupMirror implements CacheShare.User {
  /**
   * Readers ask again at once. Those that do not have left, and fetching for them wastes the link.
   */
  private static final long READER_TIMEOUT_MS = 500;

  private static final long UNUSED_TIMEOUT_MS = 5_000;
  private static final long IDLE_TIMEOUT_MS = 5_000;

  /** A response with fewer bytes is small. Its message costs about as much CPU time as its rows. */
  private static final long MIN_RESPONSE_BYTES = 256 << 10;

  private record Waiter(
      String nodeName,
      FreshRequest request,
      long sequence,
      CompletableFuture<Message<FreshResponse>> response) {}

  private final NodeEnvironment environment;
  private final SiteGroup group;

  private final long sessionId;
  private final MirrorContext context;
  private final InventoryPoller poller;
  private final FreshLane freshLane;
  private final BacklogLane backlogLane;
  private final Releaser releaser;
  private final NodeHealth health;
  private final ReaderDelays readerDelays = new ReaderDelays();
  private final CoverageDelta.Encoder encoder;
  private final Map<String, Waiter> waitersByReader = new TreeMap<>();
  private Routing routing;
  private Coverage known = Coverage.EMPTY;
  private Connectivity connectivity = Connectivity.UNREACHABLE;
  private @Nullable String problem;
  private @Nullable Timer notificationTimer;
  private long updateCount;
  private long notifiedSequence;
  private long lastUpdateMs;
  private long readerExpiryMs;
  private long unusedExpiryMs;
  private long releaseRequestExpiryMs = Long.MIN_VALUE;
  private long lastActivityMs;
  private long lastPollMs;
  private boolean groupIdle;

  GroupMirror(
      NodeEnvironment environment,
      LogClient client,
      ChunkLoader loader,
      DiskRegistry disks,
      NodeHealth health,
      SiteGroup group) {
    this.environment = environment;
    this.health = health;
    this.group = group;

    sessionId = environment.random().nextLong(1, Long.MAX_VALUE);
    poller =
        new InventoryPoller(environment, client, disks, group.nodes(), this::processInventories);
    ChunkIndex index = new ChunkIndex();
    routing = new Routing(environment.topology());
    var workers =
        new WorkerSelector(
            environment, loader, index, group.name(), sessionId, routing.getPartCount());
    context = new MirrorContext(environment, client, loader, workers, poller, index, () -> routing);
    freshLane = new FreshLane(context, this::scheduleNotification, this::notifyReaders);
    backlogLane = new BacklogLane(context, freshLane);
    releaser = new Releaser(context);
    lastActivityMs = context.getNowMs();
    encoder = new CoverageDelta.Encoder(environment);
  }

  CompletableFuture<Message<FreshResponse>> readFresh(String nodeName, FreshRequest request) {
    routing.checkShard(request.shardId());
    Cursor cursor = request.cursor();
    boolean resumed = cursor.sessionId() == sessionId;
    readerDelays.recordRequest(nodeName, resumed, context.getNowMs());
    Waiter waiter =
        new Waiter(
            nodeName,
            request,
            resumed ? cursor.sequence() : freshLane.getNextSequence(),
            new CompletableFuture<>());
    // A few chunks that have arrived since the last notification wait for the next.
    long dueSequence = getSizeDelayMs() > 0 ? notifiedSequence : freshLane.getNextSequence();
    boolean hasData = request.maxBytes() > 0 && waiter.sequence() < dueSequence;
    Waiter answerable =
        !resumed || hasData || cursor.updateCount() != updateCount
            ? waiter
            : waitersByReader.put(nodeName, waiter);
    if (answerable != null) {
      sendResponse(answerable);
    }
    return waiter.response();
  }

  CompletableFuture<Message<BacklogResponse>> readBacklog(String nodeName, BacklogRequest request) {
    recordActivity();
    routing.checkShard(request.shardId());
    return backlogLane.readBatches(
        nodeName, request, new Delivery(request.shardId(), request.maxBytes()));
  }

  /** Serves {@link WorkerProtocol#FORWARD_PARTS}. */
  CompletableFuture<Message<PartsResponse>> forwardParts(ReadPartsRequest request) {
    String workerName = request.parts().workerName();
    WorkerClient worker = context.workers().findWorker(workerName);
    CompletableFuture<Message<PartsResponse>> result =
        worker == null
            ? CompletableFuture.completedFuture(
                Message.of(new PartsResponse(List.of(), request.parts().batches())))
            : worker.forwardRead(request);
    return result.thenApply(
        response -> {
          discardChunks(workerName, response.body().absent());
          return response;
        });
  }

  long getSessionId() {
    return sessionId;
  }

  private void discardChunks(String workerName, Coverage batches) {
    if (context.index().getRemoteCoverage(workerName).intersects(batches)) {
      Predicate<Chunk> isLost =
          chunk ->
              chunk instanceof Chunk.Remote remote
                  && remote.workerName().equals(workerName)
                  && batches.intersects(chunk.run().toCoverage());
      backlogLane.discardChunks(isLost);
      freshLane.discardChunks(isLost);
    }
  }

  String getGroupName() {
    return group.name();
  }

  Map<String, Inventory> getInventories() {
    return poller.getInventories();
  }

  ProbeResponse answerProbe(ProbeRequest request) {
    if (request.releaseRequested()) {
      releaseRequestExpiryMs = context.getNowMs() + context.scaleTimeoutMs(UNUSED_TIMEOUT_MS);
    }
    return new ProbeResponse(poller.getConnectivity(), poller.isClockSlow(), health.isDegraded());
  }

  /** Postpones the time at which this mirror ends for lack of requests. */
  void recordRequest() {
    unusedExpiryMs = context.getNowMs() + context.scaleTimeoutMs(UNUSED_TIMEOUT_MS);
  }

  /** The readers of an idle group may wait for longer than the timeout, without a new request. */
  boolean isUnused() {
    return waitersByReader.isEmpty() && context.getNowMs() > unusedExpiryMs;
  }

  /**
   * Adopts the shards of topology, or returns false if this mirror must end. It continues when a
   * split retires a parent, so that doubling the shards does not restart it for each.
   */
  boolean applyTopology(Topology topology) {
    Routing successor = new Routing(topology);
    if (topology.findGroup(group.name()) == null || !routing.hasAllParts(successor)) {
      return false;
    }
    routing = successor;
    return true;
  }

  @Override
  public boolean usesFreshCache() {
    return hasReaders() || freshLane.getCachedBytes() > 0;
  }

  @Override
  public boolean usesBacklogCache() {
    return backlogLane.hasReaders();
  }

  /** Runs once per poll interval, with its share of this node's cache. */
  void runMaintenance(CacheShare share) {
    Topology topology = environment.topology();
    long idleIntervalMs = MirrorSettings.getIdlePollIntervalMs(topology);
    if (!poller.hasCheckpointWithin(idleIntervalMs + MirrorSettings.getPollIntervalMs(topology))) {
      recordActivity();
    } else if (groupIdle && context.getNowMs() - lastPollMs < idleIntervalMs) {
      return;
    }
    lastPollMs = context.getNowMs();
    poller.startRound();
    health.recordReaderDelay(readerDelays.computeMedianMs(context.getNowMs()));
    WorkerSelector.Capacity capacity =
        context.workers().runMaintenance(share, backlogLane.hasReaders());
    freshLane.runMaintenance(capacity.freshBytes(), capacity.retainedBytes());
    backlogLane.runMaintenance(capacity.backlogBytes());
    if (hasReaders() || context.getNowMs() < releaseRequestExpiryMs) {
      releaser.runMaintenance();
    }
    if (groupIdle) {
      return;
    }
    // Batches keep flowing while too few nodes have caught up for a checkpoint.
    if (!poller.hasCheckpointWithin(2 * MirrorSettings.getPollIntervalMs(topology))
        && !poller.getInventories().isEmpty()) {
      processInventories();
    }
    if (context.getNowMs() - lastUpdateMs >= MirrorSettings.getHeartbeatIntervalMs(topology)) {
      notifyReaders();
    }
  }

  /** Answers all waiting readers. Their next requests reach a new instance. */
  void close() {
    notifyReaders();
    readerExpiryMs = 0;
    backlogLane.close();
  }

  MirrorStatus.Group createStatus() {
    Checkpoint checkpoint = poller.getCheckpoint();
    return new MirrorStatus.Group(
        group.name(),
        hasReaders(),
        connectivity,
        problem,
        checkpoint == null ? null : checkpoint.timeMs(),
        poller.getRoundTripMs(),
        freshLane.getCachedBytes() + backlogLane.getCachedBytes(),
        backlogLane.getWindowBytes(),
        poller.getInventories().values().stream()
            .mapToLong(Inventory::unreleasedBytes)
            .max()
            .orElse(0),
        context.workers().getActiveCount());
  }

  MirrorStatus.Traffic getTraffic() {
    return new MirrorStatus.Traffic(freshLane.getFetchedBytes(), backlogLane.getFetchedBytes());
  }

  private boolean hasReaders() {
    return context.getNowMs() < readerExpiryMs
        || waitersByReader.values().stream()
            .anyMatch(waiter -> !waiter.request().cursor().skipsChunks());
  }

  /** Returns to the normal poll interval. */
  private void recordActivity() {
    lastActivityMs = context.getNowMs();
    groupIdle = false;
  }

  private void processInventories() {
    Coverage previouslyKnown = known;
    Checkpoint checkpoint = poller.getCheckpoint();
    known =
        poller
            .unionInventories(Inventory::getCoverage)
            .union(checkpoint == null ? Coverage.EMPTY : checkpoint.coverage());
    if (!known.equals(previouslyKnown)) {
      recordActivity();
    }
    if (hasReaders()) {
      freshLane.updateKnown(known);
    }
    // Otherwise the checkpoint travels with the batches that it names, which halves the responses.
    if (freshLane.isIdle()
        && context.getNowMs() - lastUpdateMs
            >= Math.max(
                MirrorSettings.getMinUpdateIntervalMs(environment.topology()), getSizeDelayMs())) {
      notifyReaders();
    }
  }

  /** Returns the time after a notification during which the unread chunks do not justify one. */
  private long getSizeDelayMs() {
    return freshLane.getUnreadBytes() < MIN_RESPONSE_BYTES * routing.getPartCount()
        ? MirrorSettings.getSmallUpdateIntervalMs(environment.topology())
        : 0;
  }

  /** Keeps the rate of a mirror's responses bounded, however many replicas it has. */
  private void scheduleNotification() {
    if (context.getNowMs() - lastUpdateMs < getSizeDelayMs()) {
      // The next round's batches, its checkpoint or the heartbeat will notify the readers.
      return;
    }
    long delayMs =
        lastUpdateMs
            + MirrorSettings.getMinUpdateIntervalMs(environment.topology())
            - context.getNowMs();
    if (delayMs <= 0) {
      notifyReaders();
    } else if (notificationTimer == null) {
      notificationTimer = environment.loop().schedule(delayMs, this::notifyReaders);
    }
  }

  private void notifyReaders() {
    if (notificationTimer != null) {
      notificationTimer.cancel();
      notificationTimer = null;
    }
    updateCount++;
    notifiedSequence = freshLane.getNextSequence();
    lastUpdateMs = context.getNowMs();
    connectivity = poller.getConnectivity();
    problem = describeProblem();
    groupIdle =
        problem == null && lastUpdateMs - lastActivityMs > context.scaleTimeoutMs(IDLE_TIMEOUT_MS);
    List<Waiter> waiters = List.copyOf(waitersByReader.values());
    waitersByReader.clear();
    waiters.forEach(this::sendResponse);
  }

  private void sendResponse(Waiter waiter) {
    FreshRequest request = waiter.request();
    if (!request.cursor().skipsChunks()) {
      readerExpiryMs = context.getNowMs() + context.scaleTimeoutMs(READER_TIMEOUT_MS);
    }
    readerDelays.recordResponse(waiter.nodeName(), context.getNowMs());
    Delivery delivery = new Delivery(request.shardId(), request.maxBytes());
    long sequence = freshLane.fillDelivery(waiter.sequence(), delivery);
    Checkpoint checkpoint = poller.getCheckpoint();
    FreshResponse response =
        new FreshResponse(
            new Cursor(sessionId, sequence, updateCount),
            delivery.getRuns(),
            delivery.getRemoteParts(),
            encoder.encodeCoverage(known, request.baseId()),
            freshLane.getPending(sequence),
            checkpoint == null ? null : checkpoint.timeMs(),
            poller.getCheckpointAgeMs(),
            checkpoint == null ? Coverage.EMPTY : known.difference(checkpoint.coverage()),
            connectivity,
            problem,
            groupIdle,
            poller.isClockSlow(),
            health.isDegraded(),
            releaser.isBlocked());
    waiter.response().complete(new Message<>(response, delivery.createPayload()));
  }

  private @Nullable String describeProblem() {
    Coverage unsupported = context.index().getUnsupported();
    if (!unsupported.isEmpty()
        && !poller
            .unionInventories(Inventory::released)
            .union(context.environment().topology().getLostCoverage())
            .containsAll(unsupported)) {
      return "one of the batches %s has the format of a later release; upgrade %s"
          .formatted(unsupported, context.environment().nodeName());
    }
    return poller.describeProblem();
  }
}
