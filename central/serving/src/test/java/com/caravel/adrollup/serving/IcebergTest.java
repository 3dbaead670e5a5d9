package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests top-N reports on skewed data, where icebergs prove them. */
class IcebergTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long START_MS = 20_000 * DAY_MS;
  private static final int DAY_COUNT = 3;
  private static final BuildLimits LIMITS =
      new BuildLimits(2000, 1 << 20, 1 << 20, 128, 32, 16, AdvertiserZones.UTC);
  private static final String TOP_BY_COST =
      "'order_by':[{'field':'cost_micros','direction':'desc'}],'limit':3";

  private final RandomGenerator random = new SplittableRandom(1);
  private final TestTables tables = new TestTables();
  private final Simulation simulation = new Simulation(1);
  private final MorselScheduler scheduler =
      new MorselScheduler(simulation.getMachine("us-east-1").start().loop(), WorkerPool.QUERY, 2);
  private final TableEngine engine =
      new TableEngine(
          new Resources(1 << 28, new Tuning(1024, 1024, 1024, 64, 64, 512, Long.MAX_VALUE)),
          2,
          1 << 24);
  private final List<Event> events = new ArrayList<>();
  private final List<TableRead> reads = new ArrayList<>();

  @AfterEach
  void closeTables() {
    tables.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'placement'", "'day','placement'", "'publisher','placement'"})
  void readsFewRows(String keys) throws IOException {
    addSkewedEvents();
    buildTables();

    long allRowCount = checkReport("'group_by':[%s]".formatted(keys), List.of(), List.of());
    long topRowCount =
        checkReport("'group_by':[%s],%s".formatted(keys, TOP_BY_COST), List.of(), List.of());

    assertThat(topRowCount).isLessThan(allRowCount / 2);
  }

  @Test
  void looksUpHeavyGroupsInTheIcebergs() throws IOException {
    addSkewedEvents();
    buildTables();
    ReportQuery query = parseQuery("'group_by':['placement']," + TOP_BY_COST);
    PartialResult top = computeGroups(query, new Subquery(query).selectReport(3), List.of());

    PartialResult found = computeGroups(query, new Subquery(query).selectLookup(top), List.of());

    assertThat(TestTables.formatRows(query, found))
        .containsExactlyInAnyOrderElementsOf(TestTables.formatRows(query, top));
    assertThat(found.getStats().rollupRowCount()).isLessThan(top.getStats().rollupRowCount());
  }

  @Test
  void findsAWinnerThatNoIcebergHas() throws IOException {
    for (int day = 0; day < DAY_COUNT; day++) {
      for (int index = 0; index < 5_000; index++) {
        int rank = index % 500;
        events.add(
            createEvent(
                day, "day%d-%d".formatted(day, rank), rank < 100 ? 1_000 + rank * rank / 10 : 1));
      }
      events.add(createEvent(day, "steady", 9_000));
    }
    buildTables();

    checkReport("'group_by':['publisher']," + TOP_BY_COST, List.of(), List.of());
  }

  @Test
  void addsTheDeltaBeforeTheBounds() throws IOException {
    addSkewedEvents();
    buildTables();
    List<Event> voided = events.stream().filter(event -> event.publisher().equals("p1")).toList();

    checkReport(
        "'group_by':['placement']," + TOP_BY_COST,
        voided,
        List.of(createEvent(0, "p700", 1L << 40)));
  }

  /** The iceberg of the first day counts 1 event of the winner, and the delta counts -1. */
  @Test
  void keepsAGroupWhoseCountCancelsInTheIcebergs() throws IOException {
    addSkewedEvents();
    Event voided = createEvent(1, "winner", 1);
    events.add(voided);
    events.add(voided.toBuilder().setEventTimeMs(START_MS).setCostMicros(1_000_000).build());
    buildTables();

    checkReport("'group_by':['placement']," + TOP_BY_COST, List.of(voided), List.of());
  }

  private void addSkewedEvents() {
    for (int index = 0; index < 6_000 * DAY_COUNT; index++) {
      events.add(
          createEvent(
              index % DAY_COUNT,
              "p" + (int) Math.pow(3000, random.nextDouble()),
              random.nextInt(1000)));
    }
  }

  private Event createEvent(int day, String publisher, long costMicros) {
    return Event.builder(
            "e" + random.nextLong(),
            START_MS + day * DAY_MS + random.nextLong(DAY_MS),
            EventType.IMPRESSION,
            1)
        .setPublisher(publisher)
        .setPlacement(publisher + "/" + random.nextInt(2))
        .setCampaign(random.nextInt(3))
        .setRegion("r" + random.nextInt(50))
        .setCostMicros(costMicros)
        .build();
  }

  private void buildTables() throws IOException {
    for (long dayMs = START_MS; dayMs < START_MS + DAY_COUNT * DAY_MS; dayMs += DAY_MS) {
      TableSpec spec =
          new TableSpec(
              "test", dayMs, dayMs + DAY_MS, TestEvents.ALL_DIMENSIONS, TablePartition.WHOLE);
      TableFile table = tables.buildTable(spec, events, LIMITS);
      assertThat(table.readRollups(table.listSections(1L).getFirst())).anyMatch(Rollup::isIceberg);

      reads.add(new TableRead(table));
    }
  }

  private static String formatRequest(String fields) {
    return "{'advertiser':1,'from':%d,'to':%d,%s}"
        .formatted(START_MS, START_MS + DAY_COUNT * DAY_MS, fields)
        .replace('\'', '"');
  }

  private static ReportQuery parseQuery(String fields) {
    return ReportQueryParser.parseQuery(formatRequest(fields));
  }

  private PartialResult computeGroups(
      ReportQuery query, GroupSelection selection, List<PartialResult> deltas) {
    return simulation.await(
        engine.computeGroups(
            query, selection, reads, deltas, scheduler.createJob(new Cancellation())));
  }

  /** Compares a report with the reference, and returns the number of rows that it read. */
  private long checkReport(String fields, List<Event> voided, List<Event> added)
      throws IOException {
    ReportQuery query = parseQuery(fields);
    List<PartialResult> deltas =
        List.of(TestEvents.toDeltaRows(voided, query, -1), TestEvents.toDeltaRows(added, query, 1));
    PartialResult report = computeGroups(query, new Subquery(query).selectReport(100_000), deltas);
    ReferenceReport expected = new ReferenceReport(Json.MAPPER.readTree(formatRequest(fields)));
    Set<Event> voidedSet = Set.copyOf(voided);
    Stream.concat(events.stream().filter(event -> !voidedSet.contains(event)), added.stream())
        .forEach(expected::addEvent);
    assertThat(
            RowComparison.findDifference(expected.getRows(), TestTables.formatRows(query, report)))
        .isEmpty();
    return report.getStats().rollupRowCount();
  }
}
