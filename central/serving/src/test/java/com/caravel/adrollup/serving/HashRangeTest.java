package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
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

/** Tests the ranges of hashes from which a coordinator merges all groups. */
class HashRangeTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int RANGE_COUNT = 16;

  private final Simulation simulation = new Simulation(1);
  private final MorselScheduler scheduler =
      new MorselScheduler(simulation.getMachine("us-east-1").start().loop(), WorkerPool.QUERY, 2);
  private final TableEngine engine =
      new TableEngine(new Resources(1 << 28, Tuning.DEFAULT), 2, 1 << 26);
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
    TableSpec spec =
        new TableSpec("test", DAY_MS, 2 * DAY_MS, TestEvents.ALL_DIMENSIONS, TablePartition.WHOLE);
    try (TestTables tables = new TestTables()) {
      List<TableRead> reads =
          List.of(new TableRead(tables.buildTable(spec, events, BuildLimits.DEFAULT)));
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

  private PartialResult fetchRange(
      int range, List<TableRead> reads, List<PartialResult> deltas, long searchId) {
    int width = GroupHash.LIMIT / RANGE_COUNT;
    GroupSelection selection = GroupSelection.ofHashRange(range * width, (range + 1) * width, 500);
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
