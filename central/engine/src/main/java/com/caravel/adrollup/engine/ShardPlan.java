package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.aggregate.GroupPrefetcher;
import com.caravel.adrollup.engine.prune.RowPlanner;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.model.query.ReportQuery;

/** The rows that a query reads from one snapshot. Thread-safe; valid while the snapshot is open. */
public final class ShardPlan implements AutoCloseable {
  private static final long FIXED_CPU_NANOS = 50_000;

  final ReportQuery query;
  final ScanSet scanSet;
  final RowPlanner planner;
  final boolean mayReadArchive;
  final GroupPrefetcher prefetcher = new GroupPrefetcher();

  ShardPlan(ReportQuery query, ScanSet scanSet, RowPlanner planner, boolean mayReadArchive) {
    this.planner = planner;
    this.mayReadArchive = mayReadArchive;
    this.query = query;
    this.scanSet = scanSet;
  }

  /** Returns the number of rows that one execution reads. */
  public ScanStats getStats() {
    return scanSet.getStats();
  }

  /** Returns the thread time of one pass over all of the plan's rows, without hashing. */
  public long estimateCpuNanos() {
    return FIXED_CPU_NANOS + scanSet.estimateScanNanos();
  }

  /**
   * Returns whether an execution may read far less than the plan's rows, by pruning or from
   * prefetched groups.
   */
  public boolean maySkipRows(GroupSelection selection) {
    return query.hasLimit()
        || selection.restrictsHashes()
        || selection.kind() == GroupSelection.Kind.PROBE
        || !selection.scope().equals(RowScope.ALL);
  }

  /** Releases the plan's memory, and the groups that executions have kept for later ones. */
  @Override
  public void close() {
    prefetcher.releaseMemory();
    scanSet.getMemory().close();
  }
}
