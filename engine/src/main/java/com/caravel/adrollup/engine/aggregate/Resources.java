package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.schedule.MemoryPool;

/** The memory and sizes that all queries of a node share. Thread-safe. */
public final class Resources {
  final Tuning tuning;
  final MemoryPool memory;
  final PagePool pages;
  final ArrayPool arrays;

  /** The most that one pass reserves: two such passes can run beside the small queries. */
  final long maxPassBytes;

  public Resources(long memoryBudgetBytes, Tuning tuning) {
    this.tuning = tuning;
    memory = new MemoryPool(memoryBudgetBytes);
    pages = new PagePool((long) tuning.runRecordCount() * SpillRun.RECORD_BYTES);
    arrays = new ArrayPool(memoryBudgetBytes / 4);
    maxPassBytes = memoryBudgetBytes / 8 * 3;
  }

  public long getReservedBytes() {
    return memory.getReservedBytes();
  }
}
