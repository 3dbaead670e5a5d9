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
import com.caravel.adrollup.query.admission.WorkProgress;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.report.ComparisonJoin;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.report.ReportComposer;
import com.caravel.adrollup.query.session.ProgressOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes a report of any size on the snapshots of one session. It fetches one range of group
 * hashes at a time, which holds all parts of its groups, and spills it as a sorted run. A report
 * with a small limit is computed like a query instead, so that it is pruned, and so is a composite
 * one. One step runs at a time.
 */
final class ReportComputation {
  // The progress at the end of the first scan, and of all fetching. Merging is the rest.
  private static final double FIRST_SCAN_SHARE = 0.3;
  private static final double FETCH_SHARE = 0.8;

  private static final long PROGRESS_INTERVAL_MS = 500;

  /** Leaves room for the further candidates that a top-N fetches from each shard. */
  private static final int ROUND_ROWS_PER_TOP_ROW = 16;

  /** Rows with more text than this make a round shorter in proportion. */
  static final int NOMINAL_ROW_BYTES = 96;

  private static final int MAX_TEXT_KEY_BYTES = 1_024;
  private static final int MIN_ROUND_ROWS = 2_048;

  private final EventLoop loop;
  private final ReportComposer composer;
  private final QueryAttempt attempt;
  private final ReportQuery query;

  /** The query, followed by that of its comparison range if it has one. */
  private final List<ReportQuery> rangeQueries;

  private final ExternalSorter sorter;
  private final long maxReportRows;
  private final int maxQueryRows;
  private final Deque<GroupSelection> pendingRanges = new ArrayDeque<>();

  /** The sources of each of {@link #rangeQueries}, once the report is fetched in ranges. */
  private List<GroupSources> rangeSources = List.of();

  private ScanStats stats = ScanStats.NONE;
  private long groupCount;

