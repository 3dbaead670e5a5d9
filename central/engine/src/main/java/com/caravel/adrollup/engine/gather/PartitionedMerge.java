package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges all groups of all shards, in {@link HashRanges} if they exceed one round. {@code having}
 * and {@code limit} apply to each range as it arrives, so memory does not depend on the number of
 * groups.
 */
final class PartitionedMerge {
  /**
   * A merge that drops most groups starts with this share of a round's rows, because the length of
   * their keys is not known yet.
   */
  private static final int FIRST_ROUND_DIVISOR = 8;

  private final Subquery subquery;
  private final ReportQuery query;
  private final ShardRounds rounds;
  private final int maxRowCount;

  private final List<PartialResult> finishedRanges = new ArrayList<>();
  private long retainedRowCount;
  private long retainedBytes;
  private long acceptedGroupCount;

  PartitionedMerge(Subquery subquery, ShardRounds rounds, int maxRowCount) {
    this.subquery = subquery;
    this.query = subquery.query();
    this.rounds = rounds;
    this.maxRowCount = maxRowCount;
  }

  CompletableFuture<PartialResult> mergeReport() {
    int shortRoundRowCount = rounds.maxFetchRowCount / FIRST_ROUND_DIVISOR;
    boolean dropsGroups = !query.having().isEmpty() || query.limit() <= shortRoundRowCount;
    GroupSelection allGroups =
        subquery.selectAllGroups(
            dropsGroups ? shortRoundRowCount : rounds.maxFetchRowCount, List.of());
    return rounds.runRound(
        allGroups,
        results -> {
          if (results.stream().noneMatch(PartialResult::isTruncated)) {
            addGroups(ResultFinisher.applyHaving(query, ResultMerger.mergeResults(results)));
            return CompletableFuture.completedFuture(buildReport());
          }
          checkRowCount(query.having().isEmpty() ? HashRanges.findMaxGroupCount(results) : 0);
          List<Long> groupCounts = results.stream().map(HashRanges::countGroups).toList();
          return rounds.mergeRemotely(
              sources -> sources.exchangeGroups(subquery, maxRowCount, groupCounts),
              () -> mergeRanges(new HashRanges(rounds, query, allGroups, results)));
        });
  }

  private CompletableFuture<PartialResult> mergeRanges(HashRanges ranges) {
    return rounds.continueOnPool(
        ranges.forEachRange(range -> mergeRange(ranges, range)),
        _ -> CompletableFuture.completedFuture(buildReport()));
  }

  private CompletableFuture<Boolean> mergeRange(HashRanges ranges, GroupSelection range) {
    return ranges.rankRange(
        range,
        query.toBuilder().orderBy(query.getTotalOrder()).limit(Math.max(1, query.limit())).build(),
        groups -> {
          addGroups(groups);
          return CompletableFuture.completedFuture(true);
        });
  }

  private void addGroups(PartialResult accepted) {
    countAcceptedGroups(accepted);
    retainGroups(accepted);
  }

  private synchronized void countAcceptedGroups(PartialResult accepted) {
    acceptedGroupCount += accepted.getRowCount() + accepted.getOmittedGroupCount();
    checkRowCount(acceptedGroupCount);
  }

  private synchronized void retainGroups(PartialResult groups) {
    finishedRanges.add(groups);
    retainedRowCount += groups.getRowCount();
    retainedBytes += groups.estimateByteSize();
    long maxBytes = rounds.limits.maxResultBytes();
    if (retainedRowCount > (retainedBytes > maxBytes ? 1L : 2L) * query.limit()) {
      PartialResult leadingRows = buildReport();
      finishedRanges.add(leadingRows);
      retainedRowCount = leadingRows.getRowCount();
      retainedBytes = leadingRows.estimateByteSize();
    }
    if (retainedBytes > maxBytes) {
      throw MemoryQuota.createExceededError(maxBytes);
    }
  }

  /** Takes the finished ranges. */
  private synchronized PartialResult buildReport() {
    PartialResult groups =
        finishedRanges.size() == 1
            ? finishedRanges.getFirst()
            : ResultMerger.mergeResults(finishedRanges);
    // Sorting makes another copy.
    finishedRanges.clear();
    PartialResult report = ResultFinisher.sortRows(query, groups, query.limit());
    return report.withOmittedGroupCount(acceptedGroupCount - report.getRowCount());
  }

  private void checkRowCount(long groupCount) {
    if (Math.min(groupCount, query.limit()) > maxRowCount) {
      throw ResultFinisher.createTooLargeError(maxRowCount);
    }
  }
}
