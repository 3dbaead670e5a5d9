package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadRowsRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Folds a peer's rows of every hour whose digest differs, and then adopts the peer's coverage. It
 * is a union, so it runs beside the normal fold, and an interruption harms nothing.
 */
final class RowRepair extends Repair {
  private long nextPageIndex;
  private boolean filesRequired;
  private CompletableFuture<?> previousFold = CompletableFuture.allOf();

  RowRepair(ReplicaContext context, PeerMonitor source) {
    super(context, source, "rows");
  }

  @Override
  CompletableFuture<Boolean> copySnapshot() {
    return context
        .getLoop()
        .offload(WorkerPool.FOLD, this::computeDigests)
        .thenCompose(
            digests ->
                callSource(
                    ReplicaProtocol.OPEN_ROWS,
                    new OpenRowsRequest(sessionId, context.range(), digests)))
        .thenCompose(
            response -> {
              checkRowsSuffice(response.body().retention());
              recordSnapshot(response.body().coverage(), response.body().estimatedRowCount());
              return Futures.repeatWhile(context.getLoop(), this::copyPage);
            })
        // Only now does the store hold every event of that coverage.
        .thenCompose(_ -> context.store().fold(List.of(), getCoverage(), Map.of()))
        .thenApply(_ -> true);
  }

  /** Returns whether the copy failed because the peer holds missing events only as rollups. */
  boolean requiresFiles() {
    return filesRequired;
  }

  private void checkRowsSuffice(Retention peer) {
    filesRequired =
        peer.rawFloorMs() > peer.rollupFloorMs()
            && peer.rawFloorMs() > context.getRetention().rawFloorMs()
            && !context.holdsRetentionBarrier();
    if (filesRequired) {
      throw new IllegalStateException(
          "The peer has only rollups before rawFloorMs=" + peer.rawFloorMs());
    }
  }

  private List<HourDigest> computeDigests() {
    try (StoreSnapshot snapshot = context.store().pinSnapshot()) {
      return snapshot.computeHourDigests();
    }
  }

  /** Reads a page while the previous one is folded. Returns false once nothing is left to fold. */
  private CompletableFuture<Boolean> copyPage() {
    if (context.store().getCoverage().containsAll(getCoverage())) {
      return CompletableFuture.completedFuture(false);
    }
    return callSource(ReplicaProtocol.READ_ROWS, new ReadRowsRequest(sessionId, nextPageIndex++))
        .thenCombine(
            previousFold,
            (page, _) -> {
              if (page.payload().hasRemaining()) {
                recordProgress(BatchCodec.readRowCount(page.payload()));
                previousFold =
                    context
                        .getLoop()
                        .offload(WorkerPool.FOLD, () -> BatchCodec.decode(page.payload()))
                        .thenCompose(
                            batch ->
                                context.store().fold(List.of(batch), Coverage.EMPTY, Map.of()));
              }
              return page.payload().hasRemaining();
            });
  }
}
