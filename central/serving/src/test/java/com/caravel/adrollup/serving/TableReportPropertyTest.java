package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares reports on tables plus signed deltas with the reference evaluator. */
class TableReportPropertyTest {
  private static final int EVENT_COUNT = 4_000;
  private static final int QUERY_COUNT = 50;
  private static final int MAX_ROW_COUNT = 100_000;
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  /** Before changes of offset in New York, and in Chatham and Lord Howe. */
  private static final List<String> START_TIMES =
      List.of("2026-10-31T00:00:00Z", "2026-04-03T00:00:00Z");

  /** The spans have an hour, a day and two days. No table has the last hours. */
  private static final int[] SPAN_BOUNDS_HOURS = {0, 24, 25, 73};

  private static final int END_HOUR = 78;

  /** Sizes at which reports have many units and slices, prefix tables and overflows. */
  private static final Tuning TINY_TUNING = new Tuning(128, 64, 4, 64, 64, 512, 1 << 12);

  /** The events that the tables of one node were built from, and those that it has now. */
  private record Node(List<TableRead> reads, List<Event> storedEvents, List<Event> currentEvents) {
    List<PartialResult> computeDeltas(ReportQuery query) {
      Set<Event> counted = new HashSet<>();
      for (Event event : storedEvents) {
        long cellMs = Grain.QUARTER_HOUR.getCellStart(event.eventTimeMs());
        if (cellMs >= query.fromMs() && cellMs + TableSpec.CELL_MS <= query.toMs()) {
          counted.add(event);
        }
      }
      Set<Event> current = new HashSet<>(currentEvents);
      return List.of(
          TestEvents.toDeltaRows(
              currentEvents.stream().filter(event -> !counted.contains(event)).toList(), query, 1),
          TestEvents.toDeltaRows(
              storedEvents.stream()
                  .filter(event -> counted.contains(event) && !current.contains(event))
                  .toList(),
              query,
              -1));
    }
  }

