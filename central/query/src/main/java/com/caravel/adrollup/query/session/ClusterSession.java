package com.caravel.adrollup.query.session;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.admission.Striping;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.PeerSession;
import com.caravel.adrollup.transport.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A repeatable view of a set of shards, divided into targets that hold each of their events once. A
 * target is one shard, one {@link DayStripe} of a shard, or a subtree that another node merges if
 * there are more than {@code max_fan_out} shards. All calls to a target read the snapshots that its
 * first call pinned. Confined to the event loop.
 */
public final class ClusterSession {
  private static final long MAX_SMALL_MERGE_BYTES = 4 << 20;

  /** A dashboard's top 1,000 from 64 partitions and 16 shards still has the normal priority. */
  private static final long MAX_SIMPLE_MERGE_BYTES = 32 << 20;

  private final SessionManager manager;
  private final List<Shard> shards;
  private final SessionOptions options;
  private final List<SessionTarget> targets;
  private final Map<Integer, SessionTarget> delegatesByIndex = new TreeMap<>();
  private final Map<DayStripe, CallRound> latestRoundByStripe = new HashMap<>();
  private final Cancellation cancellation = new Cancellation();
  private final ResultMemory<ClusterSession> resultMemory;
  private final boolean isRoot;
  private final long startTimeMs;
  private final long topologyVersion;

  /** Those of another session's snapshots, if this one calls no target. */
  private @Nullable List<SnapshotWatermarks> adoptedWatermarks;

  private @Nullable Throwable closeCause;
  private int pendingCallCount;
  private final AtomicLong receivedBytes = new AtomicLong();
  private Consumer<MergeProgress> mergeListener = _ -> {};

  /** Unless {@code isRoot}, the session serves a call of another one. */
  ClusterSession(
      SessionManager manager,
      List<Shard> shards,
      List<SessionTarget> targets,
      SessionOptions options,
      boolean isRoot) {
    this.manager = manager;
    this.shards = shards;
    this.targets = targets;
    this.options = options;
    this.isRoot = isRoot;
    resultMemory = manager.getResultMemory();
    startTimeMs = manager.getEnvironment().clock().getMonotonicMs();
    topologyVersion = manager.getEnvironment().topology().version();
  }

  /** Returns a monotonic time before which none of the session's snapshots was pinned. */
  public long getStartTimeMs() {
    return startTimeMs;
  }

  /** Returns the version of the topology whose shards the session reads. */
  public long getTopologyVersion() {
    return topologyVersion;
  }

  /** Returns whether the replicas wait for a watermark or a log position. */
  public boolean hasMinWatermark() {
    return options.minWatermarkMs() != null || options.hasPosition();
  }

  /**
   * Makes the session stand for another one's snapshots, which have {@code watermarks}. A call to a
   * target then starts the query again.
   *
   * @return false if it has its own snapshots or needs newer ones, or if the time since has made
   *     the answer partial
   */
  @SuppressWarnings("ReferenceEquality") // The same list stands for the same snapshots.
  public boolean tryAdoptWatermarks(List<SnapshotWatermarks> watermarks) {
    if (adoptedWatermarks != null) {
      return adoptedWatermarks == watermarks;
    }
    Topology topology = manager.getEnvironment().topology();
    long nowMs = manager.getEnvironment().clock().getWallTimeMs();
    if (!latestRoundByStripe.isEmpty()
        || options.background()
        || hasMinWatermark()
        || (watermarks.stream()
                .anyMatch(
                    snapshot ->
                        Completeness.isPartial(
                            topology,
                            new SnapshotWatermarks(
                                Math.max(nowMs, snapshot.pinnedAtMs()),
                                snapshot.watermarkMsByGroup())))
            && watermarks.stream()
                .noneMatch(snapshot -> Completeness.isPartial(topology, snapshot)))) {
      return false;
    }
    adoptedWatermarks = watermarks;
    return true;
  }

  public int getShardCount() {
    return shards.size();
  }

