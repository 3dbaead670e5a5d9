package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.transport.MemoryBudget;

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
  /** A row with a 16-byte id takes about 110 bytes. The rest is for the sort of a flush. */
  private static final int HEAP_BYTES_PER_MEMTABLE_ROW = 144;

  /** The peak of {@link Dictionary#makeImmutable}. */
  private static final int CONVERSION_BYTES_PER_TUPLE = 24;

  private static final int MAX_DERIVED_MEMTABLE_ROWS = 2_000_000;
  private static final int MAX_MEMTABLE_GROWTH = 4;
  private static final int MAX_ROWS = 100_000_000;
  private static final long MAX_DICTIONARY_BYTES = 8L << 30;

  /**
   * Keeps generations within half of direct memory, whose limit is the heap size. Buffers grow by
   * half, so an ended generation takes up to 1.5 times dictionaryBytes until it is converted, and
   * the live one up to 2.5 times while it copies a buffer.
   */
  private static final int DICTIONARY_HEAP_DIVISOR = 8;

  /** Creates the limits of a store whose own and pinned memtables may take memtableBytes. */
  static StoreLimits fromSettings(Settings settings, long memtableBytes) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    int memtableRows = settings.get(StoreSettings.MEMTABLE_ROWS);
    long dictionaryBytes = settings.get(StoreSettings.DICTIONARY_SIZE);
    long maxDictionaryBytes = Math.min(heapBytes / DICTIONARY_HEAP_DIVISOR, MAX_DICTIONARY_BYTES);
    int heapLimitedRows =
        Math.clamp(
            MemtablePins.getMaxMemtableBytes(memtableBytes) / HEAP_BYTES_PER_MEMTABLE_ROW,
            1,
            MAX_ROWS);
    int flushRows =
        Math.min(memtableRows > 0 ? memtableRows : MAX_DERIVED_MEMTABLE_ROWS, heapLimitedRows);
    return new StoreLimits(
        Math.max(1, settings.get(StoreSettings.FLUSH_INTERVAL).toMillis()),
        flushRows,
        Math.clamp(heapLimitedRows, flushRows, MAX_MEMTABLE_GROWTH * flushRows),
        dictionaryBytes > 0 ? Math.min(dictionaryBytes, maxDictionaryBytes) : maxDictionaryBytes,
        Math.min(MemoryBudget.COMPACTION.getBytes() / Compactor.MAX_RUNNING_JOBS, 512 << 20),
        new CompactionPolicy(
            Math.clamp(settings.get(StoreSettings.SEGMENT_ROWS).longValue(), 2, MAX_ROWS),
            settings.get(StoreSettings.ROLLUP_MIN_ROWS),
            settings.getMillis(StoreSettings.CUTOFF_PERIOD) > 0));
  }

  /**
   * Returns whether the generation has reached its direct memory, or the heap of its conversion.
   */
  boolean isDictionaryFull(Dictionary dictionary) {
    long tupleCount = dictionary.getMaxTupleCount();
    return dictionary.getMemoryBytes() > dictionaryBytes
        || tupleCount * CONVERSION_BYTES_PER_TUPLE > MemoryBudget.DICTIONARY_CONVERSION.getBytes();
  }
}
