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
    }
    return minTimesMs;
  }
}
