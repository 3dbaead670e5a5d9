package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.CostModel;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryPool;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.serving.dictionary.UnionCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The threads, memory and statistics of one call of a {@link TableEngine}. Thread-safe. */
final class ScanContext {
  final Job job;
  final int parallelism;
  final Tuning tuning;
  final MemoryQuota.Account memory;
  final UnionCache unions;

  private final ObjectPool<LeafScanner> scanners;
  private final MemoryPool passMemory;
  private ScanStats stats = ScanStats.NONE;
  private long passBytes;
  private volatile Optional<PartialResult> allGroups = Optional.empty();
  private final List<MemoryQuota.Account> accounts = new ArrayList<>();

  ScanContext(
      Job job,
      int parallelism,
      Resources resources,
      UnionCache unions,
      ObjectPool<LeafScanner> scanners) {
    this.job = job;
    this.parallelism = parallelism;
    this.unions = unions;
    this.scanners = scanners;
    tuning = resources.getTuning();
    memory = resources.openAccount();
    passMemory = resources.getPassMemory();
  }

  /** Opens an account that can be closed before this call ends. */
  synchronized MemoryQuota.Account openAccount() {
    accounts.add(memory.openSibling());
    return accounts.getLast();
  }

  /** Reserves memory for larger tables of groups, from the budget of the shards' hash tables. */
  synchronized boolean tryReserveTables(long byteCount) {
    boolean fits = passMemory.tryReserve(byteCount);
    passBytes += fits ? byteCount : 0;
    return fits;
  }

  /** Releases all reservations. No task may be running. */
  void releaseMemory() {
    memory.close();
    accounts.forEach(MemoryQuota.Account::close);
    if (passBytes > 0) {
      passMemory.releaseBytes(passBytes);
    }
  }

  /** Lends a scanner to {@code action}, and counts what it reads. */
  <T> T runScanner(Function<LeafScanner, T> action) {
    LeafScanner scanner = scanners.acquire();
    T result = action.apply(scanner);
    addStats(scanner.takeStats());
    scanners.release(scanner);
    return result;
  }

  synchronized ScanStats getStats() {
    return stats;
  }

  /** Returns the {@link GroupCollector#buildAllGroups} of the call's last pass. */
  Optional<PartialResult> getAllGroups() {
    return allGroups;
  }

  void setAllGroups(PartialResult groups) {
    allGroups = Optional.of(groups);
  }

  /** Asks admission control for a scan of {@code rowCount} rows. */
  CompletableFuture<?> admitWork(long rowCount) {
    return job.getControl().admitWork(CostModel.estimateScanNanos(rowCount, 0));
  }

  void recordWork(long rowCount) {
    job.getControl().recordWork(CostModel.estimateScanNanos(rowCount, 0));
  }

  private synchronized void addStats(ScanStats added) {
    stats = stats.plus(added);
  }
}
