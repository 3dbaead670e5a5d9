package com.caravel.adrollup.engine;

import static com.caravel.adrollup.engine.TestReports.formatRows;
import static com.caravel.adrollup.engine.TestReports.gatherReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine on the real store with the reference evaluator, on random queries. */
class EnginePropertyTest {
  private static final Catalog CATALOG = new Catalog(1);
  private static final int EVENT_COUNT = 7_200;
  private static final int QUERY_COUNT = 60;
  private static final int MAX_ROW_COUNT = 100_000;

  /** Two days around changes of offset in New York, London, Chatham and Lord Howe, and Santiago. */
  private static final List<String> START_TIMES =
      List.of(
          "2026-10-31T07:00:00Z",
          "2026-03-28T03:00:00Z",
          "2026-04-03T16:00:00Z",
          "2026-09-05T05:00:00Z");

  private static final List<String> ZONES =
      List.of(
          "America/New_York",
          "Europe/London",
          "Pacific/Chatham",
          "Australia/Lord_Howe",
          "America/Santiago",
          "Asia/Kathmandu",
          "UTC");

  /**
   * Sizes at which a few thousand rows are pruned, spilled, given wide keys and split into several
   * passes.
   */
  private static final Tuning TINY_TUNING = new Tuning(1024, 64, 32, 64, 64, 512, 1L << 26);

