package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.DictionaryCache;
import com.caravel.adrollup.engine.schedule.MemoryPool;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.concurrent.CompletableFuture;

/** The memory and sizes that all queries of a node share. Thread-safe. */
public final class Resources {
  private static final long MIN_TABLE_BUDGET_BYTES = 32 << 20;

  /** A key and all of its sums. */
  private static final int TABLE_BYTES_PER_GROUP = 80;

  final Tuning tuning;
  final MemoryPool memory;
  final PagePool pages;
  final ArrayPool arrays;
  private final MemoryQuota quota;
  private final DictionaryCache dictionaries;

  /** The most that one pass reserves: two such passes can run beside the small queries. */
  final long maxPassBytes;

  private long leasedBytes;

  /** Memory that a query keeps between its passes. Closing it twice has no effect. */
  record Lease(long byteCount, CompletableFuture<Boolean> closed) {
    void close() {
      closed.complete(true);
    }
  }

  /**
   * Creates resources whose passes share {@code memoryBudgetBytes}. Plans, code tables and results
   * get as much again, and the dictionary cache a quarter.
   */
  public Resources(long memoryBudgetBytes, Tuning tuning) {
    this(
        memoryBudgetBytes,
        Math.max(memoryBudgetBytes, MIN_TABLE_BUDGET_BYTES) / 4,
        Math.max(memoryBudgetBytes, MIN_TABLE_BUDGET_BYTES),
        tuning);
  }

  private Resources(long memoryBudgetBytes, long dictionaryBytes, long resultBytes, Tuning tuning) {
    this.tuning = tuning;
    memory = new MemoryPool(memoryBudgetBytes);
    pages = new PagePool((long) tuning.runRecordCount() * SpillRun.RECORD_BYTES);
    arrays = new ArrayPool(memoryBudgetBytes / 4);
    maxPassBytes = memoryBudgetBytes / 8 * 3;
    quota = new MemoryQuota(resultBytes / 2, resultBytes);
    dictionaries = new DictionaryCache(dictionaryBytes);
  }

  /** Creates the resources that a central node's {@link MemoryBudget} allows. */
  public static Resources createForNode() {
    // Idle arrays and the dictionary cache each add a quarter of the passes' memory.
    long passBytes = MemoryBudget.QUERY_PASSES.getBytes() / 3 * 2;
    return new Resources(
        passBytes, passBytes / 4, MemoryBudget.SHARD_RESULTS.getBytes(), Tuning.DEFAULT);
  }

  /** Returns the most threads whose hash tables fit in one pass. */
  public int getMaxWorkerCount() {
    return Math.clamp(
        maxPassBytes / tuning.localGroupCount() / TABLE_BYTES_PER_GROUP, 1, Integer.MAX_VALUE);
  }

  public long getReservedBytes() {
    return memory.getReservedBytes() + quota.getReservedBytes();
  }

  public MemoryQuota.Account openAccount() {
    return quota.openAccount();
  }

  public MemoryPool getPassMemory() {
    return memory;
  }

  public Tuning getTuning() {
    return tuning;
  }

  public DictionaryCache getDictionaries() {
    return dictionaries;
  }

  /**
   * Leases up to {@code maxBytes}. All leases together get what one pass may have, so passes can
   * always run. Those of a backlog get a third of that, which leaves room for other queries.
   */
  Lease leaseMemory(long maxBytes, Priority priority) {
    long limitBytes = priority == Priority.LOW ? maxPassBytes / 3 : maxPassBytes;
    Lease lease = new Lease(addLeasedBytes(maxBytes, limitBytes), new CompletableFuture<>());
    var _ =
        memory
            .runWithReservation(lease.byteCount(), Priority.NORMAL, lease::closed)
            .thenRun(() -> addLeasedBytes(-lease.byteCount(), limitBytes));
    return lease;
  }

  private synchronized long addLeasedBytes(long maxBytes, long limitBytes) {
    long addedBytes = Math.min(maxBytes, Math.max(0, limitBytes - leasedBytes));
    leasedBytes += addedBytes;
    return addedBytes;
  }
}