  /** The rows of a round if they have at most {@link #NOMINAL_ROW_BYTES}. */
  private int nominalRoundRows;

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
    maxQueryRows = environment.settings().get(QuerySettings.MAX_RESULT_ROWS);
    maxReportRows = environment.settings().get(ExportSettings.MAX_REPORT_ROWS);
  }

  /**
   * Fills the sorter's output, with at most {@code maxRoundRows} rows from all shards in memory,
   * and fewer if their keys are long.
   */
  CompletableFuture<ResultSummary> computeReport(int maxRoundRows) {
    // This first call pins the snapshots, so that later ones can report progress during a scan.
    return fetchWorkProgress()
        .thenCompose(
            _ -> {
              // A report that is not complete enough fails before its work.
              var _ = attempt.checkCompleteness();
              return fetchGroups(maxRoundRows);
            })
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
                    groupCount > query.includeSkippedRows().limit(),
                    summary,
                    attempt.checkCompleteness(),
                    attempt.createStats(stats),
                    sorter.getOutput().getMaxBlockBytes(),
                    null));
  }

  /** Returns the completed share of the work, from 0 to 1. Thread-safe. */
  double getProgress() {
    return progress;
  }

  /** Returns the heap size of a row of {@code query} whose text keys have the maximum length. */
  static long estimateMaxRowBytes(ReportQuery query) {
    long textKeyCount =
        query.getGroupDimensions().stream().filter(dimension -> !dimension.isNumeric()).count();
    return NOMINAL_ROW_BYTES + textKeyCount * MAX_TEXT_KEY_BYTES;
  }

  private CompletableFuture<Empty> fetchGroups(int nominalRows) {
    nominalRoundRows = nominalRows;
    // Until a round has been measured, every text key may have the maximum length.
    int maxRoundRows = countRoundRows(estimateMaxRowBytes(query));
    ReportQuery rowQuery = query.includeSkippedRows();
    if (query.isComposite()
        || rowQuery.limit() <= Math.min(maxQueryRows, maxRoundRows / ROUND_ROWS_PER_TOP_ROW)) {
      CompletableFuture<PartialResult> rows = composer.computeRows(rowQuery, attempt.getSession());
      trackScans(rows, FETCH_SHARE, WorkProgress.NONE);
      return rows.thenCompose(
          topRows -> loop.offload(WorkerPool.BACKGROUND, () -> addTopRows(topRows)));
    }
    return Futures.collectAll(
            rangeQueries.stream()
                .map(rangeQuery -> composer.planner().planSources(rangeQuery, attempt.getSession()))
                .toList())
        .thenCompose(
            sources -> {
              rangeSources = sources;
              pendingRanges.add(
                  GroupSelection.ofHashRange(0, GroupHash.LIMIT, divideRound(maxRoundRows)));
              return fetchRemainingRanges();
            });
  }

  private int countRoundRows(long rowBytes) {
    return Math.clamp(
        (long) nominalRoundRows * NOMINAL_ROW_BYTES / Math.max(1, rowBytes),
        Math.min(MIN_ROUND_ROWS, nominalRoundRows),
        nominalRoundRows);
  }

  private int divideRound(int rowCount) {
    return Math.max(
        1, rowCount / rangeSources.stream().mapToInt(GroupSources::getSourceCount).sum());
  }

  /** Sizes the ranges after the first by its rows, which are a uniform sample of all groups. */
  private void resizeRemainingRanges(GroupSelection firstRange, List<PartialResult> results) {
    PartialResult sample =
        Collections.max(results, Comparator.comparingInt(PartialResult::getRowCount));
    if (pendingRanges.isEmpty() || sample.getRowCount() == 0) {
      return;
    }
    int maxRowCount = divideRound(countRoundRows(sample.estimateByteSize() / sample.getRowCount()));
    if (maxRowCount > firstRange.maxRowCount()) {
      long remainingGroupCount =
          Math.ceilDiv(
              (long) sample.getRowCount() * (GroupHash.LIMIT - firstRange.hashEnd()),
              firstRange.hashEnd());
      pendingRanges.clear();
      pendingRanges.addAll(
          firstRange
              .selectRange(firstRange.hashEnd(), GroupHash.LIMIT, maxRowCount)
              .splitRange(remainingGroupCount));
    }
  }

  private Empty addTopRows(PartialResult rows) throws IOException {
    int returnedGroupCount = ReportComposer.countGroups(query, rows);
    groupCount = returnedGroupCount + rows.getOmittedGroupCount();
    checkRowCount(groupCount);
    if (!query.isComposite()) {
      sorter.addRun(rows);
    } else if (query.options().offset() > returnedGroupCount
        && returnedGroupCount < rows.getRowCount()) {
      // Readers skip the offset, which would include subtotals.
      throw ServiceException.invalidRequest(
          "invalid_query",
          "offset=%d exceeds the report's %d rows"
              .formatted(query.options().offset(), returnedGroupCount));
    } else {
      sorter.setOrderedRows(rows);
    }
    return new Empty();
  }

  /**
   * Until {@code scans} completes, moves the progress toward {@code endProgress} by the share of
   * the known work that the shards have done since {@code previous}. Further passes become known
   * only when they start, so the progress slows down, but never falls.
   */
  private void trackScans(CompletableFuture<?> scans, double endProgress, WorkProgress previous) {
    loop.schedule(
        PROGRESS_INTERVAL_MS,
        () -> {
          if (!scans.isDone()) {
            // A failed call closes the session, which fails scans too.
            var _ =
                fetchWorkProgress()
                    .thenAccept(current -> advanceProgress(scans, endProgress, previous, current));
          }
        });
  }

  private void advanceProgress(
      CompletableFuture<?> scans, double endProgress, WorkProgress previous, WorkProgress current) {
    double doneNanos = (double) (current.completedNanos() - previous.completedNanos());
    if (!scans.isDone() && current.remainingNanos() > 0) {
      progress =
          getProgress()
              + (endProgress - getProgress())
                  * doneNanos
                  / (doneNanos + (double) current.remainingNanos());
    }
    trackScans(scans, endProgress, current);
  }

  private CompletableFuture<WorkProgress> fetchWorkProgress() {
    // The filters can be large, and the operation does not read them.
    ReportQuery emptyQuery = ReportQuery.builder(query.fromMs(), query.toMs()).build();
    return ProgressOperation.INSTANCE.gatherResult(
        new ShardRequest<>(emptyQuery, new Empty()), attempt.getSession());
  }

  private CompletableFuture<Empty> fetchRemainingRanges() {
    GroupSelection range = pendingRanges.poll();
    if (range == null) {
      return CompletableFuture.completedFuture(new Empty());
    }
    CompletableFuture<List<PartialResult>> groups =
        Futures.collectAll(
            rangeSources.stream()
                .map(sources -> composer.operation().gatherGroups(sources, range))
                .toList());
    if (!range.restrictsHashes()) {
      trackScans(groups, FIRST_SCAN_SHARE, WorkProgress.NONE);
    }
    return groups
        .thenCompose(
            results -> {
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
      if (range.hashStart() == 0) {
        resizeRemainingRanges(range, results);
      }
      progress =
          FIRST_SCAN_SHARE + (FETCH_SHARE - FIRST_SCAN_SHARE) * range.hashEnd() / GroupHash.LIMIT;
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
