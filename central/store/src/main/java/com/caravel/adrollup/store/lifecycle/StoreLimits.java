package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.compaction.CompactionPolicy;

/**
 * The store's settings, with those that are 0 derived from the maximum heap size.
 *
 * @param maxMemtableRows the size to which a memtable may grow while the previous one is flushed
 */
record StoreLimits(
    long flushIntervalMs,
    int memtableRows,
    int maxMemtableRows,
    long dictionaryBytes,
    long rollupMemoryBytes,
    CompactionPolicy compactionPolicy) {
  /** Two memtables of about 110 bytes per row then take up to a fifth of the heap. */
  private static final int HEAP_BYTES_PER_MEMTABLE_ROW = 1024;

  private static final int MAX_DERIVED_MEMTABLE_ROWS = 2_000_000;
  private static final int MAX_MEMTABLE_GROWTH = 4;
  private static final int MAX_ROWS = 100_000_000;
  private static final long MAX_DICTIONARY_BYTES = 8L << 30;

  static StoreLimits fromSettings(Settings settings) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    int memtableRows = settings.get(StoreSettings.MEMTABLE_ROWS);
    long dictionaryBytes = settings.get(StoreSettings.DICTIONARY_SIZE);
    long heapLimitedRows = Math.min(heapBytes / HEAP_BYTES_PER_MEMTABLE_ROW, MAX_ROWS);
    int flushRows =
        memtableRows > 0
            ? Math.min(memtableRows, MAX_ROWS)
            : Math.clamp(heapLimitedRows, 1, MAX_DERIVED_MEMTABLE_ROWS);
    return new StoreLimits(
        Math.max(1, settings.get(StoreSettings.FLUSH_INTERVAL).toMillis()),
        flushRows,
        Math.clamp(heapLimitedRows, flushRows, MAX_MEMTABLE_GROWTH * flushRows),
        Math.min(dictionaryBytes > 0 ? dictionaryBytes : heapBytes / 3, MAX_DICTIONARY_BYTES),
        Math.min(heapBytes / 24, 512 << 20),
        new CompactionPolicy(
            Math.clamp(settings.get(StoreSettings.SEGMENT_ROWS).longValue(), 2, MAX_ROWS),
            settings.get(StoreSettings.ROLLUP_MIN_ROWS)));
  }
}
