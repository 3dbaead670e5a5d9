package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.workload.EventGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStoreTest {
  private static final Event EVENT =
      Event.builder("id", RandomEvents.FIRST_TIME_MS, EventType.CLICK, 7).setCostMicros(50).build();

  private final StoreFixture fixture =
      new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1"));

  @Test
  void classifiesRowsAndRetainsConflictsAcrossRestart() {
    Event cheaper = EVENT.toBuilder().setCostMicros(40).build();
    assertThat(fixture.foldEvents(0, List.of(EVENT, EVENT)))
        .isEqualTo(new FoldResult(1, 1, 0, 0, 0));
    fixture.await(fixture.getStore().flush());
    assertThat(fixture.foldEvents(1, List.of(cheaper))).isEqualTo(new FoldResult(0, 0, 1, 1, 0));
    assertThat(
            fixture.foldEvents(
                2, List.of(EVENT.toBuilder().setRevision(1).setVoid(true).build(), cheaper)))
        .isEqualTo(new FoldResult(0, 1, 1, 0, 0));
    fixture.await(fixture.getStore().flush());
    fixture.restartAfterPowerCut();

    assertThat(fixture.getStore().getStatus().eventCount()).isZero();
    fixture.assertContents(
        List.of(EVENT, cheaper, EVENT.toBuilder().setRevision(1).setVoid(true).build()));
  }

  @Test
  void findsReplayedRowsAmongManyOfOneMillisecond() {
    List<Event> events =
        LongStream.range(0, 20_000)
            .mapToObj(
                index ->
                    Event.builder(
                            "id" + index,
                            EVENT.eventTimeMs() + index % 3,
                            EventType.CLICK,
                            index % 2)
                        .build())
            .toList();
    fixture.await(
        fixture.getStore().fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
    fixture.await(fixture.getStore().flush());

    assertThat(fixture.foldEvents(0, events.reversed()))
        .isEqualTo(new FoldResult(0, 20_000, 0, 0, 0));
  }

  @Test
  void doesNotFlushForWatermarksAlone() {
    fixture.await(fixture.getStore().fold(List.of(), Coverage.EMPTY, Map.of("us-east", 9L)));
    fixture.await(fixture.getStore().fold(List.of(), Coverage.EMPTY, Map.of("us-east", 5L)));
    fixture.await(fixture.getStore().flush());
    fixture.getSimulation().runFor(60_000);

    assertThat(fixture.getStore().getWatermarksMs()).isEqualTo(Map.of("us-east", 9L));
    assertThat(fixture.listPaths("")).isEmpty();
  }

  @Test
  void coversRangeWithCoarsestCellsAndRawEdges() {
    long dayMs = RandomEvents.FIRST_TIME_MS;
    fixture.foldEvents(0, createEvents(8640, 10_000));
    fixture.await(fixture.getStore().compact());

    assertThat(planRowCounts(dayMs, dayMs + 86_400_000, false)).containsExactly(1);
    // 00:10 to 05:35 is 5 raw minutes, 3 quarter hours, 4 hours, 2 quarter hours and 5 raw minutes.
    assertThat(planRowCounts(dayMs + 600_000, dayMs + 20_100_000, false))
        .containsExactly(4, 3 + 2, 30, 30);
  }

  @Test
  void keepsHourCellsOfLargeAdvertisersBreakdowns() {
    StoreFixture defaultFixture = new StoreFixture(1, Settings.DEFAULTS);
    long fromMs = RandomEvents.FIRST_TIME_MS;
    long toMs = fromMs + 3_600_000;
    EventGenerator generator = new EventGenerator(1, 350_000, fromMs, toMs);
    long advertiser = generator.getCatalog().getAdvertiserId(0);
    defaultFixture.foldEvents(
        0,
        LongStream.range(0, generator.getEventCount())
            .mapToObj(generator::getEvent)
            .filter(event -> event.advertiser() == advertiser)
            .toList());
    defaultFixture.await(defaultFixture.getStore().compact());

    try (StoreSnapshot snapshot = defaultFixture.getStore().pinSnapshot()) {
      for (Set<Dimension> dimensions :
          List.of(
              Set.of(Dimension.PUBLISHER),
              Set.of(Dimension.CAMPAIGN, Dimension.COUNTRY),
              Set.of(Dimension.CREATIVE),
              Set.of(Dimension.REGION))) {
        assertThat(
                snapshot.planScans(
                    new ScanRequest(
                        advertiser, fromMs, toMs, dimensions, ScanRequest.SINGLE_BUCKET, false)))
            .as("%s", dimensions)
            .hasSize(EventType.BUILT_IN_COUNT)
            .allMatch(Scan::isRollup);
      }
    }
  }

  @Test
  void flushesLateRowsApartFromDenseRange() {
    List<Event> events = new ArrayList<>(createEvents(20_000, 1));
    events.addAll(createEvents(200, 400_000));
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().flush());

    assertThat(planRowCounts(Long.MIN_VALUE, Long.MAX_VALUE, true)).containsExactly(20_000, 199);
  }

  @Test
  void cancelsRetractionsWhenIdle() {
    List<Event> events = createEvents(100, 1);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().flush());
    fixture.foldEvents(
        1, events.stream().map(event -> event.toBuilder().setRevision(1).build()).toList());
    assertThat(planRowCounts(Long.MIN_VALUE, Long.MAX_VALUE, true)).containsExactly(100, 100, 100);
    fixture.getSimulation().runFor(60_000);

    assertThat(planRowCounts(Long.MIN_VALUE, Long.MAX_VALUE, true)).containsExactly(100);
  }

  @Test
  void retriesFlushUntilDiskHasSpace() {
    List<Event> events = createEvents(5000, 1000);
    fixture.foldEvents(0, events);
    SimulatedDisk disk = fixture.getMachine().getDisk();
    long totalBytes = disk.getTotalBytes();
    disk.setTotalBytes(totalBytes - disk.getUsableBytes() + 1000);
    CompletableFuture<Coverage> flush = fixture.getStore().flush();
    fixture.getSimulation().runFor(2500);
    assertThat(flush).isNotDone();
    disk.setTotalBytes(totalBytes);
    fixture.await(flush);
    fixture.restartAfterPowerCut();

    fixture.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 20, 50})
  void noFileChangesAfterClose(int delayMs) {
    fixture.foldEvents(0, createEvents(500, 1000));
    var _ = fixture.getStore().compact();
    fixture.getSimulation().runFor(delayMs);
    fixture.getStore().reportWrongRows(0, "A test's marker");

    fixture.await(fixture.getStore().close());
    List<String> paths = fixture.listPaths("");
    fixture.getSimulation().runFor(60_000);

    assertThat(fixture.listPaths("")).isEqualTo(paths).contains("store/corrupt");
  }

  private static List<Event> createEvents(int count, long stepMs) {
    return LongStream.range(0, count)
        .mapToObj(
            index -> EVENT.toBuilder().setEventTimeMs(EVENT.eventTimeMs() + index * stepMs).build())
        .toList();
  }

  private List<Integer> planRowCounts(long fromMs, long toMs, boolean rawOnly) {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      return snapshot
          .planScans(
              new ScanRequest(
                  EVENT.advertiser(), fromMs, toMs, Set.of(), ScanRequest.SINGLE_BUCKET, rawOnly))
          .stream()
          .map(ShardStoreTest::countMatchingRows)
          .toList();
    }
  }

  private static int countMatchingRows(Scan scan) {
    ReadBuffers buffers = new ReadBuffers();
    int[] positions = new int[Scan.MAX_BATCH_ROW_COUNT];
    return IntStream.range(0, scan.getRowCount())
        .map(row -> scan.selectRows(buffers, row, 1, positions))
        .sum();
  }
}
