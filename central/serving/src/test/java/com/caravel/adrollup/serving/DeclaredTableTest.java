package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideQueries;
import com.caravel.adrollup.workload.WideSchema;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks one table with declared dimensions, and the rollups that it gets. */
class DeclaredTableTest {
  private static final Catalog CATALOG = new Catalog(1, false, 100).withWideSchema();
  private static final long START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long END_MS = START_MS + ServingCluster.DAY_MS;
  private static final int EVENT_COUNT = 5_000;
  private static final List<Dimension> DECLARED = WideSchema.SCHEMA.listRollupDimensions();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsMatchTheReference(int seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT + seed, START_MS, END_MS);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> generator.getAdvertiserEvent(index, index % 10 == 0 ? 1 : 0))
            .filter(event -> event.eventTimeMs() >= START_MS)
            .toList();
    Simulation simulation = new Simulation(seed);
    EventLoop loop = simulation.getMachine("us-east-1").start().loop();
    TableEngine engine = new TableEngine(new Resources(1 << 28, Tuning.DEFAULT), 3, 1 << 24);
    MorselScheduler scheduler = new MorselScheduler(loop, WorkerPool.QUERY, 3);
    QueryGenerator queries = new QueryGenerator(CATALOG, START_MS, END_MS, rank -> rank % 2);
    try (TestTables tables = new TestTables()) {
      BuildLimits limits =
          seed == 0
              ? BuildLimits.DEFAULT.withBytesPerEvent(60)
              : TestTables.TINY_LIMITS.withBytesPerEvent(30 * seed);
      // With the last seed, the days of the rollups are not those of the reports.
      AdvertiserZones zones =
          (advertiser, timeMs) ->
              seed == 2
                  ? 3_600_000
                  : 1000L
                      * CATALOG
                          .getTimeZone(advertiser == CATALOG.getAdvertiserId(0) ? 0 : 1)
                          .getRules()
                          .getOffset(Instant.ofEpochMilli(timeMs))
                          .getTotalSeconds();
      TableFile table = tables.buildTable(createSpec(DECLARED), events, limits.withZones(zones));
      List<Rollup> rollups =
          table.readRollups(table.listSections(CATALOG.getAdvertiserId(0)).getFirst());
      assertThat(rollups)
          .hasSizeGreaterThan(DECLARED.size() / 2)
          .anyMatch(rollup -> rollup.grid().isDaily());

      int checkedCount = 0;
      int cheapCount = 0;
      for (int index = 0; index < 120; index++) {
        ObjectNode dashboard = queries.getQuery(index, QueryClass.DASHBOARD).request().deepCopy();
        ObjectNode request =
            index % 2 == 0
                ? WideQueries.replaceBreakdown(dashboard, random).orElse(dashboard)
                : WideQueries.widenRequest(dashboard, generator, random);
        ReportQuery query =
            ReportQueryParser.parseQuery(
                new RequestValue("", request), RequestContext.NONE.withSchema(WideSchema.SCHEMA));
        if (table.getSpec().dimensions().containsAll(query.getRequiredDimensions())) {
          ReferenceReport expected = new ReferenceReport(request, Map.of(), WideSchema.SCHEMA);
          events.forEach(expected::addEvent);
          PartialResult actual =
              simulation.await(
                  engine.computeGroups(
                      query,
                      new Subquery(query).selectReport(100_000),
                      List.of(new TableRead(table)),
                      List.of(),
                      scheduler.createJob(new Cancellation())));
          assertThat(
                  RowComparison.findDifference(
                      expected.getRows(), TestTables.formatRows(query, actual)))
              .as("request=%s", request)
              .isEmpty();
          checkedCount++;
          cheapCount += actual.getStats().getTotalRowCount() < EVENT_COUNT / 50 ? 1 : 0;
        }
      }
      assertThat(checkedCount).isGreaterThan(80);
      assertThat(cheapCount).isPositive();
    }
  }

  @Test
  void dimensionWithTooManyValuesIsNamedForOmission() {
    Dimension lineItem = DECLARED.getFirst();
    List<Event> events =
        IntStream.range(0, 280_000)
            .mapToObj(
                index ->
                    Event.builder("event-" + index, START_MS, EventType.IMPRESSION, 1)
                        .setDeclared(
                            DeclaredValues.of(
                                new byte[][] {Tuples.encodeDeclaredLong(index / 2)}, new long[0]))
                        .build())
            .toList();
    try (TestTables tables = new TestTables()) {
      assertThatThrownBy(
              () -> tables.buildTable(createSpec(List.of(lineItem)), events, BuildLimits.DEFAULT))
          .isInstanceOfSatisfying(
              TableTooLargeException.class,
              error -> assertThat(error.getOmittableDimension()).contains(lineItem));
    }
  }

  private static TableSpec createSpec(List<Dimension> declared) {
    return new TableKey(TableSlot.ofBucket(0).toDeclared(), START_MS).toSpec(declared);
  }
}
