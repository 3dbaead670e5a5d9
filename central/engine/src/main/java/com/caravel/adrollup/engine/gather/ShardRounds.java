package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends selections of one query's groups to all shards. A shard whose first result held all its
 * groups is not asked again: later selections are evaluated on that result. Thread-safe.
 */
final class ShardRounds {
  /**
   * Below this many rows per row of a round, repeating a scan costs less than a merge of one round.
   */
  private static final int MIN_COSTLY_SCAN_FACTOR = 16;

  private static final int MAX_SHARE_DIVISOR = 64;

  /** A row that passes through the coordinator costs as much as aggregating this many. */
  private static final int SCANNED_ROWS_PER_FETCHED_ROW = 32;

  final Job job;
  final int shardCount;
  final ReportGatherer limits;

  /** The number of rows that one shard returns in one round. */
  final int maxFetchRowCount;

  private final ReportQuery query;
  private final ShardFetcher fetcher;
  private volatile List<PartialResult> firstResults = List.of();
  private ScanStats stats = ScanStats.NONE;

  /** Confined to the event loop. */
  private int delegatedRangeCount;

  ShardRounds(
      ReportGatherer limits, ReportQuery query, Job job, int shardCount, ShardFetcher fetcher) {
    this.limits = limits;
    this.query = query;
    this.job = job;
    this.shardCount = shardCount;
    this.fetcher = fetcher;
    maxFetchRowCount = limits.maxRoundRowCount() / Math.min(shardCount, MAX_SHARE_DIVISOR);
  }

  /**
   * Fetches {@code selection} from every shard. The first round must have all sums, no condition
   * and the report's own scope, and must end before another starts.
   */
  CompletableFuture<List<PartialResult>> fetchRound(GroupSelection selection) {
    return fetchShards(listShardIndexes(), shardIndex -> fetchGroups(shardIndex, selection));
  }

  private CompletableFuture<List<PartialResult>> fetchShards(
      List<Integer> shardIndexes, Function<Integer, CompletableFuture<PartialResult>> call) {
    return CompletableFuture.completedFuture(shardIndexes)
        .thenComposeAsync(
            _ -> Futures.collectAll(shardIndexes.stream().map(call).toList()), limits.loop())
        .thenApply(this::recordResults);
  }

  /** Passes the results of {@link #fetchRound} to {@code continuation} on a pool thread. */
  <T> CompletableFuture<T> runRound(
      GroupSelection selection, Function<List<PartialResult>, CompletableFuture<T>> continuation) {
    return continueOnPool(fetchRound(selection), continuation);
  }

  /**
   * Computes a {@link GroupSelection.Kind#RANKED} selection. If {@code mayDelegate}, the shards'
   * nodes do that in turn, so that each receives an equal share of the groups.
   */
  CompletableFuture<PartialResult> rankGroups(GroupSelection selection, boolean mayDelegate) {
    return CompletableFuture.completedFuture(
            mayDelegate
                && shardCount > 1
                && firstResults.stream().allMatch(PartialResult::isTruncated))
        .thenComposeAsync(
            delegates ->
                (delegates
                        ? fetcher.delegateMerge(delegatedRangeCount++ % shardCount, selection)
                        : Optional.<CompletableFuture<PartialResult>>empty())
                    .map(
                        ranked ->
                            ranked.thenApply(groups -> recordResults(List.of(groups)).getFirst()))
                    .orElseGet(
                        () ->
                            runRound(
                                selection.selectParts(),
                                parts ->
                                    CompletableFuture.completedFuture(
                                        selection.rankGroups(query, parts)))),
            limits.loop());
  }

  /** Returns the result of {@code merge} on the event loop, and else that of {@code fallback}. */
  CompletableFuture<PartialResult> mergeRemotely(
      Function<ShardFetcher, CompletableFuture<Optional<PartialResult>>> merge,
      Supplier<CompletableFuture<PartialResult>> fallback) {
    return continueOnPool(
        CompletableFuture.completedFuture(fetcher).thenComposeAsync(merge, limits.loop()),
        rows ->
            rows.map(this::recordStats)
                .map(CompletableFuture::completedFuture)
                .orElseGet(fallback));
  }

  boolean mayFinishAtSources() {
    return fetcher.mayFinishAtSources();
  }

  <S, T> CompletableFuture<T> continueOnPool(
      CompletableFuture<S> future, Function<S, CompletableFuture<T>> continuation) {
    return future.thenCompose(value -> job.composeTask(() -> continuation.apply(value)));
  }

