package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests that the rounds of one search share scans. */
class SharedScanTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int RANGE_COUNT = 16;
  private static final TableSpec SPEC =
      new TableSpec("test", DAY_MS, 2 * DAY_MS, TestEvents.ALL_DIMENSIONS, TablePartition.WHOLE);

  private final Simulation simulation = new Simulation(1);
  private final MorselScheduler scheduler =
      new MorselScheduler(simulation.getMachine("us-east-1").start().loop(), WorkerPool.QUERY, 2);
  private final Resources resources =
      new Resources(1 << 28, new Tuning(128, 64, 1 << 10, 64, 64, 512, 1 << 12));
  private final TableEngine engine = new TableEngine(resources, 2, 1 << 26);
  private final TestEvents generator =
      new TestEvents(
          new SplittableRandom(1), TestEvents.Amounts.POSITIVE, false, DAY_MS, 2 * DAY_MS);
  private final ReportQuery query =
      ReportQuery.builder(DAY_MS, 2 * DAY_MS)
          .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT), TimeGrain.HOUR))
          .metrics(List.of(Metric.EVENTS))
          .build();

  @Test
  void onlyTheRangesOfOneSearchShareAScan() throws IOException {
    List<Event> events = Stream.generate(generator::createEvent).limit(2_000).toList();
    List<PartialResult> voids = List.of(TestEvents.toDeltaRows(events.subList(0, 500), query, -1));
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(SPEC, events, BuildLimits.DEFAULT)));
      List<PartialResult> plain = new ArrayList<>();
      List<PartialResult> voided = new ArrayList<>();
      for (int range = 0; range < RANGE_COUNT; range++) {
        plain.add(fetchRange(range, reads, List.of(), 1));
        voided.add(fetchRange(range, reads, voids, 2));
      }

      assertThat(countEvents(plain)).isEqualTo(2_000);
      assertThat(countEvents(voided)).isEqualTo(1_500);
      assertThat(plain).filteredOn(groups -> groups.getStats().byteCount() > 0).hasSize(1);
      assertThat(fetchRange(0, reads, List.of(), 3).getStats().byteCount())
          .as("another report scans again")
          .isPositive();
    }
  }

  @Test
  void differentDeltasOfOneSearchShareNoScan() throws IOException {
    List<Event> events = Stream.generate(generator::createEvent).limit(2_000).toList();
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(SPEC, events, BuildLimits.DEFAULT)));
      for (int voidCount : List.of(0, 500, 300)) {
        List<PartialResult> ranges = new ArrayList<>();
        for (int range = 0; range < RANGE_COUNT; range++) {
          // Each round decodes its own copy of the deltas.
          PartialResult voids = TestEvents.toDeltaRows(events.subList(0, voidCount), query, -1);
          ranges.add(fetchRange(range, reads, List.of(voids), 1));
        }

        assertThat(countEvents(ranges)).isEqualTo(2_000 - voidCount);
        assertThat(ranges).filteredOn(groups -> groups.getStats().byteCount() > 0).hasSize(1);
      }
    }
  }

  @Test
  void rangesReadTheScanThatFoundTooManyGroups() throws IOException {
    List<Event> events = Stream.generate(generator::createEvent).limit(2_000).toList();
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(SPEC, events, BuildLimits.DEFAULT)));
      PartialResult first =
          fetchGroups(query, GroupSelection.ofHashRange(0, GroupHash.LIMIT, 10), reads);
      List<PartialResult> ranges =
          IntStream.range(0, RANGE_COUNT)
              .mapToObj(range -> fetchRange(range, reads, List.of(), 1))
              .toList();

      assertThat(first.getOmittedGroupCount())
          .isEqualTo(ranges.stream().mapToLong(PartialResult::getRowCount).sum());
      assertThat(countEvents(ranges)).isEqualTo(2_000);
      assertThat(ranges).allMatch(groups -> groups.getStats().byteCount() == 0);
    }
  }

  @Test
  void roundsScanAgainIfOtherQueriesHoldTheMemoryForAllGroups() throws IOException {
    List<Event> events =
        IntStream.range(0, 16_000)
            .mapToObj(
                index -> generator.createEvent().toBuilder().setPlacement("p" + index).build())
            .toList();
    try (TestTables tables = new TestTables();
        MemoryQuota.Account other = resources.openAccount()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(SPEC, events, BuildLimits.DEFAULT)));
      other.reserve(1 << 28);

      PartialResult count =
          fetchGroups(query, GroupSelection.ofHashRange(0, GroupHash.LIMIT, 10), reads);
      List<PartialResult> ranges =
          IntStream.range(0, RANGE_COUNT)
              .mapToObj(range -> fetchRange(range, reads, List.of(), 1))
              .toList();

      assertThat(count.getOmittedGroupCount()).isEqualTo(events.size());
      assertThat(countEvents(ranges)).isEqualTo(events.size());
      assertThat(resources.getReservedBytes()).isEqualTo(1 << 28);
    }
  }

  @Test
  void windowsFollowTheSlotsOwnNumberOfGroups() throws IOException {
    List<Event> events = Stream.generate(generator::createEvent).limit(2_000).toList();
    // It keeps 1,365 groups, which is two full ranges but most of this slot's.
    TableEngine smallEngine = new TableEngine(resources, 2, 1 << 19);
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(SPEC, events, BuildLimits.DEFAULT)));
      int width = GroupHash.LIMIT / 64;
      List<PartialResult> ranges =
          IntStream.range(0, 64)
              .mapToObj(
                  range -> GroupSelection.ofHashRange(range * width, (range + 1) * width, 500))
              .map(
                  selection ->
                      simulation.await(
                          smallEngine.computeGroups(
                              query,
                              selection,
                              reads,
                              List.of(),
                              1,
                              scheduler.createJob(new Cancellation()))))
              .toList();

      assertThat(countEvents(ranges)).isEqualTo(2_000);
      assertThat(ranges).filteredOn(groups -> groups.getStats().byteCount() > 0).hasSizeLessThan(6);
    }
  }

  @Test
  void aSearchOfFewGroupsScansAtMostTwice() throws IOException {
    List<Event> events = Stream.generate(generator::createEvent).limit(2_000).toList();
    ReportQuery hours =
        query.toBuilder()
            .groupBy(List.of(TimeGrain.HOUR))
            .orderBy(List.of(new SortKey(Metric.EVENTS, false)))
            .build();
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(
              new TableRead(
                  tables.buildTable(SPEC, events, BuildLimits.DEFAULT.withBytesPerEvent(0))));
      List<PartialResult> rounds =
          IntStream.of(2, 4, 8, 24)
              .mapToObj(count -> fetchGroups(hours, GroupSelection.ofLeadingGroups(count), reads))
              .toList();

      assertThat(rounds).extracting(PartialResult::getRowCount).containsExactly(2, 4, 8, 24);
      assertThat(countEvents(List.of(rounds.getLast()))).isEqualTo(2_000);
      assertThat(rounds.subList(2, 4)).allMatch(groups -> groups.getStats().byteCount() == 0);
    }
  }

  @Test
  void lookupReadsTheGroupsThatATopNHasFound() throws IOException {
    // The keys allow 10,000 groups, but the events have 100.
    List<Event> events =
        IntStream.range(0, 4_000)
            .mapToObj(
                index ->
                    generator.createEvent().toBuilder()
                        .setPublisher("p" + index)
                        .setCampaign(index % 100)
                        .setRegion("r" + index % 100)
                        .build())
            .toList();
    ReportQuery report =
        query.toBuilder()
            .groupBy(
                List.of(new DimensionKey(Dimension.CAMPAIGN), new DimensionKey(Dimension.REGION)))
            .orderBy(List.of(new SortKey(Metric.EVENTS, false)))
            .build();
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(
              new TableRead(
                  tables.buildTable(SPEC, events, BuildLimits.DEFAULT.withBytesPerEvent(0))));

      PartialResult leading = fetchGroups(report, GroupSelection.ofLeadingGroups(5), reads);
      PartialResult found = fetchGroups(report, new Subquery(report).selectLookup(leading), reads);

      assertThat(leading.getRowCount()).isEqualTo(5);
      assertThat(countEvents(List.of(found))).isEqualTo(countEvents(List.of(leading)));
      assertThat(found.getStats().byteCount()).isZero();
    }
  }

  private PartialResult fetchGroups(
      ReportQuery report, GroupSelection selection, List<TableRead> reads) {
    return simulation.await(
        engine.computeGroups(
            report, selection, reads, List.of(), 1, scheduler.createJob(new Cancellation())));
  }

  private PartialResult fetchRange(
      int range, List<TableRead> reads, List<PartialResult> deltas, long searchId) {
    int width = GroupHash.LIMIT / RANGE_COUNT;
    GroupSelection selection =
        GroupSelection.ofHashRange(range * width, (range + 1) * width, 1_500);
    return simulation.await(
        engine.computeGroups(
            query, selection, reads, deltas, searchId, scheduler.createJob(new Cancellation())));
  }

  private static long countEvents(List<PartialResult> ranges) {
    return ranges.stream()
        .flatMapToLong(
            groups ->
                IntStream.range(0, groups.getRowCount())
                    .mapToLong(groups.getSums(Metric.EVENTS)::getLong))
        .sum();
  }
}