  /** The property {@code serving.seedCount} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("serving.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsMatchTheReference(int seed) throws IOException {
    checkReports(
        seed, List.of(TestEvents.Amounts.values()).get(seed % 3), TestRequests::createRequest);
  }

  /** Corrections hit the winners, whose bounds come from icebergs. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void topGroupsByASumMatchTheReference(int seed) throws IOException {
    checkReports(seed, TestEvents.Amounts.POSITIVE, TestRequests::createTopRequest);
  }

  private static void checkReports(
      int seed, TestEvents.Amounts amounts, Function<TestRequests, ObjectNode> requestFactory)
      throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    long startMs =
        Instant.parse(START_TIMES.get(random.nextInt(START_TIMES.size()))).toEpochMilli();
    long endMs = startMs + END_HOUR * HOUR_MS;
    TestEvents generator = new TestEvents(random, amounts, seed % 2 == 0, startMs, endMs);
    List<Event> stored = Stream.generate(generator::createEvent).limit(EVENT_COUNT).toList();
    List<Event> current = changeEvents(stored, generator, random);
    Simulation simulation = new Simulation(seed);
    EventLoop loop = simulation.getMachine("us-east-1").start().loop();
    Resources resources = new Resources(1 << 28, seed % 8 < 6 ? TINY_TUNING : Tuning.DEFAULT);
    TableEngine engine = new TableEngine(resources, 3, 1 << 20);
    MorselScheduler scheduler = new MorselScheduler(loop, WorkerPool.QUERY, 3);
    TestRequests requests = new TestRequests(random, stored, startMs, endMs);
    try (TestTables tables = new TestTables()) {
      BuildLimits limits =
          seed % 4 == 3 ? BuildLimits.DEFAULT.withBytesPerEvent(100) : TestTables.TINY_LIMITS;
      if (seed % 2 == 1) {
        // The rollups of Kathmandu's days serve some of the reports.
        limits = limits.withZones((_, _) -> Duration.ofMinutes(345).toMillis());
      }
      List<Node> nodes = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        nodes.add(
            buildNode(
                tables,
                new TablePartition(Dimension.PUBLISHER, index, 2),
                startMs,
                stored,
                current,
                limits));
      }
      long tableRowCount = 0;
      for (int index = 0; index < QUERY_COUNT; index++) {
        ObjectNode request = requestFactory.apply(requests);
        ReferenceReport expected = new ReferenceReport(request);
        current.forEach(expected::addEvent);
        ArrayNode expectedRows = expected.getRows();
        ReportQuery query = ReportQueryParser.parseQuery(request.toString());
        List<List<PartialResult>> deltas =
            nodes.stream().map(node -> node.computeDeltas(query)).toList();
        long searchId = seed % 3 == 0 ? TableScanner.NO_SEARCH : index + 1;
        ShardFetcher allTables =
            (_, selection) ->
                engine.computeGroups(
                    query,
                    selection,
                    nodes.stream().flatMap(node -> node.reads().stream()).toList(),
                    deltas.stream().flatMap(List::stream).toList(),
                    searchId,
                    scheduler.createJob(new Cancellation()));
        ShardFetcher eachNode =
            (node, selection) ->
                engine.computeGroups(
                    query,
                    selection,
                    nodes.get(node).reads(),
                    deltas.get(node),
                    searchId,
                    scheduler.createJob(new Cancellation()));
        ReportGatherer gatherer = new ReportGatherer(loop, 600, 1);
        Subquery report = new Subquery(query);
        Job job = scheduler.createJob(new Cancellation());
        List<Supplier<CompletableFuture<PartialResult>>> methods =
            List.of(
                () -> allTables.fetchGroups(0, report.selectReport(MAX_ROW_COUNT)),
                () -> gatherer.gatherReport(report, MAX_ROW_COUNT, 1, allTables, job),
                () -> gatherer.gatherReport(report, MAX_ROW_COUNT, nodes.size(), eachNode, job));
        for (int method = 0; method < methods.size(); method++) {
          PartialResult actual = simulation.await(methods.get(method).get());
          String description = "seed=%d method=%d request=%s".formatted(seed, method, request);
          assertThat(
                  RowComparison.findDifference(expectedRows, TestTables.formatRows(query, actual)))
              .as(description)
              .isEmpty();
          assertThat(actual.isTruncated()).as(description).isEqualTo(expected.isTruncated());
          assertThat(resources.getReservedBytes()).as(description).isZero();
          tableRowCount += actual.getStats().rollupRowCount();
        }
      }
      assertThat(tableRowCount).isGreaterThan(EVENT_COUNT);
    }
  }

  private static Node buildNode(
      TestTables tables,
      TablePartition partition,
      long startMs,
      List<Event> stored,
      List<Event> current,
      BuildLimits limits)
      throws IOException {
    List<TableRead> reads = new ArrayList<>();
    List<Event> storedEvents = new ArrayList<>();
    for (int span = 1; span < SPAN_BOUNDS_HOURS.length; span++) {
      TableSpec spec =
          new TableSpec(
              "test",
              startMs + SPAN_BOUNDS_HOURS[span - 1] * HOUR_MS,
              startMs + SPAN_BOUNDS_HOURS[span] * HOUR_MS,
              TestEvents.ALL_DIMENSIONS,
              // An undivided table also gets the rollups without the publisher.
              span == 1 ? partition : TablePartition.WHOLE);
      List<Event> events =
          TestTables.selectEvents(spec, stored).stream()
              .filter(event -> TestTables.isInPartition(event, partition))
              .toList();
      reads.add(new TableRead(tables.buildTable(spec, events, limits)));
      storedEvents.addAll(events);
    }
    return new Node(
        reads,
        storedEvents,
        current.stream().filter(event -> TestTables.isInPartition(event, partition)).toList());
  }

  /**
   * Voids whole groups, among them the largest, changes prices, moves events and adds late ones.
   */
  private static List<Event> changeEvents(
      List<Event> events, TestEvents generator, RandomGenerator random) {
    List<Event> changed = new ArrayList<>();
    for (Event event : events) {
      if (event.publisher().isEmpty()
          || event.placement().equals(TestEvents.createText(0))
          || event.creative() == 1000) {
        continue;
      }
      changed.add(
          switch (random.nextInt(40)) {
            case 0 -> event.toBuilder().setCostMicros(generator.drawAmount()).build();
            case 1 -> event.toBuilder().setPublisher("moved" + random.nextInt(3)).build();
            case 2 -> generator.createEvent();
            default -> event;
          });
    }
    return changed;
  }
}
