package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.row.RowBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The append-only list of one section's rows. A view's row count tells a reader its valid prefix.
 */
final class MemtableSection {
  private final int sectionId;
  private final int index;

  /** Pairs of a sort key and a row reference. */
  private volatile long[] entries = new long[8];

  MemtableSection(int sectionId, int index) {
    this.sectionId = sectionId;
    this.index = index;
  }

  int getSectionId() {
    return sectionId;
  }

  /** Returns the number of sections that the memtable had before this one. */
  int getIndex() {
    return index;
  }

  void setRow(int position, long sortKey, int reference) {
    long[] current = entries;
    if (2 * position == current.length) {
      current = Arrays.copyOf(current, 2 * current.length);
      entries = current;
    }
    current[2 * position] = sortKey;
    current[2 * position + 1] = reference;
  }

  /**
   * Selects, from the first rowCount rows, those with a time in [fromMs, toMs).
   *
   * @param sortKeys receives the selected rows' keys, unless it is null
   */
  RowSelection selectRows(int rowCount, long fromMs, long toMs, long @Nullable [] sortKeys) {
    long[] current = entries;
    int[] references = new int[rowCount];
    int selectedCount = 0;
    long minTimeMs = Long.MAX_VALUE;
    long maxTimeMs = Long.MIN_VALUE;
    for (int position = 0; position < rowCount; position++) {
      long timeMs = current[2 * position] >> RowBuffer.KEY_HASH_BITS;
      if (timeMs >= fromMs && timeMs < toMs) {
        if (sortKeys != null) {
          sortKeys[selectedCount] = current[2 * position];
        }
        references[selectedCount++] = (int) current[2 * position + 1];
        minTimeMs = Math.min(minTimeMs, timeMs);
        maxTimeMs = Math.max(maxTimeMs, timeMs);
      }
    }
    return new RowSelection(references, selectedCount, minTimeMs, maxTimeMs);
  }
}
