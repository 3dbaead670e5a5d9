package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests the rollups by day of tables with built-in dimensions. */
class DailyRollupTest {
  private static final Catalog CATALOG = new Catalog(1, false, 20);
  private static final long START_MS = Instant.parse("2026-12-01T00:00:00Z").toEpochMilli();
  private static final long END_MS = START_MS + Duration.ofDays(4).toMillis();
  private static final int EVENT_COUNT = 60_000;

  private final Simulation simulation = new Simulation(1);
  private final MorselScheduler scheduler =
      new MorselScheduler(simulation.getMachine("us-east-1").start().loop(), WorkerPool.QUERY, 2);
  private final TableEngine engine =
      new TableEngine(new Resources(1 << 28, Tuning.DEFAULT), 2, 1 << 26);

  @Test
  void utcGetsDailyRollupsOnlyIfItIsTheAdvertisersZone() throws IOException {
    EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT, START_MS, END_MS);
    List<Event> events =
        IntStream.range(EVENT_COUNT / 2, EVENT_COUNT * 2 / 3)
            .mapToObj(index -> generator.getAdvertiserEvent(index, 0))
            .filter(event -> event.eventTimeMs() >= START_MS)
            .toList();
    try (TestTables tables = new TestTables()) {
      for (boolean hasZone : List.of(false, true)) {
        TableFile table =
            tables.buildTable(
                new TableSpec(
                    "zone-" + hasZone,
                    START_MS,
                    END_MS,
                    TestEvents.ALL_DIMENSIONS,
                    TablePartition.WHOLE),
                events,
                BuildLimits.DEFAULT.withZones(AdvertiserZones.UTC.withZoneCondition(_ -> hasZone)));

        assertThat(
                table.readRollups(table.listSections(null).getFirst()).stream()
                    .anyMatch(rollup -> rollup.grid().isDaily()))
            .isEqualTo(hasZone);
      }
    }
  }

  @Test
  void dashboardsOfAKnownZoneReadFewerRowsForTheSameAnswers() throws IOException {
    EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT, START_MS, END_MS);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> generator.getAdvertiserEvent(index, 0))
            .filter(event -> event.eventTimeMs() >= START_MS)
            .toList();
    TableSpec spec =
        new TableSpec("test", START_MS, END_MS, TestEvents.ALL_DIMENSIONS, TablePartition.WHOLE);
    long offsetMs =
        1000L
            * CATALOG
                .getTimeZone(0)
                .getRules()
                .getOffset(Instant.ofEpochMilli(START_MS))
                .getTotalSeconds();
    QueryGenerator queries = new QueryGenerator(CATALOG, START_MS, END_MS, _ -> 0);
    try (TestTables tables = new TestTables()) {
      TableFile plain = tables.buildTable(spec, events, BuildLimits.DEFAULT);
      TableFile daily =
          tables.buildTable(
              new TableSpec("daily", START_MS, END_MS, spec.dimensions(), spec.partition()),
              events,
              BuildLimits.DEFAULT.withZones((_, _) -> offsetMs));
      long plainRowCount = 0;
      long dailyRowCount = 0;
      for (int index = 0; index < 100; index++) {
        ReportQuery query =
            ReportQueryParser.parseQuery(
                queries.getQuery(index, QueryClass.DASHBOARD).request().toString());
        PartialResult expected = computeReport(query, plain);
        PartialResult actual = computeReport(query, daily);
        assertThat((Object) TestTables.formatRows(query, actual))
            .isEqualTo(TestTables.formatRows(query, expected));
        plainRowCount += expected.getStats().getTotalRowCount();
        dailyRowCount += actual.getStats().getTotalRowCount();
      }

      assertThat(dailyRowCount).isLessThan(plainRowCount * 3 / 4);
      assertThat(plain.readRollups(plain.listSections(null).getFirst()))
          .noneMatch(rollup -> rollup.grid().isDaily());
    }
  }

  private PartialResult computeReport(ReportQuery query, TableFile table) {
    return simulation.await(
        engine.computeGroups(
            query,
            new Subquery(query).selectReport(100_000),
            List.of(new TableRead(table)),
            List.of(),
            scheduler.createJob(new Cancellation())));
  }
}
