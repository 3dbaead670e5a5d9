package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a selection that is too large for one round into ranges of {@link GroupHash}, and visits
 * a few at a time in ascending order. All parts of a group are in one range. Thread-safe.
 */
final class HashRanges {
  private static final int MAX_SAMPLE_ROW_COUNT = 2_048;
  private static final int MIN_RANGE_ROW_COUNT = 256;

  private final ShardRounds rounds;
  private final GroupSelection selection;

  /** The number of groups on the shard that has the most. */
  private final long maxGroupCount;

  private final long maxRowBytes;
  private final long totalGroupCount;
  private final ArrayDeque<GroupSelection> pendingRanges = new ArrayDeque<>();
  private boolean isStopped;

  /** Divides {@code selection} of {@code query}, some of whose {@code results} were truncated. */
  HashRanges(
      ShardRounds rounds,
      ReportQuery query,
      GroupSelection selection,
      List<PartialResult> results) {
    this.rounds = rounds;
    totalGroupCount = results.stream().mapToLong(HashRanges::countGroups).sum();
    this.selection = selection;
    maxGroupCount = findMaxGroupCount(results);
    long textKeyCount =
        query.getGroupDimensions().stream().filter(dimension -> !dimension.isNumeric()).count();
    maxRowBytes = ReportGatherer.SHARD_BYTES_PER_ROW + textKeyCount * Dimension.MAX_VALUE_BYTES;
  }

  /** Returns the number of ranges that one merge has in flight. */
  static int getConcurrency(EventLoop loop) {
    return Math.clamp(loop.getParallelism(WorkerPool.QUERY) / 4, 1, 8);
  }

  static long findMaxGroupCount(List<PartialResult> results) {
    return results.stream().mapToLong(HashRanges::countGroups).max().orElseThrow();
  }

  /** Calls {@code action} for each range. The result completes when all its futures have. */
  CompletableFuture<Void> forEachRange(
      Function<GroupSelection, CompletableFuture<Boolean>> action) {
    int concurrency = getConcurrency(rounds.limits.loop());
    return measureRowBytes()
        .thenCompose(
            rowBytes -> {
              addRanges(
                  selection
                      .selectRange(0, GroupHash.LIMIT, countRangeRows(rowBytes))
                      .splitRange(maxGroupCount));
              return CompletableFuture.allOf(
                  IntStream.range(0, concurrency)
                      .mapToObj(_ -> visitRanges(action))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }

  /**
   * Passes {@link GroupSelection#rankGroups} of {@code range} by {@code ranking} to {@code
   * continuation}. If a shard has too many groups, it completes with false, and the range's parts
   * are visited instead.
   */
  CompletableFuture<Boolean> rankRange(
      GroupSelection range,
      ReportQuery ranking,
      Function<PartialResult, CompletableFuture<Boolean>> continuation) {
    boolean dropsGroups =
        !ranking.having().isEmpty()
            || (!ranking.orderBy().isEmpty() && ranking.limit() < range.maxRowCount());
    boolean isPart = range.hashEnd() - range.hashStart() < GroupHash.LIMIT;
    return rounds.continueOnPool(
        rounds.rankGroups(range.rankBy(ranking), dropsGroups && isPart),
        groups -> {
          boolean fits = groups.getRowCount() > 0 || !groups.isTruncated();
          rounds.limits.listener().recordOutcome(Shortcut.RANKED_RANGE, fits);
          if (!fits) {
            addRanges(range.splitRange(groups.getOmittedGroupCount()));
            return CompletableFuture.completedFuture(false);
          }
          return continuation.apply(groups);
        });
  }

  synchronized void skipRemainingRanges() {
    isStopped = true;
  }

  /** Returns the mean size of the rows with the lowest hashes, which are a uniform sample. */
  private CompletableFuture<Long> measureRowBytes() {
    if (countRangeRows(maxRowBytes) == rounds.maxFetchRowCount) {
      return CompletableFuture.completedFuture(maxRowBytes);
    }
    int maxRowCount = Math.min(MAX_SAMPLE_ROW_COUNT, countRangeRows(maxRowBytes));
    int hashEnd =
        Math.clamp(
            (long) GroupHash.LIMIT * maxRowCount / 2 / maxGroupCount, 1, GroupHash.LIMIT / 2);
    return rounds.runRound(
        selection.selectRange(0, hashEnd, maxRowCount),
        samples ->
            CompletableFuture.completedFuture(
                samples.stream()
                    .filter(sample -> sample.getRowCount() > 0)
                    .mapToLong(sample -> sample.estimateByteSize() / sample.getRowCount())
                    .max()
                    .orElse(maxRowBytes)));
  }

  /** Returns how many rows of {@code rowBytes} each shard may return for one range. */
  private int countRangeRows(long rowBytes) {
    return Math.clamp(
        (long) rounds.maxFetchRowCount * ReportGatherer.SHARD_BYTES_PER_ROW / rowBytes,
        Math.min(MIN_RANGE_ROW_COUNT, rounds.maxFetchRowCount),
        rounds.maxFetchRowCount);
  }

  private CompletableFuture<Boolean> visitRanges(
      Function<GroupSelection, CompletableFuture<Boolean>> action) {
    GroupSelection range = takeRange();
    if (range == null) {
      return CompletableFuture.completedFuture(true);
    }
    double completedShare = (double) range.hashStart() / GroupHash.LIMIT;
    return rounds
        .reportProgress(
            new MergeProgress(completedShare, (long) (totalGroupCount * (1 - completedShare))))
        .thenCompose(_ -> action.apply(range))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                skipRemainingRanges();
              }
            })
        .thenCompose(_ -> visitRanges(action));
  }

  private synchronized @Nullable GroupSelection takeRange() {
    return isStopped ? null : pendingRanges.poll();
  }

  private synchronized void addRanges(List<GroupSelection> ranges) {
    ranges.reversed().forEach(pendingRanges::addFirst);
  }

  static long countGroups(PartialResult result) {
    return result.getRowCount() + result.getOmittedGroupCount();
  }
}
