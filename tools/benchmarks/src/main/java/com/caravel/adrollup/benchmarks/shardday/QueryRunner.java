package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.scan.LocalGatherer;
import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.workload.GeneratedQuery;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs queries one at a time, and measures one shard's share of their CPU time. */
final class QueryRunner {
  /**
   * The cost of one query.
   *
   * @param cpuSeconds one shard's scans, and its share of the merge
   * @param failure null if the query was answered; otherwise its costs are lower bounds
   */
  record Measurement(
      long index,
      GeneratedQuery query,
      double wallSeconds,
      double cpuSeconds,
      double mergeCpuSeconds,
      ScanStats stats,
      @Nullable String failure) {}

  private final MeteredLoop scanLoop;
  private final MeteredLoop mergeLoop;
  private final ShardEngine mergeEngine;
  private final LocalGatherer gatherer;

  QueryRunner(ShardDayStores stores, int shardCount) {
    scanLoop = new MeteredLoop(stores.loop);
    mergeLoop = new MeteredLoop(stores.loop);
    long memoryBytes = Runtime.getRuntime().maxMemory() / 4;
    mergeEngine = new ShardEngine(mergeLoop, memoryBytes);
    gatherer =
        new LocalGatherer(new ShardEngine(scanLoop, memoryBytes), stores.getShards(), shardCount);
  }

  CompletableFuture<PartialResult> runQuery(ReportQuery query, long timeoutMs) {
    Cancellation cancellation = new Cancellation();
    Timer timer = scanLoop.schedule(timeoutMs, cancellation::cancel);
    return gatherer
        .runQuery(query, mergeEngine, cancellation)
        .whenComplete((_, _) -> timer.cancel());
  }

  Measurement measureQuery(long index, GeneratedQuery generated, long timeoutMs)
      throws InterruptedException {
    ReportQuery query = ReportQueryParser.parseQuery(generated.request().toString());
    long startNanos = System.nanoTime();
    ScanStats stats = ScanStats.NONE;
    String failure = null;
    try {
      stats = Futures.await(runQuery(query, timeoutMs)).getStats();
    } catch (CancellationException e) {
      failure = "timeout";
    } catch (ServiceException e) {
      failure = e.getCode();
    }
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double scanSeconds = scanLoop.takeCpuSeconds() / gatherer.stores().size();
    double mergeSeconds = mergeLoop.takeCpuSeconds() / gatherer.shardCount();
    return new Measurement(
        index, generated, wallSeconds, scanSeconds + mergeSeconds, mergeSeconds, stats, failure);
  }
}
