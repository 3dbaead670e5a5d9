package com.caravel.adrollup.engine;

import static com.caravel.adrollup.engine.TestReports.formatRows;
import static com.caravel.adrollup.engine.TestReports.gatherReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideQueries;
import com.caravel.adrollup.workload.WideSchema;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares reports on the wide data set with the reference evaluator. */
class DeclaredFieldsPropertyTest {
  private static final Catalog CATALOG = new Catalog(1).withWideSchema();
  private static final long START_MS = Instant.parse("2026-10-31T07:00:00Z").toEpochMilli();
  private static final long END_MS = START_MS + Duration.ofDays(2).toMillis();
  private static final int QUERY_COUNT = 60;
  private static final int MAX_ROW_COUNT = 100_000;
  private static final Tuning TINY_TUNING = new Tuning(1024, 64, 32, 64, 64, 512, 1L << 26);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("engine.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsMatchTheReference(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    EventGenerator events = new EventGenerator(CATALOG, 4_800 + seed, START_MS, END_MS);
    TestShards shards = createShards(seed, events);
    if ((seed & 9) == 8) {
      assertThat(WideSchema.SCHEMA.listDimensions())
          .anyMatch(dimension -> dimension.isDeclared() && readsCube(shards, dimension));
    }
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    List<ShardEngine> engines =
        List.of(
            new ShardEngine(loop, 1L << 30),
            new ShardEngine(
                loop, new Resources(400_000, TINY_TUNING), new ReportGatherer(loop, 1500, 1)));
    QueryGenerator queries = new QueryGenerator(CATALOG, START_MS, END_MS);
    for (int index = 0; index < QUERY_COUNT; index++) {
      ObjectNode request =
          queries
              .getQuery(
                  (long) seed * QUERY_COUNT + index,
                  index % 4 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC)
              .request();
      if (random.nextBoolean()) {
        request.remove("advertiser");
      } else {
        request.put("advertiser", CATALOG.getAdvertiserId(0));
      }
      if (random.nextBoolean()) {
        request.put("limit", 1 + random.nextInt(10));
      }
      // Reports that name no declared field still count the declared types.
      if (index % 5 > 0) {
        WideQueries.widenRequest(request, events, random);
      }
      // Cubes have tables by campaign and one declared dimension.
      if ((seed & 8) != 0 && index % 3 == 1) {
        List<Dimension> declared =
            WideSchema.SCHEMA.listDimensions().stream().filter(Dimension::isDeclared).toList();
        Dimension dimension = declared.get(random.nextInt(declared.size()));
        request.remove(List.of("filters", "having", "order_by"));
        request.putArray("group_by").add("campaign");
        if (random.nextBoolean()) {
          request.withArray("group_by").add(dimension.getFieldName());
        }
        if (random.nextBoolean()) {
          Object value =
              shards.winningEvents.stream()
                  .skip(random.nextInt(100))
                  .findFirst()
                  .orElseThrow()
                  .getValue(dimension);
          request
              .putArray("filters")
              .addObject()
              .put("dimension", dimension.getFieldName())
              .put("op", random.nextBoolean() ? "in" : "not_in")
              .putArray("values")
              .add(value.toString());
        }
      }
      ReferenceReport expected = new ReferenceReport(request, Map.of(), WideSchema.SCHEMA);
      shards.winningEvents.forEach(expected::addEvent);
      ArrayNode expectedRows = expected.getRows();
      ReportQuery query =
          ResolvedQueryCodec.decodeQuery(
              ResolvedQueryCodec.encodeQuery(
                  ReportQueryParser.parseQuery(
                      new RequestValue("", request),
                      RequestContext.NONE.withSchema(WideSchema.SCHEMA))));
      for (ShardEngine engine : engines) {
        PartialResult report =
            shards.simulation.await(gatherReport(engine, shards, query, MAX_ROW_COUNT));
        String description =
            "seed=%d engineIndex=%d request=%s".formatted(seed, engines.indexOf(engine), request);
        assertThat(RowComparison.findDifference(expectedRows, formatRows(query, report)))
            .as(description)
            .isEmpty();
        assertThat(report.isTruncated()).as(description).isEqualTo(expected.isTruncated());
        assertThat(engine.getReservedBytes()).as(description).isZero();
      }
    }
  }

  @Test
  void coordinatorWithAnOlderSchemaCountsTypesButCannotNameThem() {
    TestShards shards = createShards(0, new EventGenerator(CATALOG, 600, START_MS, END_MS));
    ShardEngine engine =
        new ShardEngine(shards.simulation.getMachine("us-east-1").start().loop(), 1L << 30);
    ReportQuery total = ReportQuery.builder(0, END_MS).metrics(List.of(Metric.EVENTS)).build();
    ReportQuery byType = total.toBuilder().groupBy(List.of(DerivedKey.TYPE)).build();

    assertThat(
            shards
                .simulation
                .await(gatherReport(engine, shards, total, 1))
                .getSums(Metric.EVENTS)
                .getLong(0))
        .isEqualTo(shards.winningEvents.stream().filter(event -> !event.isVoid()).count());
    assertThatThrownBy(
            () -> shards.simulation.await(gatherReport(engine, shards, byType, MAX_ROW_COUNT)))
        .isInstanceOfSatisfying(
            ServiceException.class,
            error -> assertThat(error.getCode()).isEqualTo("schema_outdated"));
  }

  private static boolean readsCube(TestShards shards, Dimension dimension) {
    ScanRequest request =
        new ScanRequest(
            null,
            0,
            Long.MAX_VALUE,
            Set.of(dimension),
            ScanRequest.SINGLE_BUCKET,
            /* rawOnly= */ false);
    return shards.snapshots.getFirst().planScans(request).stream().anyMatch(Scan::isClustered);
  }

  private static TestShards createShards(int seed, EventGenerator events) {
    Settings settings =
        Settings.DEFAULTS
            .with("store_rollup_min_rows", (seed & 8) == 0 ? "1000000" : "4")
            .with("store_flush_interval", "1h")
            .with("store_dictionary_size", (seed & 2) == 0 ? "1GB" : "1B");
    boolean hasExtremeAmounts = (seed & 4) != 0;
    // Corrections bring negative and extreme costs, which a declared amount then has too.
    return new TestShards(
        seed,
        events,
        (seed & 1) == 0 ? 1 : 3,
        settings,
        hasExtremeAmounts,
        event ->
            event.revision() == 0
                ? (seed & 8) == 0
                    ? event
                    : event.toBuilder().setCampaign(event.campaign() % 2).build()
                : event.toBuilder()
                    .setDeclaredAmount(Measure.ofAmount(2), ~event.costMicros())
                    .setDeclaredValue(WideSchema.SCHEMA.listDimensions().getLast(), "")
                    .build());
  }
}
