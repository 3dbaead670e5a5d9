package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.DictionaryCache;
import com.caravel.adrollup.engine.schedule.MemoryPool;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.engine.schedule.Priority;
import java.util.concurrent.CompletableFuture;

/** The memory and sizes that all queries of a node share. Thread-safe. */
public final class Resources {
  private static final long MIN_TABLE_BUDGET_BYTES = 32 << 20;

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
   * Creates a node's resources. Passes share {@code memoryBudgetBytes}; plans, code tables and
   * results get half as much, and the dictionary cache a quarter.
   */
  public Resources(long memoryBudgetBytes, Tuning tuning) {
    this.tuning = tuning;
    memory = new MemoryPool(memoryBudgetBytes);
    pages = new PagePool((long) tuning.runRecordCount() * SpillRun.RECORD_BYTES);
    arrays = new ArrayPool(memoryBudgetBytes / 4);
    maxPassBytes = memoryBudgetBytes / 8 * 3;
    long tableBudgetBytes = Math.max(memoryBudgetBytes, MIN_TABLE_BUDGET_BYTES);
    quota = new MemoryQuota(tableBudgetBytes / 2, tableBudgetBytes);
    dictionaries = new DictionaryCache(tableBudgetBytes / 4);
  }

  public long getReservedBytes() {
    return memory.getReservedBytes() + quota.getReservedBytes();
  }

  public MemoryQuota.Account openAccount() {
    return quota.openAccount();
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
