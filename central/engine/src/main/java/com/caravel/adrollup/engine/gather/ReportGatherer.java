package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.transport.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the shards' groups into one report; see {@link ReportSearch}.
 *
 * @param maxRoundRowCount the number of rows that all shards together return in one round
 * @param extraLeadingRowCount how many rows beyond twice the {@code limit} a shard first returns
 *     for a top-N; with more, a second round is rarer, but the shard skips fewer rows
 * @param listener is told the outcome of each guess, on any thread
 */
public record ReportGatherer(
    EventLoop loop, int maxRoundRowCount, int extraLeadingRowCount, Shortcut.Listener listener) {
  public ReportGatherer(EventLoop loop) {
    this(loop, 1 << 20, 20);
  }

  public ReportGatherer(EventLoop loop, int maxRoundRowCount, int extraLeadingRowCount) {
    this(loop, maxRoundRowCount, extraLeadingRowCount, (_, _) -> {});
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
