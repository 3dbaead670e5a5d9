package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Merges all groups of all shards, one range of {@link GroupHash} at a time. A group's parts are
 * all in one range, so {@code having} and {@code limit} apply to each range as it arrives, and
 * memory does not depend on the number of groups. A range that is too large for a shard is split.
 */
final class PartitionedMerge {
  /**
   * The hashes of a semi-join travel in a request, so there are fewer of them than rows in a
   * result.
   */
  private static final int ROWS_PER_SEMI_JOIN_HASH = 8;

  private final ReportQuery query;
  private final ShardRounds rounds;
  private final int maxRowCount;
  private final int maxFetchRowCount;
  private final int concurrentRangeCount;
  private final ArrayDeque<GroupSelection> pendingRanges = new ArrayDeque<>();
  private final List<PartialResult> finishedRanges = new ArrayList<>();
  private long retainedRowCount;
  private long acceptedGroupCount;

  PartitionedMerge(
      ReportQuery query,
      ShardRounds rounds,
      int maxRowCount,
      int maxFetchRowCount,
      int concurrentRangeCount) {
    this.concurrentRangeCount = concurrentRangeCount;
    this.query = query;
    this.rounds = rounds;
    this.maxRowCount = maxRowCount;
    this.maxFetchRowCount = maxFetchRowCount;
  }

  /** Returns the report. {@code semiJoin} is tried if the groups do not fit in one small round. */
  CompletableFuture<PartialResult> mergeReport(Optional<SemiJoin> semiJoin, Job job) {
    GroupSelection allGroups = GroupSelection.ofHashRange(0, GroupHash.LIMIT, maxFetchRowCount);
    if (semiJoin.isEmpty()) {
      return mergeSelection(allGroups, job);
    }
    GroupSelection fewGroups =
        GroupSelection.ofHashRange(0, GroupHash.LIMIT, maxFetchRowCount / ROWS_PER_SEMI_JOIN_HASH);
    return rounds.runRound(
        fewGroups,
        results -> {
          if (results.stream().noneMatch(PartialResult::isTruncated)) {
            addResults(results);
            return CompletableFuture.completedFuture(buildReport());
          }
          return mergeSelection(fewGroups.withNonZeroSum(semiJoin.get().sum()), job)
              .thenCompose(
                  report ->
                      semiJoin.get().provesReport(report)
                          ? CompletableFuture.completedFuture(report)
                          : mergeSelection(allGroups, job));
        });
  }

  private CompletableFuture<PartialResult> mergeSelection(GroupSelection selection, Job job) {
    synchronized (this) {
      finishedRanges.clear();
      retainedRowCount = 0;
      acceptedGroupCount = 0;
    }
    return mergeRange(selection, concurrentRangeCount)
        .thenCompose(_ -> job.runTask(this::buildReport));
  }

  private synchronized PartialResult buildReport() {
    PartialResult groups =
        finishedRanges.size() == 1
            ? finishedRanges.getFirst()
            : ResultMerger.mergeResults(finishedRanges);
    PartialResult report = ResultFinisher.sortRows(query, groups, query.limit());
    return report.withOmittedGroupCount(acceptedGroupCount - report.getRowCount());
  }

  /**
   * Merges or splits {@code range}, then continues with up to {@code successorCount} pending
   * ranges.
   */
  private CompletableFuture<Void> mergeRange(GroupSelection range, int successorCount) {
    return fetchRange(range, range)
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    takePendingRanges(successorCount).stream()
                        .map(next -> mergeRange(next, 1))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /**
   * Fetches {@code selection}, which is {@code range} or its semi-join's groups. Returns false
   * after a split.
   */
  private CompletableFuture<Boolean> fetchRange(GroupSelection range, GroupSelection selection) {
    return rounds.runRound(
        selection,
        results -> {
          long maxGroupCount =
              results.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElseThrow();
          if (maxGroupCount > 0) {
            splitRange(range, maxGroupCount);
            return CompletableFuture.completedFuture(false);
          }
          if (selection.nonZeroSum() == null
              || results.stream().allMatch(result -> result.getRowCount() == 0)) {
            addResults(results);
            return CompletableFuture.completedFuture(true);
          }
          List<Integer> hashes =
              results.stream()
                  .flatMapToInt(
                      result ->
                          IntStream.range(0, result.getRowCount())
                              .map(row -> GroupHash.hashRow(result, row)))
                  .boxed()
                  .toList();
          return fetchRange(range, range.selectHashes(hashes, hashes.size() + maxFetchRowCount));
        });
  }

  private void addResults(List<PartialResult> results) {
    PartialResult accepted = ResultFinisher.applyHaving(query, ResultMerger.mergeResults(results));
    addRange(
        accepted.getRowCount() > query.limit()
            ? ResultFinisher.sortRows(query, accepted, query.limit())
            : accepted);
  }

  private synchronized List<GroupSelection> takePendingRanges(int maxCount) {
    List<GroupSelection> ranges = new ArrayList<>();
    while (ranges.size() < maxCount && !pendingRanges.isEmpty()) {
      ranges.add(pendingRanges.remove());
    }
    return ranges;
  }

  private synchronized void splitRange(GroupSelection range, long groupCount) {
    if (query.having().isEmpty() && range.nonZeroSum() == null) {
      checkRowCount(groupCount);
    }
    pendingRanges.addAll(range.splitRange(groupCount));
  }

  private synchronized void addRange(PartialResult groups) {
    acceptedGroupCount += groups.getRowCount() + groups.getOmittedGroupCount();
    checkRowCount(acceptedGroupCount);
    finishedRanges.add(groups);
    retainedRowCount += groups.getRowCount();
    if (retainedRowCount > 2L * query.limit()) {
      PartialResult leadingRows = buildReport();
      finishedRanges.clear();
      finishedRanges.add(leadingRows);
      retainedRowCount = leadingRows.getRowCount();
    }
  }

  private void checkRowCount(long groupCount) {
    if (Math.min(groupCount, query.limit()) > maxRowCount) {
      pendingRanges.clear();
      throw ResultFinisher.createTooLargeError(maxRowCount);
    }
  }
}
