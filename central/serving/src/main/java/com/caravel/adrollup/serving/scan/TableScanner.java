package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs reports on the serving tables of one node. Thread-safe. */
public interface TableScanner {
  long NO_SEARCH = 0;

  /**
   * Computes {@code selection} of the groups of {@code reads} plus {@code deltas}, as a shard would
   * that held those events. The result completes on a pool thread, after the last read of a table.
   *
   * @param deltas signed sums, which are added before any condition on sums, bound or ranking. They
   *     start with the key columns of {@code query}, have passed its filter, and have its required
   *     sums and {@code events}. Further key columns are ignored. With them, the tables must again
   *     be the sums of some set of events.
   * @param searchId {@link #NO_SEARCH}, or a random number for the calls of one report. Calls with
   *     the same number, tables and deltas must differ only in their selections, and may then share
   *     scans.
   */
  CompletableFuture<PartialResult> computeGroups(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      long searchId,
      Job job);

  /** Works like the other overload, for a call that shares no scan. */
  default CompletableFuture<PartialResult> computeGroups(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      Job job) {
    return computeGroups(query, selection, reads, deltas, NO_SEARCH, job);
  }

  /**
   * Returns the 64-bit hashes of at least the values that the groups of {@code reads} have for a
   * dimension of {@code group_by}. It reads only dictionaries. Call it on a worker.
   *
   * @return nothing if there are more than {@code maxCount}
   */
  Optional<long[]> hashValues(ReportQuery query, int keyIndex, List<TableRead> reads, int maxCount);

  /**
   * Works like {@link #computeGroups} for a selection of all groups in a range of hashes. For each
   * combination of all keys but the last, it returns the number of groups as {@code events}.
   */
  CompletableFuture<PartialResult> countGroups(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      Job job);
}
