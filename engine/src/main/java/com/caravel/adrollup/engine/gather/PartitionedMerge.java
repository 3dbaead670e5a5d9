package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges all groups of all shards, one range of {@link GroupHash} at a time. A group's parts are
 * all in one range, so {@code having} and {@code limit} apply to each range as it arrives, and
 * memory does not depend on the number of groups. A range that is too large for a shard is split.
 */
final class PartitionedMerge {
  private static final int CONCURRENT_RANGE_COUNT = 4;

  private final ReportQuery query;
  private final ShardRounds rounds;
  private final int maxRowCount;
  private final int maxFetchRowCount;
  private final ArrayDeque<GroupSelection> pendingRanges = new ArrayDeque<>();
  private final List<PartialResult> finishedRanges = new ArrayList<>();
  private long retainedRowCount;
  private long acceptedGroupCount;

  PartitionedMerge(ReportQuery query, ShardRounds rounds, int maxRowCount, int maxFetchRowCount) {
    this.query = query;
    this.rounds = rounds;
    this.maxRowCount = maxRowCount;
    this.maxFetchRowCount = maxFetchRowCount;
  }

  /** Completes when every range is merged; {@link #buildReport} then returns the report. */
  CompletableFuture<?> mergeAllRanges() {
    return mergeRange(
        GroupSelection.ofHashRange(0, GroupHash.LIMIT, maxFetchRowCount), CONCURRENT_RANGE_COUNT);
  }

  synchronized PartialResult buildReport() {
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
    return rounds.runRound(
        range,
        results -> {
          long maxGroupCount =
              results.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElseThrow();
          if (maxGroupCount > 0) {
            splitRange(range, maxGroupCount);
          } else {
            PartialResult accepted =
                ResultFinisher.applyHaving(query, ResultMerger.mergeResults(results));
            addRange(
                accepted.getRowCount() > query.limit()
                    ? ResultFinisher.sortRows(query, accepted, query.limit())
                    : accepted);
          }
          return CompletableFuture.allOf(
              takePendingRanges(successorCount).stream()
                  .map(next -> mergeRange(next, 1))
                  .toArray(CompletableFuture<?>[]::new));
        });
  }

  private synchronized List<GroupSelection> takePendingRanges(int maxCount) {
    List<GroupSelection> ranges = new ArrayList<>();
    while (ranges.size() < maxCount && !pendingRanges.isEmpty()) {
      ranges.add(pendingRanges.remove());
    }
    return ranges;
  }

  private synchronized void splitRange(GroupSelection range, long groupCount) {
    if (query.having().isEmpty()) {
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
