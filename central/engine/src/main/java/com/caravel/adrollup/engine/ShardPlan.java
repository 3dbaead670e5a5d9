package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.aggregate.GroupPrefetcher;
import com.caravel.adrollup.engine.prune.RowPlanner;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;

/** The rows that a query reads from one snapshot. Thread-safe; valid while the snapshot is open. */
public final class ShardPlan implements AutoCloseable {
  private static final long FIXED_CPU_NANOS = 50_000;
  private static final long BASE_NANOS_PER_UNIT = 2;
  private static final long NANOS_PER_UNIT_AND_GROUP = 2;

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

  /** Returns the CPU time of one execution, over all threads, to within a small factor. */
  public long estimateCpuNanos() {
    long groupCount =
        query.getGroupDimensions().stream().map(Dimension::getGroup).distinct().count();
    return FIXED_CPU_NANOS
        + scanSet.getWorkUnits() * (BASE_NANOS_PER_UNIT + NANOS_PER_UNIT_AND_GROUP * groupCount);
  }

  /** Releases the plan's memory, and the groups that executions have kept for later ones. */
  @Override
  public void close() {
    prefetcher.releaseMemory();
    scanSet.getMemory().close();
  }
}
