package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.row.RowBuffer;
import java.util.Arrays;

/**
 * The earliest time of saving in each chunk of a memtable. Readers compute it on demand, so folds
 * pay nothing for it. Thread-safe.
 */
final class ChunkSavedTimes {
  private long[] minTimesMs = new long[0];
  private int knownCount;
  private long overallMinTimeMs = Long.MAX_VALUE;

  /** Returns an array whose first {@code chunkCount} elements are those of {@code chunks}. */
  synchronized long[] getMinTimesMs(RowBuffer[] chunks, int chunkCount) {
    if (minTimesMs.length < chunkCount) {
      minTimesMs = Arrays.copyOf(minTimesMs, chunks.length);
    }
    for (; knownCount < chunkCount; knownCount++) {
      RowBuffer rows = chunks[knownCount];
      long minTimeMs = Long.MAX_VALUE;
      for (int row = 0; row < rows.getRowCount(); row++) {
        minTimeMs = Math.min(minTimeMs, rows.getSavedAtMs(row));
      }
      minTimesMs[knownCount] = minTimeMs;
      overallMinTimeMs = Math.min(overallMinTimeMs, minTimeMs);
    }
    return minTimesMs;
  }

  /**
   * Returns false only if none of the first {@code chunkCount} chunks has a row saved before {@code
   * cutoffMs}.
   */
  synchronized boolean mayHaveEarlierRows(RowBuffer[] chunks, int chunkCount, long cutoffMs) {
    var _ = getMinTimesMs(chunks, chunkCount);
    return overallMinTimeMs < cutoffMs;
  }
}