  /** The property {@code engine.seedCount} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("engine.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsMatchTheReference(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    long startMs =
        Instant.parse(START_TIMES.get((seed + seed / 4) % START_TIMES.size())).toEpochMilli();
    long endMs = startMs + Duration.ofDays(2).toMillis();
    EventGenerator events = new EventGenerator(CATALOG, EVENT_COUNT + seed, startMs, endMs);
    Settings settings =
        Settings.DEFAULTS
            .with("store_rollup_min_rows", "1")
            .with("store_flush_interval", "1h")
            .with("store_dictionary_size", (seed & 2) == 0 ? "1GB" : "1B");
    boolean hasExtremeAmounts = (seed & 4) != 0;
    TestShards shards =
        new TestShards(seed, events, (seed & 1) == 0 ? 1 : 3, settings, hasExtremeAmounts);
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    List<ShardEngine> engines =
        List.of(
            new ShardEngine(loop, 1L << 30),
            new ShardEngine(
                loop, new Resources(32_000, TINY_TUNING), new ReportGatherer(loop, 1500, 1)));
    QueryGenerator queries = new QueryGenerator(CATALOG, startMs, endMs);
    long rollupRowCount = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      QueryClass queryClass = index % 4 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC;
      ObjectNode request =
          varyRequest(
              queries.getQuery((long) seed * QUERY_COUNT + index, queryClass).request(), random);
      ReferenceReport expected = new ReferenceReport(request);
      shards.winningEvents.forEach(expected::addEvent);
      ArrayNode expectedRows = expected.getRows();
      ReportQuery query = ReportQueryParser.parseQuery(request.toString());
      for (ShardEngine engine : engines) {
        PartialResult report =
            shards.simulation.await(gatherReport(engine, shards, query, MAX_ROW_COUNT));
        String description =
            "seed=%d engineIndex=%d request=%s".formatted(seed, engines.indexOf(engine), request);
        assertThat(RowComparison.findDifference(expectedRows, formatRows(query, report)))
            .as(description)
            .isEmpty();
        assertThat(report.isTruncated()).as(description).isEqualTo(expected.isTruncated());
        assertThat(query.rawOnly() && report.getStats().rollupRowCount() > 0)
            .as(description)
            .isFalse();
        assertThat(engine.getReservedBytes()).as(description).isZero();
        rollupRowCount += report.getStats().rollupRowCount();
      }
    }
    // The store omits rollups whose sums would overflow, which may be all of them.
    if (!hasExtremeAmounts) {
      assertThat(rollupRowCount).isPositive();
    }
  }

  @Test
  void concurrentQueriesOnThreadsMatchTheReference() throws InterruptedException {
    long startMs = Instant.parse(START_TIMES.getFirst()).toEpochMilli();
    long endMs = startMs + Duration.ofHours(6).toMillis();
    TestShards shards =
        new TestShards(
            1,
            new EventGenerator(CATALOG, EVENT_COUNT, startMs, endMs),
            2,
            Settings.DEFAULTS,
            false);
    QueryGenerator queries = new QueryGenerator(CATALOG, startMs, endMs);
    RandomGenerator random = new SplittableRandom(1);
    try (ThreadEventLoop loop = new ThreadEventLoop(_ -> {})) {
      ShardEngine engine =
          new ShardEngine(
              loop, new Resources(200_000, TINY_TUNING), new ReportGatherer(loop, 1500, 1));
      List<CompletableFuture<Optional<String>>> differences = new ArrayList<>();
      for (int index = 0; index < QUERY_COUNT; index++) {
        ObjectNode request =
            varyRequest(queries.getQuery(index, QueryClass.AD_HOC).request(), random);
        ReportQuery query = ReportQueryParser.parseQuery(request.toString());
        differences.add(
            gatherReport(engine, shards, query, MAX_ROW_COUNT)
                .thenApply(
                    report ->
                        RowComparison.findDifference(
                            ReferenceEvaluator.evaluateQuery(request, shards.winningEvents)
                                .getRows(),
                            formatRows(query, report))));
      }

      assertThat(Futures.await(Futures.collectAll(differences))).allMatch(Optional::isEmpty);
      assertThat(engine.getReservedBytes()).isZero();
    }
  }

  /** The first value nominates cells by a sample, and the second by their exact bounds. */
  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  void prunesTopGroupsExactly(int minSamplingRowsPerGroup) {
    long startMs = Instant.parse(START_TIMES.getFirst()).toEpochMilli();
    long endMs = startMs + Duration.ofHours(6).toMillis();
    var events = new EventGenerator(CATALOG, EVENT_COUNT, startMs, endMs);
    TestShards shards = new TestShards(1, events, 1, Settings.DEFAULTS, false);
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    Tuning tuning = new Tuning(1024, 64, 32, 64, 64, minSamplingRowsPerGroup, 1L << 26);
    ShardEngine engine =
        new ShardEngine(loop, new Resources(160_000, tuning), new ReportGatherer(loop));
    for (Metric metric : Metric.SUMS) {
      for (String secondKey : List.of("device", "placement")) {
        ObjectNode request =
            Json.MAPPER.createObjectNode().put("from", startMs).put("to", endMs).put("limit", 8);
        request.putArray("group_by").add("creative").add(secondKey);
        request
            .putArray("order_by")
            .addObject()
            .put("field", metric.getFieldName())
            .put("direction", "desc");
        ReportQuery query = ReportQueryParser.parseQuery(request.toString());
        PartialResult report =
            shards.simulation.await(gatherReport(engine, shards, query, MAX_ROW_COUNT));
        ArrayNode expectedRows =
            ReferenceEvaluator.evaluateQuery(request, shards.winningEvents).getRows();
        assertThat(RowComparison.findDifference(expectedRows, formatRows(query, report)))
            .as(request.toString())
            .isEmpty();
      }
    }
  }

