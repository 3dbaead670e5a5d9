package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses how the shards' groups become one report: by the threshold algorithm, or else by a
 * semi-join, or else by merging all groups. Each method either proves its report or gives up.
 *
 * @param maxRoundRowCount the number of rows that all shards together return in one round
 * @param extraLeadingRowCount how many rows beyond twice the {@code limit} a shard first returns
 *     for a top-N; with more, a second round is rarer
 */
public record ReportGatherer(EventLoop loop, int maxRoundRowCount, int extraLeadingRowCount) {
  private static final int MAX_SHARE_DIVISOR = 64;

  public ReportGatherer(EventLoop loop) {
    this(loop, 1 << 20, 500);
  }

  /**
   * Returns the report's rows, or fails with {@code result_too_large} beyond {@code maxRowCount}.
   */
  public CompletableFuture<PartialResult> gatherReport(
      ReportQuery query, int maxRowCount, int shardCount, ShardFetcher fetcher, Job job) {
    ShardRounds rounds = new ShardRounds(loop, job, shardCount, fetcher);
    int maxFetchRowCount = maxRoundRowCount / Math.min(shardCount, MAX_SHARE_DIVISOR);
    int concurrentRangeCount = Math.clamp(loop.getParallelism(WorkerPool.QUERY) / 4, 1, 8);

    // Only a merge of all groups that satisfy having counts them.
    boolean mayPrune = !query.options().rowCount();
    Optional<SemiJoin> semiJoin =
        SemiJoin.findFor(query).filter(join -> mayPrune || join.isCertain());
    long leadingRowCount = 2L * query.limit() + extraLeadingRowCount;

    boolean isTopN =
        mayPrune
            && query.limit() > 0
            && query.limit() <= maxRowCount
            && leadingRowCount <= maxFetchRowCount
            && OmittedGroupBounds.supportsOrder(query);
    // If having rejects most groups, the semi-join is cheaper than fetching more leading groups.
    int maxLeadingRowCount =
        semiJoin.filter(SemiJoin::isCertain).isPresent() ? 0 : maxFetchRowCount / 8;
    CompletableFuture<Optional<PartialResult>> topN =
        isTopN
            ? new ThresholdTopN(query, rounds, maxLeadingRowCount).findReport((int) leadingRowCount)
            : CompletableFuture.completedFuture(Optional.empty());
    return topN.thenCompose(
            report ->
                report
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            new PartitionedMerge(
                                    query,
                                    rounds,
                                    maxRowCount,
                                    maxFetchRowCount,
                                    concurrentRangeCount)
                                .mergeReport(semiJoin, job)))
        .thenApply(report -> report.withStats(rounds.getStats()));
  }
}