  /** Returns whether another node merges all shards, because this one is slow. */
  public boolean isForwarded() {
    return shards.size() > 1 && targets.size() == 1;
  }

  public int getTargetCount() {
    return targets.size();
  }

  /**
   * Returns an upper bound of the number of targets that have events of one group of {@code query}.
   * Thread-safe.
   */
  public int getMaxPartCount(ReportQuery query) {
    return options.striping() == Striping.ENABLED
        ? shards.size() * DayStripe.countStripesPerGroup(query)
        : targets.size();
  }

  /** Returns the priority of the session's merges, which falls once they are large. Thread-safe. */
  public Priority getMergePriority() {
    long maxBytes =
        FlowKeys.isSimpleFlow(options.flowKey()) ? MAX_SIMPLE_MERGE_BYTES : MAX_SMALL_MERGE_BYTES;
    return receivedBytes.get() <= maxBytes ? Priority.NORMAL : Priority.BULK;
  }

  /** Returns the flag that is set when the session closes. */
  public Cancellation getCancellation() {
    return cancellation;
  }

  /** Sets the observer of this session's large merges. An exception from it fails the merge. */
  public void setMergeListener(Consumer<MergeProgress> listener) {
    mergeListener = listener;
  }

  public void reportProgress(MergeProgress progress) {
    mergeListener.accept(progress);
  }

  public <P, R> CompletableFuture<R> callTarget(
      int targetIndex, ShardOperation<P, R> operation, ShardRequest<P> request) {
    if (adoptedWatermarks != null) {
      closeTargets(SessionErrors.createRestartRequest("a part of the query needs the shards"));
      return CompletableFuture.failedFuture(Objects.requireNonNull(closeCause));
    }
    return runCall(targets.get(targetIndex), operation, request, joinRound(targetIndex));
  }

  /** Only calls for the same days are comparable. */
  private CallRound joinRound(int targetIndex) {
    SessionTarget.Scope scope = targets.get(targetIndex).getScope();
    CallRound round = latestRoundByStripe.get(scope.stripe());
    if (round == null || !round.tryAddCall(targetIndex)) {
      // A subtree's duration is not that of its node, and the others wait without working.
      boolean isSampled =
          scope.shards().size() == 1
              && !options.background()
              && options.minWatermarkMs() == null
              && !options.hasPosition();
      round = new CallRound(manager.getEnvironment().clock(), isSampled);
      round.tryAddCall(targetIndex);
      latestRoundByStripe.put(scope.stripe(), round);
    }
    return round;
  }

  /**
   * Has the node of target {@code targetIndex} run {@link ShardOperation#gatherResult} on this
   * session's snapshots, which it reads directly. There must be several targets, and each must have
   * answered a call and kept its snapshots.
   */
  public <P, R> CompletableFuture<R> callDelegate(
      int targetIndex, ShardOperation<P, R> operation, ShardRequest<P> request) {
    if (closeCause != null) {
      return CompletableFuture.failedFuture(closeCause);
    }
    return runCall(
            delegatesByIndex.computeIfAbsent(targetIndex, this::createDelegate),
            operation,
            request,
            new CallRound(manager.getEnvironment().clock(), false))
        .thenApply(
            result -> {
              manager.countDelegatedMerge();
              return result;
            });
  }

  private SessionTarget createDelegate(int targetIndex) {
    List<PeerSession> peers = targets.stream().map(SessionTarget::getAddress).toList();
    return new SessionTarget(
        manager,
        manager.createReplicaSession(peers.get(targetIndex).nodeName(), shards, peers, options),
        options);
  }

  private <P, R> CompletableFuture<R> runCall(
      SessionTarget target,
      ShardOperation<P, R> operation,
      ShardRequest<P> request,
      CallRound round) {
    pendingCallCount++;
    return Futures.invokeSafely(() -> target.callOperation(operation, request, round))
        .thenApply(
            result -> {
              round.recordAnswer();
              countResult(operation.estimateResultBytes(result));
              return result;
            })
        .whenComplete(
            (_, failure) -> {
              pendingCallCount--;
              if (!isRoot && pendingCallCount == 0) {
                // It passes each merged result on, and keeps nothing for the next call.
                resultMemory.releaseBytes(this);
              }
              if (failure != null) {
                // No answer is possible without this target, so the others stop at once.
                closeTargets(Futures.unwrap(failure));
              }
            });
  }