  /** The keys need several prefix tables and passes, and the merge needs several windows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ranksWideGroupsByEveryMetricAcrossShards(boolean hasExtremeAmounts) {
    long startMs = Instant.parse(START_TIMES.getFirst()).toEpochMilli();
    long endMs = startMs + Duration.ofHours(6).toMillis();
    TestShards shards =
        new TestShards(
            1,
            new EventGenerator(CATALOG, 3_000, startMs, endMs),
            2,
            Settings.DEFAULTS,
            hasExtremeAmounts);
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    ShardEngine engine =
        new ShardEngine(
            loop, new Resources(160_000, TINY_TUNING), new ReportGatherer(loop, 400, 1));
    for (Metric metric : Metric.BUILT_IN) {
      for (String direction : List.of("asc", "desc")) {
        ObjectNode request =
            Json.MAPPER
                .createObjectNode()
                .put("from", Instant.ofEpochMilli(startMs).toString())
                .put("to", Instant.ofEpochMilli(endMs).toString())
                .put("limit", 5);
        request
            .putArray("group_by")
            .add("hour")
            .add("creative")
            .add("placement")
            .add("region")
            .add("os");
        request.putArray("metrics").add(metric.getFieldName());
        request
            .putArray("order_by")
            .addObject()
            .put("field", metric.getFieldName())
            .put("direction", direction);
        ReportQuery query = ReportQueryParser.parseQuery(request.toString());

        PartialResult report =
            shards.simulation.await(gatherReport(engine, shards, query, MAX_ROW_COUNT));

        assertThat(
                RowComparison.findDifference(
                    ReferenceEvaluator.evaluateQuery(request, shards.winningEvents).getRows(),
                    formatRows(query, report)))
            .as(request.toString())
            .isEmpty();
        assertThat(engine.getReservedBytes()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesOnlyReportsAboveTheMaximumRowCount(int shardCount) {
    long startMs = Instant.parse(START_TIMES.getFirst()).toEpochMilli();
    TestShards shards =
        new TestShards(
            1,
            new EventGenerator(CATALOG, 600, startMs, startMs + 1000),
            shardCount,
            Settings.DEFAULTS,
            false);
    ShardEngine engine =
        new ShardEngine(shards.simulation.getMachine("us-east-1").start().loop(), 1L << 30);
    ReportQuery query =
        ReportQuery.builder(0, startMs + 1000)
            .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
            .build();
    int groupCount =
        (int)
            shards.winningEvents.stream()
                .filter(event -> !event.isVoid())
                .map(Event::placement)
                .distinct()
                .count();

    assertThat(
            shards.simulation.await(gatherReport(engine, shards, query, groupCount)).getRowCount())
        .isEqualTo(groupCount);
    assertThatThrownBy(
            () -> shards.simulation.await(gatherReport(engine, shards, query, groupCount - 1)))
        .isInstanceOfSatisfying(
            ServiceException.class,
            error -> assertThat(error.getCode()).isEqualTo("result_too_large"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesOnlyReportsAboveTheMaximumByteSize(int shardCount) {
    long startMs = Instant.parse(START_TIMES.getFirst()).toEpochMilli();
    TestShards shards =
        new TestShards(
            1,
            new EventGenerator(CATALOG, 600, startMs, startMs + 1000),
            shardCount,
            Settings.DEFAULTS,
            false);
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    ShardEngine engine =
        new ShardEngine(
            loop,
            new Resources(1 << 26, Tuning.DEFAULT),
            new ReportGatherer(loop, 60, 1, 5_000, (_, _) -> {}));
    ReportQuery query =
        ReportQuery.builder(0, startMs + 1000)
            .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
            .build();

    assertThatThrownBy(
            () -> shards.simulation.await(gatherReport(engine, shards, query, MAX_ROW_COUNT)))
        .isInstanceOfSatisfying(
            ServiceException.class,
            error -> assertThat(error.getCode()).isEqualTo("query_memory_exceeded"));
    assertThat(
            shards
                .simulation
                .await(
                    gatherReport(
                        engine, shards, query.toBuilder().limit(35).build(), MAX_ROW_COUNT))
                .getRowCount())
        .isEqualTo(35);
  }

  /** Widens the workload's queries to more zones, all advertisers, raw rows and small limits. */
  private static ObjectNode varyRequest(ObjectNode request, RandomGenerator random) {
    request.put("time_zone", ZONES.get(random.nextInt(ZONES.size())));
    switch (random.nextInt(8)) {
      case 0 -> request.remove("advertiser");
      case 1 ->
          request.<ObjectNode>without("advertiser").withArrayProperty("group_by").add("advertiser");
      case 2 -> {}
      default -> request.put("advertiser", CATALOG.getAdvertiserId(0));
    }
    switch (random.nextInt(6)) {
      case 0 -> request.remove("limit");
      case 1, 2, 3 -> request.put("limit", 1 + random.nextInt(10));
      default -> {}
    }
    return random.nextInt(4) == 0 ? request.put("source", "raw") : request;
  }
}
