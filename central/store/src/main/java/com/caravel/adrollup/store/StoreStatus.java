package com.caravel.adrollup.store;

import org.jspecify.annotations.Nullable;

/**
 * The sizes and counters of a store. Counters start at 0 when the store opens.
 *
 * @param eventCount stored identities whose winning body is not void, flushed or not
 * @param memtableRowCount rows that are not flushed yet
 * @param rawBytes size of the segment files without their deduplication filters
 * @param filterBytes size of the deduplication filters
 * @param runningJobCount compactions and rollup builds in progress
 * @param compactionBacklog partitions whose merge waits for a worker
 * @param pendingDayCount UTC days whose merges and rollups are running, waiting or due soon
 * @param foldTotals the sum of all fold results
 * @param writeError why the store cannot flush or commit at present, as on a full disk; it keeps
 *     trying
 */
public record StoreStatus(
    long eventCount,
    long memtableRowCount,
    int segmentCount,
    long rawBytes,
    long filterBytes,
    long rollupBytes,
    long dictionaryBytes,
    long flushCount,
    long compactionCount,
    int runningJobCount,
    int compactionBacklog,
    int pendingDayCount,
    FoldResult foldTotals,
    @Nullable String writeError,
    @Nullable String corruption) {
  public long sumFileBytes() {
    return rawBytes + filterBytes + rollupBytes + dictionaryBytes;
  }
}
