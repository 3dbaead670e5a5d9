package com.caravel.adrollup.query;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs typical reports on the local replica, one at a time, so that the JVM loads and compiles the
 * engine before clients wait for it. One cold replica would otherwise delay a third of all queries.
 * Confined to the event loop.
 */
final class QueryWarmup {
  private static final long MAX_QUERY_CPU_NANOS = 100_000_000;
  private static final int ADVERTISER_COUNT = 50;
  private static final long MIN_SEARCH_RANGE_MS = 500;
  private static final List<Duration> RANGES =
      List.of(Duration.ofSeconds(30), Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(30));

  private final NodeEnvironment environment;
  private final ShardEngine engine;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final long deadlineMs;
  private final List<Long> advertisers = new ArrayList<>();
  private int queryCount;
  private int executedCount;

  // Bounds of a search for a recent period that has events and is cheap to group by advertiser.
  private long emptyRangeMs;
  private long costlyRangeMs = Duration.ofDays(400).toMillis();

  private QueryWarmup(
      NodeEnvironment environment, ShardEngine engine, Supplier<StoreSnapshot> snapshotSupplier) {
    this.environment = environment;
    this.engine = engine;
    this.snapshotSupplier = snapshotSupplier;
    deadlineMs = environment.clock().getMonotonicMs() + WarmupQueries.MAX_DURATION_MS;
  }

  /** Completes with the number of queries that ran, or fails with the first that failed. */
  static CompletableFuture<Integer> runQueries(
      NodeEnvironment environment, ShardEngine engine, Supplier<StoreSnapshot> snapshotSupplier) {
    QueryWarmup warmup = new QueryWarmup(environment, engine, snapshotSupplier);
    return Futures.repeatWhile(environment.loop(), () -> Futures.invokeSafely(warmup::runNextQuery))
        .thenApply(_ -> warmup.executedCount);
  }

  private CompletableFuture<Boolean> runNextQuery() {
    long rangeMs =
        advertisers.isEmpty()
            ? Math.min(2 * emptyRangeMs + MIN_SEARCH_RANGE_MS, (emptyRangeMs + costlyRangeMs) / 2)
            : WarmupQueries.drawElement(RANGES, environment.random()).toMillis();
    ReportQuery query = createQuery(Math.max(1, rangeMs));
    StoreSnapshot snapshot = snapshotSupplier.get();
    return Futures.invokeSafely(() -> executeIfCheap(query, snapshot))
        .whenComplete((_, _) -> snapshot.close())
        .thenApply(
            result -> {
              executedCount += result.isPresent() ? 1 : 0;
              if (advertisers.isEmpty()) {
                recordAdvertisers(rangeMs, result);
              }
              return ++queryCount < WarmupQueries.MAX_QUERY_COUNT
                  && environment.clock().getMonotonicMs() < deadlineMs;
            });
  }

  private void recordAdvertisers(long rangeMs, Optional<PartialResult> result) {
    if (result.isEmpty()) {
      costlyRangeMs = rangeMs;
      return;
    }
    emptyRangeMs = rangeMs;
    for (int row = 0; row < result.get().getRowCount(); row++) {
      advertisers.add(result.get().getLongKey(0, row));
    }
  }

  private CompletableFuture<Optional<PartialResult>> executeIfCheap(
      ReportQuery query, StoreSnapshot snapshot) {
    if (snapshot.hasArchivedRows(query.fromMs(), query.toMs())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return engine
        .planQuery(query, snapshot)
        .thenCompose(
            plan -> {
              if (plan.estimateCpuNanos() > MAX_QUERY_CPU_NANOS) {
                plan.close();
                return CompletableFuture.completedFuture(Optional.empty());
              }
              return gatherRows(query, plan)
                  .thenApply(Optional::of)
                  .whenComplete((_, _) -> plan.close());
            });
  }

  /** Lets this replica answer for two shards, so that the merge and its codec run too. */
  private CompletableFuture<PartialResult> gatherRows(ReportQuery query, ShardPlan plan) {
    Cancellation cancellation = new Cancellation();
    return engine.gatherReport(
        new Subquery(query),
        WarmupQueries.MAX_ROW_COUNT,
        Math.min(2, environment.topology().getActiveShards().size()),
        (_, selection) ->
            engine
                .execute(plan, selection, cancellation, Priority.LOW)
                .thenCompose(
                    rows ->
                        engine.runTask(
                            () ->
                                PartialResultCodec.decodeResult(
                                    PartialResultCodec.encodeResult(rows)))),
        cancellation,
        Priority.LOW);
  }

  private ReportQuery createQuery(long rangeMs) {
    long toMs = environment.clock().getWallTimeMs();
    long fromMs = Math.max(toMs - rangeMs, environment.settings().get(RetentionSettings.RAW_FLOOR));
    if (advertisers.isEmpty()) {
      return ReportQueryParser.parseQuery(
          """
      {"from": %s, "to": %s, "limit": %s, "group_by": ["advertiser"],
       "order_by": [{"field": "impressions", "direction": "desc"}]}
      """
              .formatted(fromMs, toMs, ADVERTISER_COUNT));
    }
    RandomGenerator random = environment.random();
    return WarmupQueries.drawQuery(
        random, WarmupQueries.drawElement(advertisers, random), fromMs, toMs);
  }
}
