package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A blocking function of each shard's snapshot, with JSON-mapped parameters and results. */
public final class SnapshotOperation<P extends SnapshotOperation.Read<R>, R>
    extends ShardOperation<P, R> {
  /** The parameters of an operation, which define what it reads. */
  public interface Read<R> {
    /** Returns the result of one shard that had the events of all results. */
    R mergeResults(List<R> results);
  }

  /** Computes one shard's result. */
  public interface Reader<P, R> {
    R readSnapshot(P parameters, StoreSnapshot snapshot) throws IOException;
  }

  private final EventLoop loop;
  private final Executor executor;
  private final Reader<P, R> reader;

  /** Creates an operation that runs reader, and merges results, on executor. */
  public SnapshotOperation(
      String name,
      Class<P> parameterType,
      Class<R> resultType,
      EventLoop loop,
      Executor executor,
      Reader<P, R> reader) {
    super(name, parameterType, Codec.ofJson(resultType));
    this.loop = loop;
    this.executor = executor;
    this.reader = reader;
  }

  @Override
  public CompletableFuture<ShardTask<R>> planTask(ShardRequest<P> request, StoreSnapshot snapshot) {
    return CompletableFuture.completedFuture(
        new ShardTask<>(
            0,
            _ ->
                runTask(
                    loop, executor, () -> reader.readSnapshot(request.parameters(), snapshot))));
  }

  @Override
  public CompletableFuture<R> gatherResult(ShardRequest<P> request, ClusterSession session) {
    return session
        .callAllTargets(this, request)
        .thenCompose(
            results -> runTask(loop, executor, () -> request.parameters().mergeResults(results)));
  }

  /** Runs task on executor. The result completes on loop. */
  public static <T> CompletableFuture<T> runTask(
      EventLoop loop, Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.haltOnFailure(
        CompletableFuture.runAsync(
            () -> loop.execute(Futures.callDeferred(task, result)), executor));
    return result;
  }

  /**
   * Throws an error that sends the operation to another replica if snapshot is behind
   * minWatermarkMsByGroup.
   */
  public static void checkWatermarks(
      StoreSnapshot snapshot, Map<String, Long> minWatermarkMsByGroup) {
    minWatermarkMsByGroup.forEach(
        (group, minWatermarkMs) -> {
          if (snapshot.getWatermarksMs().getOrDefault(group, SnapshotWatermarks.NO_WATERMARK)
              < minWatermarkMs) {
            throw StatementGate.createError("the replica is behind on group=" + group);
          }
        });
  }
}
