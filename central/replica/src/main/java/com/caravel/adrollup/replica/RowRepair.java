package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsResponse;
import com.caravel.adrollup.replica.ReplicaProtocol.RowPage;
import com.caravel.adrollup.store.RowSummary;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Folds the rows in which a peer's {@link RowSummary} differs, and then adopts the peer's coverage.
 * It is a union, so it runs beside the normal fold, and an interruption harms nothing.
 */
final class RowRepair extends Repair {
  /**
   * Allows for skewed clocks, and for the time between the saving of a batch and its
   * acknowledgement.
   */
  private static final long SAVED_TIME_MARGIN_MS = 120_000;

  private final PeerMonitor source;
  private final PeerSession session;
  private final BooleanSupplier isUnnecessary;
  private Coverage coverage;
  private boolean hasSkippedRows;

  /** Once isUnnecessary, the repair ends without the remaining rows and the peer's coverage. */
  RowRepair(ReplicaContext context, PeerMonitor source, BooleanSupplier isUnnecessary) {
    super(context, source.getNodeName(), "rows");
    this.source = source;
    this.isUnnecessary = isUnnecessary;
    session = new PeerSession(context, source);
    coverage = source.getCoverage();
  }

  /** Returns the batches that this repair is expected to supply. */
  Coverage getCoverage() {
    return coverage;
  }

  @Override
  CompletableFuture<Result> run() {
    RowSummary.Buckets buckets = selectBuckets();
    return context
        .store()
        .pinSnapshot()
        .retainFor(StoreSnapshot.Reader.INTERACTIVE)
        .thenCompose(
            snapshot ->
                context
                    .getLoop()
                    .offload(RowPager.selectPool(snapshot), () -> snapshot.summarizeRows(buckets))
                    .whenComplete((_, _) -> snapshot.close()))
        .thenCompose(
            summary ->
                session.callPeer(
                    ReplicaProtocol.OPEN_ROWS,
                    new OpenRowsRequest(session.getId(), context.range(), summary)))
        .thenCompose(response -> copyRows(response.body()))
        .whenComplete((_, _) -> session.close());
  }

  /**
   * Both replicas have all batches of a group that were saved before both watermarks. A wrong
   * choice costs only time, because the digests of hours cover all earlier rows.
   */
  private RowSummary.Buckets selectBuckets() {
    long nowMs = context.environment().clock().getWallTimeMs();
    long fromMs = nowMs;
    Coverage local = context.store().getCoverage();
    for (Map<String, Long> watermarksMs :
        List.of(context.store().getWatermarksMs(), source.getWatermarksMs())) {
      for (var entry : watermarksMs.entrySet()) {
        if (!local.filterByGroup(entry.getKey()).equals(coverage.filterByGroup(entry.getKey()))) {
          fromMs = Math.min(fromMs, entry.getValue());
        }
      }
    }
    return RowSummary.Buckets.divideRange(
        fromMs - SAVED_TIME_MARGIN_MS, nowMs + SAVED_TIME_MARGIN_MS);
  }

  private CompletableFuture<Result> copyRows(OpenRowsResponse snapshot) {
    if (lacksFloorOf(snapshot.retention())) {
      return CompletableFuture.completedFuture(Result.STORE_REQUIRED);
    }
    coverage = snapshot.coverage();
    recordWork(snapshot.estimatedRowCount());
    return session
        .keepOpenDuring(
            Futures.collectAll(
                IntStream.range(0, ReplicaProtocol.ROW_CURSOR_COUNT)
                    .mapToObj(index -> copyCursor(snapshot.snapshotId(), index))
                    .toList()))
        // Only now does the store hold every event of that coverage.
        .thenCompose(
            _ ->
                hasSkippedRows
                    ? CompletableFuture.completedFuture(Result.COMPLETED)
                    : context
                        .store()
                        .fold(List.of(), coverage, Map.of())
                        .thenApply(_ -> Result.COMPLETED));
  }

  /** Stops early once mirrors have supplied the coverage, or the repair is unnecessary. */
  private CompletableFuture<RowPage> copyCursor(long snapshotId, int cursorIndex) {
    var reader = session.createPageReader(snapshotId, cursorIndex);
    return foldPages(
        () -> {
          hasSkippedRows |=
              context.store().getCoverage().containsAll(coverage) || isUnnecessary.getAsBoolean();
          return hasSkippedRows
              ? CompletableFuture.completedFuture(Message.of(new RowPage(null)))
              : reader.get();
        },
        context.store());
  }
}
