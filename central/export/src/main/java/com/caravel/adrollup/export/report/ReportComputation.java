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
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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
  private final GroupOperation operation;
  private final QueryAttempt attempt;
  private final ReportQuery query;
  private final ExternalSorter sorter;
  private final long maxReportRows;
  private final Deque<GroupSelection> pendingRanges = new ArrayDeque<>();
  private ScanStats stats = ScanStats.NONE;
  private long groupCount;
  private volatile double progress;

  ReportComputation(
      NodeEnvironment environment,
      GroupOperation operation,
      QueryAttempt attempt,
      ReportQuery query,
      ExternalSorter sorter) {
    this.loop = environment.loop();
    this.operation = operation;
    this.attempt = attempt;
    this.query = query;
    this.sorter = sorter;
    maxReportRows = environment.settings().get(ExportSettings.MAX_REPORT_ROWS);
  }

  /**
   * Fills the sorter's output, with at most {@code maxRoundRows} rows from all shards in memory.
   */
  CompletableFuture<ResultSummary> computeReport(int maxRoundRows) {
    pendingRanges.add(
        GroupSelection.ofHashRange(
            0, GroupHash.LIMIT, maxRoundRows / attempt.getSession().getTargetCount()));
    return fetchRemainingRanges()
        .thenCompose(
            _ ->
                StepLoop.repeatStep(
                    loop,
                    WorkerPool.BACKGROUND,
                    attempt.getSession().getCancellation(),
                    this::mergeBlock))
        .thenApply(
            _ ->
                new ResultSummary(
                    sorter.getFinalRowCount(),
                    groupCount > sorter.getFinalRowCount(),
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
    return operation
        .gatherGroups(query, range, attempt.getSession())
        .thenCompose(
            groups -> {
              // A report that is not complete enough fails before most of its work.
              var _ = attempt.checkCompleteness();
              stats = groups.getStats();
              return loop.offload(WorkerPool.BACKGROUND, () -> processRange(range, groups));
            })
        .thenCompose(_ -> fetchRemainingRanges());
  }

  private Empty processRange(GroupSelection range, PartialResult groups) throws IOException {
    if (groups.isTruncated()) {
      checkRowCount(query.having().isEmpty() ? groups.getOmittedGroupCount() : 0);
      range.splitRange(groups.getOmittedGroupCount()).reversed().forEach(pendingRanges::addFirst);
    } else {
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
    if (Math.min(rowCount, query.limit()) > maxReportRows) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "result_too_large",
          "The report has more than max_report_rows=%d rows. Set limit, add filters or divide its range."
              .formatted(maxReportRows));
    }
  }
}
