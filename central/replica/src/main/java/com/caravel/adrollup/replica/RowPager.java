package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenRowsResponse;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Exports the hours of a snapshot that differ from a peer's. One worker at a time may use it. */
final class RowPager implements SnapshotServer.Source {
  private static final int PAGE_ROWS = 32_768;
  private static final long HOUR_MS = 3_600_000;

  private final StoreSnapshot snapshot;
  private final Deque<ExportRequest> remainingRequests = new ArrayDeque<>();
  private long estimatedRowCount;
  private @Nullable RowExport export;

  private RowPager(StoreSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Pins the store and compares digests. Blocks. */
  static RowPager open(ReplicaContext context, OpenRowsRequest request) {
    RowPager pager = new RowPager(context.store().pinSnapshot());
    try {
      pager.selectHours(
          request,
          (double) (request.range().end() - request.range().start())
              / (context.range().end() - context.range().start()));
      return pager;
    } catch (RuntimeException e) {
      pager.close();
      throw e;
    }
  }

  OpenRowsResponse describeSnapshot() {
    return new OpenRowsResponse(snapshot.getCoverage(), estimatedRowCount, snapshot.getRetention());
  }

  /** Returns the pool for {@link #readPage}, which must not make folds wait for the archive. */
  WorkerPool getWorkerPool() {
    return snapshot.hasArchivedRows(Long.MIN_VALUE, Long.MAX_VALUE)
        ? WorkerPool.ARCHIVE
        : WorkerPool.FOLD;
  }

  /** Returns the next encoded batch, or an empty buffer after the last. Blocks. */
  ByteBuffer readPage() {
    EventBatch batch = export == null ? null : export.readBatch(PAGE_ROWS);
    while (batch == null && !remainingRequests.isEmpty()) {
      export = snapshot.exportAllBodies(remainingRequests.remove());
      batch = export.readBatch(PAGE_ROWS);
    }
    return batch == null ? ByteBuffer.allocate(0) : BatchCodec.encode(batch);
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private void selectHours(OpenRowsRequest request, double selectedFraction) {
    Set<HourDigest> peerDigests = new HashSet<>(request.digests());
    boolean previousSelected = false;
    for (HourDigest digest : snapshot.computeHourDigests()) {
      boolean selected = !peerDigests.contains(digest);
      if (selected) {
        long fromMs =
            previousSelected ? remainingRequests.removeLast().fromMs() : digest.hourStartMs();
        remainingRequests.add(
            new ExportRequest(fromMs, digest.hourStartMs() + HOUR_MS, null, request.range()));
        estimatedRowCount += Math.round(digest.rowCount() * selectedFraction);
      }
      previousSelected = selected;
    }
  }
}
