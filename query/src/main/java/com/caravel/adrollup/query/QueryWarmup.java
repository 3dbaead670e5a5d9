package com.caravel.adrollup.query;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs typical reports on the local replica, one at a time, so that the JVM loads and compiles the
 * engine before clients wait for it. One cold replica would otherwise delay a third of all queries.
 * Confined to the event loop.
 */
final class QueryWarmup {
  private static final long MAX_DURATION_MS = 15_000;
  private static final int MAX_QUERY_COUNT = 2_000;
  private static final long MAX_QUERY_CPU_NANOS = 20_000_000;
  private static final int ROW_LIMIT = 20;
  private static final List<Duration> RANGES =
      List.of(Duration.ofSeconds(30), Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(30));
  private static final List<String> FIRST_KEYS = List.of("hour", "day", "campaign", "device");
  private static final List<String> SECOND_KEYS = List.of("creative", "publisher", "country", "os");
  private static final List<String> FILTERS =
      List.of("", "{\"dimension\": \"country\", \"op\": \"not_in\", \"values\": [\"US\"]}");

  private final NodeEnvironment environment;
  private final ShardEngine engine;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final long deadlineMs;
  private final List<Long> advertisers = new ArrayList<>();
  private int queryCount;

  private QueryWarmup(
      NodeEnvironment environment, ShardEngine engine, Supplier<StoreSnapshot> snapshotSupplier) {
    this.environment = environment;
    this.engine = engine;
    this.snapshotSupplier = snapshotSupplier;
    deadlineMs = environment.clock().getMonotonicMs() + MAX_DURATION_MS;
  }

  /** Completes with the number of queries that ran, or fails with the first that failed. */
  static CompletableFuture<Integer> runQueries(
      NodeEnvironment environment, ShardEngine engine, Supplier<StoreSnapshot> snapshotSupplier) {
    QueryWarmup warmup = new QueryWarmup(environment, engine, snapshotSupplier);
    return Futures.repeatWhile(environment.loop(), () -> Futures.invokeSafely(warmup::runNextQuery))
        .thenApply(_ -> warmup.queryCount);
  }

  private CompletableFuture<Boolean> runNextQuery() {
    boolean findsAdvertisers = advertisers.isEmpty();
    ReportQuery query = createQuery();
    StoreSnapshot snapshot = snapshotSupplier.get();
    return Futures.invokeSafely(() -> engine.planQuery(query, snapshot))
        .thenCompose(plan -> executeIfCheap(query, plan, snapshot))
        .whenComplete((_, _) -> snapshot.close())
        .thenApply(
            result -> {
              PartialResult rows =
                  PartialResultCodec.decodeResult(PartialResultCodec.encodeResult(result));
              for (int row = 0; findsAdvertisers && row < rows.getRowCount(); row++) {
                advertisers.add(rows.getLongKey(0, row));
              }
              return ++queryCount < MAX_QUERY_COUNT
                  && environment.clock().getMonotonicMs() < deadlineMs;
            });
  }

  private CompletableFuture<PartialResult> executeIfCheap(
      ReportQuery query, ShardPlan plan, StoreSnapshot snapshot) {
    if (plan.estimateCpuNanos() > MAX_QUERY_CPU_NANOS
        || snapshot.hasArchivedRows(query.fromMs(), query.toMs())) {
      return CompletableFuture.completedFuture(PartialResult.createEmpty(query));
    }
    return engine
        .execute(plan, GroupSelection.ofReport(ROW_LIMIT), new Cancellation(), Priority.LOW)
        .whenComplete((_, _) -> plan.close());
  }

  private ReportQuery createQuery() {
    long toMs = environment.clock().getWallTimeMs();
    long fromMs =
        Math.max(
            toMs - selectRandomElement(RANGES).toMillis(),
            environment.settings().get(RetentionSettings.RAW_FLOOR));
    if (advertisers.isEmpty()) {
      return ReportQueryParser.parseQuery(
          """
      {"from": %s, "to": %s, "limit": %s, "group_by": ["advertiser"],
       "order_by": [{"field": "impressions", "direction": "desc"}]}
      """
              .formatted(fromMs, toMs, ROW_LIMIT));
    }
    String keys = selectRandomElement(FIRST_KEYS);
    if (environment.random().nextBoolean()) {
      keys += "\", \"" + selectRandomElement(SECOND_KEYS);
    }
    return ReportQueryParser.parseQuery(
        """
      {"from": %s, "to": %s, "limit": %s, "advertiser": %s, "group_by": ["%s"], "filters": [%s],
       "order_by": [{"field": "cost_micros", "direction": "desc"}]}
      """
            .formatted(
                fromMs,
                toMs,
                ROW_LIMIT,
                selectRandomElement(advertisers),
                keys,
                selectRandomElement(FILTERS)));
  }

  private <T> T selectRandomElement(List<T> elements) {
    return elements.get(environment.random().nextInt(elements.size()));
  }
}
