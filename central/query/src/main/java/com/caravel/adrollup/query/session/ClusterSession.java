package com.caravel.adrollup.query.session;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A repeatable view of a set of shards, divided into targets that hold each of their events once. A
 * target is one shard, or a subtree that another node merges if there are more than {@code
 * max_fan_out} shards. All calls to a target read the snapshots that its first call pinned.
 * Confined to the event loop.
 */
public final class ClusterSession {
  private final List<SessionTarget> targets = new ArrayList<>();
  private final Cancellation cancellation = new Cancellation();
  private final ResultMemory resultMemory;
  private final boolean background;
  private final int shardCount;
  private @Nullable Throwable closeCause;
  private int pendingCallCount;
  private final AtomicLong receivedBytes = new AtomicLong();
  private Consumer<MergeProgress> mergeListener = _ -> {};

  ClusterSession(SessionManager manager, List<Shard> shards, SessionOptions options) {
    resultMemory = manager.getResultMemory();
    background = options.background();
    int maxFanOut = Math.max(2, manager.getEnvironment().settings().get(QuerySettings.MAX_FAN_OUT));
    shardCount = shards.size();
    int targetCount =
        shardCount <= maxFanOut
            ? shardCount
            : Math.min(maxFanOut, (int) Math.ceil(Math.sqrt(shardCount)));
    int rotation = manager.getSelector().selectRotation(options.advertiser());
    for (int index = 0; index < targetCount; index++) {
      targets.add(
          new SessionTarget(
              manager,
              shards.subList(
                  shardCount * index / targetCount, shardCount * (index + 1) / targetCount),
              options,
              rotation));
    }
  }

  public int getShardCount() {
    return shardCount;
  }

  public int getTargetCount() {
    return targets.size();
  }

  /** Returns about how many bytes of results the session has received. Thread-safe. */
  public long getReceivedBytes() {
    return receivedBytes.get();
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
    pendingCallCount++;
    return targets
        .get(targetIndex)
        .callOperation(operation, request)
        .thenApply(
            result -> {
              receivedBytes.addAndGet(operation.estimateResultBytes(result));
              // Background work sizes its own rounds.
              if (!background && closeCause == null) {
                resultMemory.reserveBytes(this, operation.estimateResultBytes(result));
              }
              return result;
            })
        .whenComplete(
            (_, failure) -> {
              pendingCallCount--;
              if (failure != null) {
                // No answer is possible without this target, so the others stop at once.
                closeTargets(Futures.unwrap(failure));
              }
            });
  }

  /** Returns the results of all targets, or the first failure. */
  public <P, R> CompletableFuture<List<R>> callAllTargets(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    return Futures.collectAll(
        IntStream.range(0, targets.size())
            .mapToObj(index -> callTarget(index, operation, request))
            .toList());
  }

  /** Returns the watermarks of each shard. Throws unless every target has answered a call. */
  public List<SnapshotWatermarks> getWatermarks() {
    return targets.stream().flatMap(target -> target.getWatermarks().stream()).toList();
  }

  /** Returns the failure that closed the session, or null while it is open. */
  public @Nullable Throwable getCloseCause() {
    return closeCause;
  }

  /** Stops the session's work and releases its snapshots on every node. */
  public void close() {
    closeTargets(SessionErrors.createCancelledError());
  }

  boolean hasPendingCalls() {
    return pendingCallCount > 0;
  }

  void closeTargets(Throwable cause) {
    if (closeCause == null) {
      closeCause = cause;
      resultMemory.releaseBytes(this);
      cancellation.cancel();
      targets.forEach(target -> target.close(cause));
    }
  }
}
