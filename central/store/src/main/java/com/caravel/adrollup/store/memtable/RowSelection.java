package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.row.RowBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Collects the references of the memtable rows with a time in [fromMs, toMs). */
final class RowSelection {
  private final long fromMs;
  private final long toMs;
  private int[] references;
  private final long[] sortKeys;
  private int rowCount;
  private long minTimeMs = Long.MAX_VALUE;
  private long maxTimeMs = Long.MIN_VALUE;

  RowSelection(long fromMs, long toMs, int maxRowCount, boolean keepsSortKeys) {
    this.fromMs = fromMs;
    this.toMs = toMs;
    sortKeys = new long[keepsSortKeys ? maxRowCount : 0];
    references = new int[maxRowCount];
  }

  /** Considers count rows from firstReference, given the sort keys of each chunk. */
  void addRun(LongBuffer[] chunkKeys, int firstReference, int count) {
    LongBuffer keys = chunkKeys[firstReference >>> Memtable.CHUNK_ROW_BITS];
    int firstRow = Memtable.getChunkRow(firstReference);
    for (int index = 0; index < count; index++) {
      long sortKey = keys.get(firstRow + index);
      long timeMs = sortKey >> RowBuffer.KEY_HASH_BITS;
      if (timeMs >= fromMs && timeMs < toMs) {
        if (rowCount < sortKeys.length) {
          sortKeys[rowCount] = sortKey;
        }
        addRow(firstReference + index, timeMs);
      }
    }
  }

  /** Considers the rows [startRow, endRow), which must fit in maxRowCount, without sort keys. */
  void addRows(SectionRowCache.Rows rows, int startRow, int endRow) {
    int count = rowCount;
    long minMs = minTimeMs;
    long maxMs = maxTimeMs;
    for (int row = startRow; row < endRow; row++) {
      long timeMs = rows.timesMs()[row];
      if (timeMs >= fromMs && timeMs < toMs) {
        references[count++] = rows.references()[row];
        minMs = Math.min(minMs, timeMs);
        maxMs = Math.max(maxMs, timeMs);
      }
    }
    rowCount = count;
    minTimeMs = minMs;
    maxTimeMs = maxMs;
  }

  /** Adds a row without its sort key, even beyond the initial maxRowCount. */
  void addRow(int reference, long timeMs) {
    if (rowCount == references.length) {
      references = Arrays.copyOf(references, 2 * rowCount + 1);
    }
    references[rowCount++] = reference;
    minTimeMs = Math.min(minTimeMs, timeMs);
    maxTimeMs = Math.max(maxTimeMs, timeMs);
  }

  /** Returns an array whose first {@link #getRowCount} elements are valid. */
  int[] getReferences() {
    return references;
  }

  /** Returns the key of each of the references, if the selection keeps sort keys. */
  long[] getSortKeys() {
    return sortKeys;
  }

  int getRowCount() {
    return rowCount;
  }

  long getMinTimeMs() {
    return minTimeMs;
  }

  long getMaxTimeMs() {
    return maxTimeMs;
  }
}
