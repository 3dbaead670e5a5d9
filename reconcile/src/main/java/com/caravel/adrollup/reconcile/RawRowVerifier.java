package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks that a range's raw rows hold each identity once, and as many as its digests record. */
final class RawRowVerifier {
  private static final int BATCH_ROW_COUNT = 8192;

  private final Set<Long> hashesOfCurrentTime = new TreeSet<>();
  private long currentTimeMs;
  private long identityCount;
  private long eventCount;

  private RawRowVerifier() {}

  /**
   * Describes the discrepancy in range, whose digests record expectedIdentityCount, or returns
   * null.
   */
  static @Nullable String findDiscrepancy(
      StoreSnapshot snapshot, TimeRange range, long expectedIdentityCount) {
    RawRowVerifier counts = new RawRowVerifier();
    RowExport export = snapshot.exportRows(ExportRequest.ofTimeRange(range.fromMs(), range.toMs()));
    for (EventBatch batch = export.readBatch(BATCH_ROW_COUNT);
        batch != null;
        batch = export.readBatch(BATCH_ROW_COUNT)) {
      counts.countIdentities(batch);
    }
    long reportedCount =
        snapshot
            .planScans(
                new ScanRequest(
                    null, range.fromMs(), range.toMs(), Set.of(), ScanRequest.SINGLE_BUCKET, true))
            .stream()
            .mapToLong(scan -> scan.isRetraction() ? -scan.getRowCount() : scan.getRowCount())
            .sum();
    if (counts.identityCount == expectedIdentityCount && counts.eventCount == reportedCount) {
      return null;
    }
    return "From %s to %s there are %d identities, of which %d are not void, but the digests record %d and reports count %d"
        .formatted(
            new Timestamp(range.fromMs()),
            new Timestamp(range.toMs()),
            counts.identityCount,
            counts.eventCount,
            expectedIdentityCount,
            reportedCount);
  }

  /**
   * Copies of one identity have one advertiser and time, so an export has them in one run of rows.
   */
  private void countIdentities(EventBatch batch) {
    long[] timesMs = batch.getEventTimesMs();
    long[] hashes = batch.getIdentityHashes();
    boolean[] voidFlags = batch.getVoidFlags();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (timesMs[row] != currentTimeMs) {
        currentTimeMs = timesMs[row];
        hashesOfCurrentTime.clear();
      }
      if (hashesOfCurrentTime.add(hashes[row])) {
        identityCount++;
        eventCount += voidFlags[row] ? 0 : 1;
      }
    }
  }
}
