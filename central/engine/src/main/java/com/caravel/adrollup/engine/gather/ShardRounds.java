package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends selections to all shards. A shard whose first result held all its groups is not asked
 * again: later selections are evaluated on that result. Thread-safe.
 */
final class ShardRounds {
  private final EventLoop loop;
  private final Job job;
  private final int shardCount;
  private final ShardFetcher fetcher;
  private volatile List<PartialResult> firstResults = List.of();

  ShardRounds(EventLoop loop, Job job, int shardCount, ShardFetcher fetcher) {
    this.loop = loop;
    this.job = job;
    this.shardCount = shardCount;
    this.fetcher = fetcher;
  }

  /**
   * Fetches {@code selection} from every shard, and passes the results to {@code continuation} on a
   * pool thread. The first round must not restrict hashes, and must end before another starts.
   */
  <T> CompletableFuture<T> runRound(
      GroupSelection selection, Function<List<PartialResult>, CompletableFuture<T>> continuation) {
    return CompletableFuture.completedFuture(selection)
        .thenComposeAsync(
            _ ->
                Futures.collectAll(
                    IntStream.range(0, shardCount)
                        .mapToObj(shardIndex -> fetchGroups(shardIndex, selection))
                        .toList()),
            loop)
        .thenCompose(
            results -> {
              if (firstResults.isEmpty()) {
                firstResults = results;
              }
              return job.composeTask(() -> continuation.apply(results));
            });
  }

  /** Returns the rows that the shards' plans read. Later rounds read the same rows again. */
  ScanStats getStats() {
    return firstResults.stream()
        .map(PartialResult::getStats)
        .reduce(ScanStats.NONE, ScanStats::plus);
  }

  private CompletableFuture<PartialResult> fetchGroups(int shardIndex, GroupSelection selection) {
    if (firstResults.isEmpty() || firstResults.get(shardIndex).isTruncated()) {
      return fetcher.fetchGroups(shardIndex, selection);
    }
    PartialResult groups = firstResults.get(shardIndex);
    return job.runTask(
        () -> {
          HashPredicate predicate = new HashPredicate(selection);
          return groups.filterRows(
              row ->
                  (selection.nonZeroSum() == null
                          || groups.getSums(selection.nonZeroSum()).getDouble(row) != 0)
                      && predicate.acceptsHash(GroupHash.hashRow(groups, row)));
        });
  }
}
