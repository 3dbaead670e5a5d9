package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** One attempt to obtain what a replica lacks, with its progress. Event loop only. */
abstract sealed class Repair permits CubeRemoval, DayRebuild, FileRepair, RowRepair {
  /** How a repair has ended, unless it has failed. */
  enum Result {
    COMPLETED,
    /** The source lacks batches or files that this replica needs. */
    REJECTED,
    /** The source holds missing events only as rollups, so only its whole store can supply them. */
    STORE_REQUIRED
  }

  final ReplicaContext context;

  private final String sourceName;
  private final String unit;
  private final DrainEstimator drainEstimator = new DrainEstimator();
  private long completedCount;
  private long totalCount;

  Repair(ReplicaContext context, String sourceName, String unit) {
    this.context = context;
    this.sourceName = sourceName;
    this.unit = unit;
  }

  abstract CompletableFuture<Result> run();

  final ReplicaStatus.Repair createStatus() {
    return new ReplicaStatus.Repair(
        sourceName,
        unit,
        completedCount,
        totalCount,
        drainEstimator.estimateRemainingMs(
            context.getNowMs(), Math.max(0, totalCount - completedCount)));
  }

  final void recordWork(long count) {
    totalCount += count;
  }

  final void recordProgress(long count) {
    completedCount += count;
  }

  /**
   * Returns whether this replica cannot yet raise its raw floor to that of source. The source then
   * has no rows for some events of its coverage, so only its whole store may bring that coverage.
   */
  final boolean lacksFloorOf(Retention source) {
    return source.rawFloorMs() > context.getRetention().rawFloorMs()
        && !context.holdsRetentionBarrier();
  }

  /** Folds all pages of reader into target, each while the next is read. Returns the final page. */
  final CompletableFuture<ReplicaProtocol.RowPage> foldPages(
      Supplier<CompletableFuture<Message<ReplicaProtocol.RowPage>>> reader, ShardStore target) {
    AtomicReference<CompletableFuture<Message<ReplicaProtocol.RowPage>>> read =
        new AtomicReference<>(reader.get());
    return Futures.repeatWhile(
            context.getLoop(),
            () ->
                Objects.requireNonNull(read.get())
                    .thenCompose(
                        page -> {
                          if (!page.payload().hasRemaining()) {
                            return CompletableFuture.completedFuture(false);
                          }
                          read.set(reader.get());
                          return foldPage(page.payload(), target);
                        }))
        .thenCompose(_ -> Objects.requireNonNull(read.get()))
        .thenApply(Message::body);
  }

  private CompletableFuture<Boolean> foldPage(ByteBuffer payload, ShardStore target) {
    recordProgress(BatchCodec.readRowCount(payload));
    return target
        .waitForCapacity()
        .thenCompose(
            _ ->
                context
                    .getLoop()
                    .offloadMeasured(
                        WorkerPool.FOLD,
                        payload.remaining(),
                        _ -> {},
                        () -> BatchCodec.decode(payload)))
        .thenCompose(batch -> target.fold(List.of(batch), Coverage.EMPTY, Map.of()))
        .thenApply(_ -> true);
  }
}
