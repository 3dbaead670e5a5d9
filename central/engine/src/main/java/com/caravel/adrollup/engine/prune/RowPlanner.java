package com.caravel.adrollup.engine.prune;

import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.RowCondition;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Selects the rows of one snapshot that a query reads. Thread-safe. */
@FunctionalInterface
public interface RowPlanner {
  /**
   * Plans the keys and range of {@code query}, with {@code condition} in place of its filter.
   *
   * @param nonZeroSums if not empty, events in which all of these are 0 may be left out
   */
  CompletableFuture<ScanSet> planRows(
      ReportQuery query,
      RowCondition condition,
      Set<Metric> nonZeroSums,
      Job job,
      MemoryQuota.Account memory);
}
