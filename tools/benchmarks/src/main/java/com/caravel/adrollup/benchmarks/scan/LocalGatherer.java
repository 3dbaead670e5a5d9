package com.caravel.adrollup.benchmarks.scan;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.ScanSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs reports on stores in this process, without a cluster. With fewer stores than shards, each
 * store computes a result once, and it is merged for every shard that the store stands for.
 */
public record LocalGatherer(ShardEngine engine, List<? extends ScanSource> stores, int shardCount) {
  private static final int MAX_ROW_COUNT = 1_000_000;

  /** Returns the rows of {@code query}. The merge runs on {@code mergeEngine}. */
  public CompletableFuture<PartialResult> runQuery(
      ReportQuery query, ShardEngine mergeEngine, Cancellation cancellation) {
    List<CompletableFuture<ShardPlan>> plans =
        stores.stream().map(store -> engine.planQuery(query, store)).toList();
    Map<List<?>, CompletableFuture<PartialResult>> results = new ConcurrentHashMap<>();
    ShardFetcher fetcher =
        (shardIndex, selection) -> {
          int storeIndex = shardIndex % stores.size();
          List<?> key = List.of(storeIndex, selection);
          CompletableFuture<PartialResult> result =
              results.computeIfAbsent(
                  key,
                  _ ->
                      plans
                          .get(storeIndex)
                          .thenCompose(plan -> engine.execute(plan, selection, cancellation))
                          .thenCompose(this::transferResult));
          if (shardIndex + stores.size() >= shardCount) {
            results.remove(key);
          }
          return result;
        };
    return mergeEngine
        .gatherReport(
            new Subquery(query), MAX_ROW_COUNT, shardCount, fetcher, cancellation, Priority.NORMAL)
        .whenComplete(
            (_, _) ->
                plans.forEach(
                    plan -> {
                      var _ = plan.thenAccept(ShardPlan::close);
                    }));
  }

  /** Spends the CPU time of sending {@code result} to another node. */
  private CompletableFuture<PartialResult> transferResult(PartialResult result) {
    return shardCount == 1
        ? CompletableFuture.completedFuture(result)
        : engine.runTask(
            () -> PartialResultCodec.decodeResult(PartialResultCodec.encodeResult(result)));
  }
}
