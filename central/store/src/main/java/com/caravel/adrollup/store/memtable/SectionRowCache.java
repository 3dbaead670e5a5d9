package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.row.RowBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The references and times of the rows of those large sections that reports have read, as arrays. A
 * section's runs are short and linked, so following them costs more than scanning their rows.
 * Readers append the new rows, so each run is followed once, and folds pay nothing. Thread-safe.
 */
final class SectionRowCache {
  /** A smaller section follows its runs in each report. */
  static final int MIN_ROW_COUNT = 256;

  private static final int BYTES_PER_ROW = Integer.BYTES + Long.BYTES;

  /**
   * The first {@code rowCount} rows of a section, oldest first. A successor may share the arrays.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Rows(int[] references, long[] timesMs, int rowCount) {}

  private static final class Entry {
    /** Written under the entry's lock. */
    volatile Rows rows = new Rows(new int[0], new long[0], 0);
  }

  private final Map<Integer, Entry> entriesBySection = new ConcurrentHashMap<>();
  private final AtomicLong byteCount = new AtomicLong();

  long getByteCount() {
    return byteCount.get();
  }

  /** Returns at least the first {@code endRow} rows of a section, which {@code runs} must have. */
  Rows getRows(SectionRuns.View runs, LongBuffer[] chunkKeys, int sectionId, int endRow) {
    Entry entry = entriesBySection.computeIfAbsent(sectionId, _ -> new Entry());
    if (entry.rows.rowCount < endRow) {
      synchronized (entry) {
        if (entry.rows.rowCount < endRow) {
          entry.rows = appendRows(entry.rows, runs, chunkKeys, sectionId);
        }
      }
    }
    return entry.rows;
  }

  private Rows appendRows(
      Rows known, SectionRuns.View runs, LongBuffer[] chunkKeys, int sectionId) {
    int rowCount = runs.countRows(sectionId);
    boolean fits = rowCount <= known.references.length;
    int capacity = rowCount + rowCount / 2;
    int[] references = fits ? known.references : Arrays.copyOf(known.references, capacity);
    long[] timesMs = fits ? known.timesMs : Arrays.copyOf(known.timesMs, capacity);
    byteCount.addAndGet((long) BYTES_PER_ROW * (references.length - known.references.length));
    int[] startRow = {rowCount};
    runs.forEachRun(
        sectionId,
        known.rowCount,
        rowCount,
        (_, firstReference, count) -> {
          startRow[0] -= count;
          for (int index = 0; index < count; index++) {
            references[startRow[0] + index] = firstReference + index;
          }
        });
    // In a pass of their own, the cache misses of the keys overlap.
    for (int row = known.rowCount; row < rowCount; row++) {
      LongBuffer keys = chunkKeys[references[row] >>> Memtable.CHUNK_ROW_BITS];
      timesMs[row] = keys.get(Memtable.getChunkRow(references[row])) >> RowBuffer.KEY_HASH_BITS;
    }
    return new Rows(references, timesMs, rowCount);
  }
}
