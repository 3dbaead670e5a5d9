package com.caravel.adrollup.export.report;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.export.StepLoop;
import com.caravel.adrollup.export.spill.ExternalSorter;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.report.ComparisonJoin;
import com.caravel.adrollup.query.report.ReportComposer;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes a report of any size on the snapshots of one session. It fetches one range of group
 * hashes at a time, which holds all parts of its groups, and spills it as a sorted run. One step
 * runs at a time.
 */
final class ReportComputation {
  /** The share of the progress that fetching accounts for; merging is the rest. */
  private static final double FETCH_SHARE = 0.7;

  private final EventLoop loop;
  private final ReportComposer composer;
  private final QueryAttempt attempt;
  private final ReportQuery query;

  /** The query, followed by that of its comparison range if it has one. */
  private final List<ReportQuery> rangeQueries;

  private final ExternalSorter sorter;
  private final long maxReportRows;
  private final Deque<GroupSelection> pendingRanges = new ArrayDeque<>();
  private ScanStats stats = ScanStats.NONE;
  private long groupCount;
  private volatile double progress;

  ReportComputation(
      NodeEnvironment environment,
      ReportComposer composer,
      QueryAttempt attempt,
      ReportQuery query,
      ExternalSorter sorter) {
    this.loop = environment.loop();
    this.composer = composer;
    this.attempt = attempt;
    this.query = query;
    this.sorter = sorter;
    rangeQueries =
        query.options().comparisonRange() == null
            ? List.of(query)
            : List.of(query, ComparisonJoin.createPreviousQuery(query));
    maxReportRows = environment.settings().get(ExportSettings.MAX_REPORT_ROWS);
  }

  /**
   * Fills the sorter's output, with at most {@code maxRoundRows} rows from all shards in memory.
   */
  CompletableFuture<ResultSummary> computeReport(int maxRoundRows) {
    pendingRanges.add(
        GroupSelection.ofHashRange(
            0,
            GroupHash.LIMIT,
            maxRoundRows / rangeQueries.size() / attempt.getSession().getTargetCount()));
    return fetchRemainingRanges()
        .thenCompose(
            _ ->
                StepLoop.repeatStep(
                    loop,
                    WorkerPool.BACKGROUND,
                    attempt.getSession().getCancellation(),
                    this::mergeBlock))
        .thenCompose(_ -> composer.computeSummary(query, attempt.getSession()))
        .thenCompose(
            summary -> {
              stats = stats.plus(summary.stats());
              return loop.offload(
                  WorkerPool.BACKGROUND,
                  () -> JsonReportWriter.createSummary(query, groupCount, summary));
            })
        .thenApply(
            summary ->
                new ResultSummary(
                    Math.max(0, sorter.getFinalRowCount() - query.options().offset()),
                    groupCount > sorter.getFinalRowCount(),
                    summary,
                    attempt.checkCompleteness(),
                    attempt.createStats(stats)));
  }

  /** Returns the completed share of the work, from 0 to 1. Thread-safe. */
  double getProgress() {
    return progress;
  }

  private CompletableFuture<Empty> fetchRemainingRanges() {
    GroupSelection range = pendingRanges.poll();
    if (range == null) {
      return CompletableFuture.completedFuture(new Empty());
    }
    return Futures.collectAll(
            rangeQueries.stream()
                .map(
                    rangeQuery ->
                        composer.operation().gatherGroups(rangeQuery, range, attempt.getSession()))
                .toList())
        .thenCompose(
            results -> {
              // A report that is not complete enough fails before most of its work.
              var _ = attempt.checkCompleteness();
              stats =
                  results.stream()
                      .map(PartialResult::getStats)
                      .reduce(ScanStats.NONE, ScanStats::plus);
              return loop.offload(WorkerPool.BACKGROUND, () -> processRange(range, results));
            })
        .thenCompose(_ -> fetchRemainingRanges());
  }

  private Empty processRange(GroupSelection range, List<PartialResult> results) throws IOException {
    long omittedCount =
        results.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElseThrow();
    if (omittedCount > 0) {
      checkRowCount(query.having().isEmpty() ? omittedCount : 0);
      range.splitRange(omittedCount).reversed().forEach(pendingRanges::addFirst);
    } else {
      PartialResult groups =
          results.size() == 1
              ? results.getFirst()
              : ComparisonJoin.joinGroups(query, results.getFirst(), results.getLast());
      PartialResult acceptedGroups = ResultFinisher.applyHaving(query, groups);
      groupCount += acceptedGroups.getRowCount();
      checkRowCount(groupCount);
      sorter.addRun(acceptedGroups);
      progress = FETCH_SHARE * range.hashEnd() / GroupHash.LIMIT;
    }
    return new Empty();
  }

  private boolean mergeBlock() throws IOException {
    progress =
        FETCH_SHARE
            + (1 - FETCH_SHARE)
                * (double) sorter.getOutput().getRowCount()
                / (double) Math.max(1, sorter.getFinalRowCount());
    return sorter.mergeBlock();
  }

  private void checkRowCount(long rowCount) {
    if (Math.min(rowCount, query.includeSkippedRows().limit()) > maxReportRows) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "result_too_large",
          "The report has more than max_report_rows=%d rows. Set limit, add filters or divide its range."
              .formatted(maxReportRows));
    }
  }
}