  /**
   * Returns the completely merged groups of {@code subquery} that have the keys of {@code
   * candidates}.
   */
  CompletableFuture<PartialResult> lookUpGroups(Subquery subquery, PartialResult candidates) {
    return candidates.getRowCount() == 0
        ? CompletableFuture.completedFuture(PartialResult.createEmpty(subquery.query()))
        : lookUpGroups(subquery, candidates, listShardIndexes());
  }

  /** Returns the sum of the parts on {@code shardIndexes} of those groups, which are not none. */
  CompletableFuture<PartialResult> lookUpGroups(
      Subquery subquery, PartialResult candidates, List<Integer> shardIndexes) {
    GroupSelection lookup = subquery.selectLookup(candidates);
    return continueOnPool(
        fetchShards(
            shardIndexes,
            shardIndex ->
                (hasAllGroups(shardIndex)
                        ? Optional.<CompletableFuture<PartialResult>>empty()
                        : fetcher.lookUpGroups(shardIndex, subquery, candidates))
                    .orElseGet(() -> fetchGroups(shardIndex, lookup))),
        results -> {
          if (results.stream().anyMatch(PartialResult::isTruncated)) {
            throw ResultFinisher.createTooLargeError(lookup.maxRowCount());
          }
          PartialResult found = ResultMerger.mergeResults(results);
          return CompletableFuture.completedFuture(
              found.filterRows(ResultMerger.matchGroups(found, candidates)));
        });
  }

  private List<Integer> listShardIndexes() {
    return IntStream.range(0, shardCount).boxed().toList();
  }

  CompletableFuture<Void> reportProgress(MergeProgress progress) {
    return CompletableFuture.runAsync(() -> fetcher.reportProgress(progress), limits.loop());
  }

  /** Returns true only if no event lowers {@code metric}, or one of the sums of a ratio. */
  boolean isNonNegative(Metric metric) {
    if (metric.mayBeNegativeUnchecked()) {
      return false;
    }
    return !metric.dependsOnAmounts()
        || (!firstResults.isEmpty() && PlanProfile.combineProfiles(firstResults).nonNegative());
  }

  /**
   * Returns false once the guesses so far have read as many rows as a merge of all groups would.
   */
  boolean mayGuessAgain() {
    return getStats().getTotalRowCount()
        < Math.max(
            PlanProfile.combineProfiles(firstResults).rowCount(),
            (long) MIN_COSTLY_SCAN_FACTOR * limits.maxRoundRowCount());
  }

  /**
   * Works like {@link #mayGuessAgain()} for a guess that fetches {@code fetchRowCount} rows from
   * each shard. It is also false if the sources could rank all groups in place for less.
   */
  boolean mayGuessAgain(long fetchRowCount) {
    return mayGuessAgain()
        && (!mayFinishAtSources()
            || fetchRowCount * shardCount * SCANNED_ROWS_PER_FETCHED_ROW
                <= PlanProfile.combineProfiles(firstResults).rowCount());
  }

  /** Returns the most non-zero parts that one group of {@code subquery} can have. */
  int getMaxPartCount(ReportQuery subquery) {
    return Math.min(shardCount, fetcher.getMaxPartCount(subquery));
  }

  /** Returns false before the first round. */
  boolean readsMostlyRawRows() {
    PlanProfile profile = PlanProfile.combineProfiles(firstResults);
    return profile.rawRowCount() > profile.rowCount() / 2;
  }

  /** Returns the number of groups with which a guess at a top-{@code limit} starts. */
  int getFirstFetchRowCount(int limit) {
    return limits.getFirstFetchRowCount(limit);
  }

  /** Returns the rows that the shards have read in all rounds. */
  synchronized ScanStats getStats() {
    return stats;
  }

  private synchronized List<PartialResult> recordResults(List<PartialResult> results) {
    if (firstResults.isEmpty()) {
      firstResults = results;
    }
    results.forEach(this::recordStats);
    return results;
  }

  private synchronized PartialResult recordStats(PartialResult result) {
    stats = stats.plus(result.getStats());
    return result;
  }

  private CompletableFuture<PartialResult> fetchGroups(int shardIndex, GroupSelection selection) {
    return !hasAllGroups(shardIndex)
        ? fetcher.fetchGroups(shardIndex, selection)
        : job.runTask(
            () ->
                selection
                    .filterGroups(query, firstResults.get(shardIndex))
                    .withStats(ScanStats.NONE));
  }

  private boolean hasAllGroups(int shardIndex) {
    return !firstResults.isEmpty() && !firstResults.get(shardIndex).isTruncated();
  }
}