  /** Counts a received result, and throws if this session is refused for it. */
  public void countResult(long byteCount) {
    receivedBytes.addAndGet(byteCount);
    // Background work sizes its own rounds.
    if (options.background() || closeCause != null) {
      return;
    }
    for (ClusterSession refused : resultMemory.reserveBytes(this, byteCount, isRoot)) {
      refused.closeTargets(
          SessionErrors.createMemoryError(manager.getEnvironment().nodeName(), "merges"));
    }
    if (closeCause != null) {
      throw new CompletionException(closeCause);
    }
  }

  /** Records a call outside of the targets, which earns its share of a hedge. */
  public void recordFirstCall() {
    manager.getRetryBudget().recordFirstCall();
  }

  /** Returns whether the node's budget allows a hedge of such a call, and counts it. */
  public boolean tryAcquireHedge() {
    boolean isAllowed = !options.background() && manager.getRetryBudget().tryAcquireHedges(1);
    if (isAllowed) {
      manager.countHedge();
    }
    return isAllowed;
  }

  /** Records that such a call is repeated after a failure. */
  public void recordFailover() {
    manager.countFailover();
    manager.getRetryBudget().recordRequiredRetry();
  }

  /** Returns the results of all targets, or the first failure. */
  public <P, R> CompletableFuture<List<R>> callAllTargets(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    return Futures.collectAll(
        IntStream.range(0, targets.size())
            .mapToObj(index -> callTarget(index, operation, request))
            .toList());
  }

  /** Returns the watermarks of each snapshot. Throws unless every target has answered a call. */
  public List<SnapshotWatermarks> getWatermarks() {
    return adoptedWatermarks != null
        ? adoptedWatermarks
        : targets.stream().flatMap(target -> target.getWatermarks().stream()).toList();
  }

  /** Returns the failure that closed the session, or null while it is open. */
  public @Nullable Throwable getCloseCause() {
    return closeCause;
  }

  /** Stops the session's work and releases its snapshots on every node. */
  public void close() {
    closeTargets(SessionErrors.createCancelledError());
  }

  /**
   * Fails the session with {@code session_lost} if another replica could replace a node that holds
   * one of its snapshots, and that node has been silent for over {@code maxUnresponsiveMs}, or is
   * more than {@code maxDelayMs} behind the other shards.
   */
  public void closeIfStalled(long maxUnresponsiveMs, long maxDelayMs) {
    for (SessionTarget target : targets) {
      NodeMonitor node = target.findSnapshotNode();
      NodeMonitor replacement = node == null ? null : target.findReplacement(node);
      if (node == null || replacement == null || closeCause != null) {
        continue;
      }
      if (node.getUnresponsiveMs() > maxUnresponsiveMs) {
        closeTargets(
            SessionErrors.createSessionLostError(
                node.getName(), "it has been silent for over " + maxUnresponsiveMs + " ms"));
      } else if (target.getStragglerDelayMs(replacement) > maxDelayMs
          && manager.getRetryBudget().tryAcquireHedges(shards.size())) {
        node.recordFailure();
        manager.countHedge();
        closeTargets(
            SessionErrors.createSessionLostError(
                node.getName(), "it is over " + maxDelayMs + " ms behind the other shards"));
      }
    }
  }

  public boolean hasPendingCalls() {
    return pendingCallCount > 0;
  }

  /** Closes the session with {@code cause} as the failure of its query, unless it is closed. */
  public void closeTargets(Throwable cause) {
    if (closeCause == null) {
      closeCause = cause;

      cancellation.cancel();
      targets.forEach(target -> target.close(cause));
      delegatesByIndex.values().forEach(delegate -> delegate.close(cause));
      resultMemory.releaseBytes(this);
    }
  }
}
