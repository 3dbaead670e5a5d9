package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the shards' groups into one report; see {@link ReportSearch}.
 *
 * @param maxRoundRowCount the number of rows that all shards together return in one round
 * @param extraLeadingRowCount how many rows beyond twice the {@code limit} a shard first returns
 *     for a top-N; with more, a second round is rarer, but the shard skips fewer rows
 * @param maxResultBytes the heap size of the largest report that is merged from several rounds
 * @param listener is told the outcome of each guess, on any thread
 */
public record ReportGatherer(
    EventLoop loop,
    int maxRoundRowCount,
    int extraLeadingRowCount,
    long maxResultBytes,
    Shortcut.Listener listener) {
  private static final int MAX_ROUND_ROW_COUNT = 1 << 20;
  private static final int EXTRA_LEADING_ROW_COUNT = 20;

  /** The most that a row without long keys takes while a shard collects it. */
  static final int SHARD_BYTES_PER_ROW = 128;

  private static final int MIN_ROUNDS_PER_BUDGET = 4;

  public ReportGatherer(EventLoop loop) {
    this(loop, MAX_ROUND_ROW_COUNT, EXTRA_LEADING_ROW_COUNT);
  }

  public ReportGatherer(EventLoop loop, int maxRoundRowCount, int extraLeadingRowCount) {
    this(loop, maxRoundRowCount, extraLeadingRowCount, (_, _) -> {});
  }

  public ReportGatherer(
      EventLoop loop, int maxRoundRowCount, int extraLeadingRowCount, Shortcut.Listener listener) {
    this(loop, maxRoundRowCount, extraLeadingRowCount, Long.MAX_VALUE, listener);
  }

  /** Creates a gatherer whose rounds and reports fit in a central node's {@link MemoryBudget}. */
  public static ReportGatherer createForNode(EventLoop loop) {
    return new ReportGatherer(
        loop,
        Math.clamp(
            MemoryBudget.SHARD_RESULTS.getBytes()
                / SHARD_BYTES_PER_ROW
                / Math.max(MIN_ROUNDS_PER_BUDGET, HashRanges.getConcurrency(loop)),
            1,
            MAX_ROUND_ROW_COUNT),
        EXTRA_LEADING_ROW_COUNT,
        MemoryBudget.RESPONSES.getBytes(),
        (_, _) -> {});
  }

  /** Returns the number of groups with which a guess at a top-{@code limit} starts. */
  public int getFirstFetchRowCount(int limit) {
    return Math.clamp(2L * limit + extraLeadingRowCount, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns whether a search of {@code query} over several shards starts with each one's {@link
   * #getFirstFetchRowCount} leading groups by a descending sum.
   */
  public boolean startsWithLeadingGroups(ReportQuery query, int shardCount) {
    return !query.groupBy().isEmpty()
        && query.having().isEmpty()
        && !query.options().rowCount()
        && query.limit() > 0
        && getFirstFetchRowCount(query.limit()) <= maxRoundRowCount / shardCount
        && query.getTotalOrder().getFirst() instanceof SortKey(Metric metric, boolean descending)
        && descending
        && !metric.isRatio()
        && SemiJoin.findFor(new Subquery(query)).isEmpty();
  }

  /**
   * Returns the report's rows, or fails with {@code result_too_large} beyond {@code maxRowCount}.
   */
  public CompletableFuture<PartialResult> gatherReport(
      Subquery report, int maxRowCount, int shardCount, ShardFetcher fetcher, Job job) {
    ShardRounds rounds = new ShardRounds(this, report.query(), job, shardCount, fetcher);
    return new ReportSearch(rounds, maxRowCount)
        .findReport(report)
        .thenApply(rows -> rows.withStats(rounds.getStats()));
  }
}
