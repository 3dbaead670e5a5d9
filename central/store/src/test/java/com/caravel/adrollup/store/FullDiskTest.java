package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.DiskReserve;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskTest {
  private static final long PURGED_ADVERTISER = 1;
  private static final Retention PURGE =
      new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER));
  private static final long RAW_FLOOR_MS =
      RandomEvents.FIRST_TIME_MS + Duration.ofDays(2).toMillis();
  private static final Retention RAW_EXPIRY = new Retention(RAW_FLOOR_MS, Long.MIN_VALUE, Set.of());

  private final List<Event> storedEvents =
      new ArrayList<>(new RandomEvents(new SplittableRandom(2), true).createEvents(5_000));
  private final StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
  private final List<Event> events =
      new RandomEvents(new SplittableRandom(1), true).createEvents(200);

  /** Space returns in small steps, so the segments, the dictionary and the manifest each fail. */
  @Test
  void flushSurvivesAFullDiskAtEachWrite() {
    SimulatedDisk disk = fixture.getMachine().getDisk();
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    fixture.foldEvents(0, events);

    CompletableFuture<Coverage> flush = fixture.getStore().flush();
    fixture.getSimulation().runFor(2_000);
    assertThat(flush).isNotDone();
    for (int step = 0; step < 1_000 && !flush.isDone(); step++) {
      assertThat(fixture.getStore().getStatus().writeError()).contains("No space left");
      disk.setTotalBytes(disk.getTotalBytes() + 300);
      fixture.getSimulation().runFor(2_000);
    }

    assertThat(flush).isCompleted();
    assertThat(fixture.getStore().getStatus().writeError()).isNull();
    fixture.restartAfterPowerCut();
    fixture.assertContents(events);
  }

  @Test
  void expiryFreesSpaceForAFlushThatFails() {
    fixture.foldEvents(0, new RandomEvents(new SplittableRandom(2), true).createEvents(5_000));
    fixture.await(fixture.getStore().compact());
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    fixture.foldEvents(1, events);
    long floorMs = RandomEvents.FIRST_TIME_MS + Duration.ofDays(2).toMillis();
    Retention retention = new Retention(floorMs, floorMs, Set.of());

    CompletableFuture<Retention> result = fixture.getStore().applyRetention(retention);
    fixture.getSimulation().runFor(60_000);

    assertThat(result).isCompletedWithValue(retention);
    assertThat(fixture.getStore().getStatus().writeError()).isNull();
    assertThat(disk.getUsableBytes()).isPositive();
  }

  @Test
  void expiryOfOnlyRawRowsFreesAFullDisk() {
    fixture.foldEvents(0, storedEvents);
    long eventCount = fixture.await(fixture.getStore().compact()).eventCount();
    fillDisk(fixture);

    var _ = fixture.getStore().applyRetention(RAW_EXPIRY);
    fixture.getSimulation().runFor(60_000);

    assertThat(fixture.getStore().getStatus().eventCount()).isLessThan(eventCount);
    assertRawRowsExpire(fixture);
  }

  @Test
  void expiryOfOnlyRawRowsFlushesTheRowsOfTheOldestDay() {
    storedEvents.addAll(createLargeEvents(10_000, /* hasLargeRollups= */ false));
    fixture.foldEvents(0, storedEvents);
    fixture.await(fixture.getStore().compact());
    fillDisk(fixture);
    // One row each for the frozen and the active memtable.
    for (int offset = 1; offset <= 2; offset++) {
      storedEvents.add(
          Event.builder("late" + offset, RandomEvents.FIRST_TIME_MS, EventType.CLICK, 7)
              .setPublisher("late" + offset)
              .build());
      fixture.foldEvents(offset, List.of(storedEvents.getLast()));
      fixture.getSimulation().runFor(20_000);
    }

    assertRawRowsExpire(fixture);

    assertThat(fixture.getStore().getStatus().writeError()).isNull();
    fixture.restartAfterPowerCut();
    assertRawRowsExpire(fixture);
  }

  @Test
  void expiryOfOnlyRawRowsWritesRollupsThatExceedTheReserves() {
    StoreFixture large =
        createLargeStore(
            createLargeEvents(280_000, /* hasLargeRollups= */ true), 30_000, /* hasCubes= */ false);

    assertRawRowsExpire(large);

    assertThat(large.getStore().getStatus().rollupBytes()).isGreaterThan(10 << 20);
    assertThat(large.getMachine().getDisk().getUsableBytes()).isGreaterThan(1 << 20);
  }

  /** The remaining rows exceed the node's reserve, in one segment or in several. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 1_000_000})
  void purgeFreesSpaceForAFlushThatFails(int segmentRowCount) {
    StoreFixture large =
        createLargeStore(
            createLargeEvents(200_000, /* hasLargeRollups= */ false),
            segmentRowCount,
            /* hasCubes= */ true);
    List<Event> unflushed =
        LongStream.of(PURGED_ADVERTISER, PURGED_ADVERTISER + 1)
            .mapToObj(
                advertiser ->
                    Event.builder("unflushed", RAW_FLOOR_MS, EventType.CLICK, advertiser).build())
            .toList();
    storedEvents.addAll(unflushed);
    large.foldEvents(1, unflushed);
    large.getSimulation().runFor(20_000);
    assertThat(large.getStore().getStatus().writeError()).contains("No space left");

    var _ = large.getStore().applyRetention(PURGE);
    large.getSimulation().runFor(120_000);

    storedEvents.removeIf(event -> event.advertiser() == PURGED_ADVERTISER);
    assertThat(large.getStore().getStatus().writeError()).isNull();
    assertThat(large.getMachine().getDisk().getUsableBytes()).isGreaterThan(1 << 20);
    large.restartAfterPowerCut();
    assertThat(large.getStore().getStatus().eventCount()).isEqualTo(storedEvents.size());
    assertPublisherTotals(large);
  }

  @Test
  void expiryOfOnlyRawRowsBorrowsTheReserve() throws IOException {
    // Unlike the random events, these are larger than their rollups.
    new SplittableRandom(3)
        .longs(20_000)
        .forEach(
            id ->
                storedEvents.add(
                    Event.builder(
                            Long.toHexString(id), RandomEvents.FIRST_TIME_MS, EventType.CLICK, 7)
                        .build()));
    StoreFixture full = createFullStore(/* hasReserve= */ true, /* hasCubes= */ false);

    assertRawRowsExpire(full);

    assertThat(full.getMachine().getDisk().readAll("reserve").length)
        .isGreaterThanOrEqualTo(16 << 20);
  }

  /** Without a reserve, small rollups behave like those that exceed it. */
  @Test
  void expiryOfOnlyRawRowsUsesTheSpaceOfTheirCubes() {
    assertRawRowsExpire(createFullStore(/* hasReserve= */ false, /* hasCubes= */ true));
  }

  @Test
  @ExpectedToFail(
      value = "Raw rows are deleted only after their long-term rollups are written",
      withExceptions = AssertionError.class)
  void expiryOfOnlyRawRowsNeedsNeitherReserveNorCubes() {
    assertRawRowsExpire(createFullStore(/* hasReserve= */ false, /* hasCubes= */ false));
  }

  @Test
  void flushBorrowsTheReserveSoThatItsRowsReachTheRollups() {
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    long dayStartMs = RAW_FLOOR_MS - Duration.ofDays(1).toMillis();
    storedEvents.clear();
    storedEvents.add(Event.builder("late", dayStartMs + 5, EventType.CLICK, 7).build());
    fixture.foldEvents(0, storedEvents);

    var _ = fixture.getStore().applyRetention(RAW_EXPIRY);
    fixture.getSimulation().runFor(60_000);
    fixture.restartAfterPowerCut();

    assertThat(fixture.getStore().getStatus().eventCount()).isZero();
    assertPublisherTotals(fixture);
  }

  @Test
  @ExpectedToFail(
      value =
          "The oldest day's unflushed rows exceed the reserves; see journal/bugs/raw-expiry-on-full-disks.md",
      withExceptions = AssertionError.class)
  void expiryOfOnlyRawRowsNeedsNoSpaceForALargeFlush() {
    StoreFixture full = createFullStore(/* hasReserve= */ true, /* hasCubes= */ false);
    List<Event> unflushed = createLargeEvents(200_000, /* hasLargeRollups= */ false);
    storedEvents.addAll(unflushed);
    full.foldEvents(1, unflushed);

    var _ = full.getStore().applyRetention(RAW_EXPIRY);
    full.getSimulation().runFor(10_000);

    assertThat(full.getStore().getStatus().eventCount()).isLessThan(unflushed.size());
  }

  @Test
  void failedFlushCommitsTheRawFloorOnlyUpToTheDayOfItsRows() {
    fillDisk(fixture);
    long dayStartMs = RandomEvents.FIRST_TIME_MS;
    fixture.foldEvents(0, createLargeEvents(200_000, /* hasLargeRollups= */ false));

    var _ = fixture.getStore().applyRetention(RAW_EXPIRY);
    fixture.getSimulation().runFor(5_000);
    fixture.restartAfterPowerCut();

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.getRetention().rawFloorMs()).isEqualTo(dayStartMs);
    }
  }

  @Test
  void purgeRemovesDictionaryValuesFromAFullDisk() throws IOException {
    fixture.foldEvents(
        0,
        List.of(
            Event.builder("purged", RAW_FLOOR_MS, EventType.CLICK, PURGED_ADVERTISER).build(),
            Event.builder("kept", RAW_FLOOR_MS, EventType.CLICK, PURGED_ADVERTISER + 1).build()));
    fixture.await(fixture.getStore().compact());
    assertThat(fixture.listPaths(".dictionary")).isNotEmpty();
    fillDisk(fixture);

    var _ = fixture.getStore().applyRetention(PURGE);
    fixture.getSimulation().runFor(120_000);

    assertThat(fixture.listPaths(".dictionary")).isEmpty();
    var directory = new StoreDirectory(fixture.getEnvironment(), CorruptionListener.NONE);
    assertThat(
            DictionaryFile.openAll(
                directory, Manifest.FILE.read(directory.getDisk()).dictionaries()))
        .isNotEmpty()
        .noneMatch(file -> PURGE.hasPurgedAdvertiser(file.dictionary()));
  }

  @Test
  @ExpectedToFail(
      value =
          "A segment is deleted only after its copy is written; see journal/bugs/purge-on-full-disks.md",
      withExceptions = AssertionError.class)
  void purgeNeedsNoReserve() {
    storedEvents.clear();
    storedEvents.addAll(createLargeEvents(1_000, /* hasLargeRollups= */ false));
    StoreFixture full = createFullStore(/* hasReserve= */ false, /* hasCubes= */ false);

    var _ = full.getStore().applyRetention(PURGE);
    full.getSimulation().runFor(60_000);

    assertThat(full.getStore().getStatus().eventCount()).isEqualTo(900);
  }

  @Test
  void sealingDoesNotStartWithoutSpaceForTheDictionary() {
    fixture.foldEvents(
        0,
        createLargeEvents(500, /* hasLargeRollups= */ false).stream()
            .map(
                event ->
                    Event.builder("id", event.eventTimeMs(), EventType.CLICK, 7)
                        .setPublisher(event.eventId())
                        .build())
            .toList());
    StoreStatus status = fixture.await(fixture.getStore().compact());
    SimulatedDisk disk = fixture.getMachine().getDisk();
    long fileBytes = status.rawBytes() + status.filterBytes() + status.rollupBytes();
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes() + 2 * fileBytes);

    CompletableFuture<?> result =
        fixture.getStore().startSealing().sealDay(RandomEvents.FIRST_TIME_MS);
    fixture.getSimulation().runFor(5_000);

    assertThat(result.exceptionNow()).hasMessageContaining("Sealing needs");
  }

  @Test
  void opensSeveralDictionaryGenerationsOnAFullDisk() {
    StoreFixture small =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.DICTIONARY_SIZE.key(), "1KB"));
    for (int offset = 0; offset < 2; offset++) {
      small.foldEvents(offset, events.subList(100 * offset, 100 * (offset + 1)));
      small.await(small.getStore().compact());
    }
    assertThat(small.listPaths(".values")).hasSize(2);
    small.getMachine().getDisk().setTotalBytes(0);

    small.restartAfterPowerCut();

    small.assertContents(events);
  }

  /** Returns events of one day and ten advertisers, whose ids cannot be compressed. */
  private static List<Event> createLargeEvents(int eventCount, boolean hasLargeRollups) {
    SplittableRandom random = new SplittableRandom(4);
    List<Event> result = new ArrayList<>();
    byte[] id = new byte[48];
    for (int index = 0; index < eventCount; index++) {
      random.nextBytes(id);
      String text = hasLargeRollups ? "value" + index / 10 : "";
      result.add(
          Event.builder(
                  Base64.getUrlEncoder().encodeToString(id),
                  RandomEvents.FIRST_TIME_MS + index,
                  EventType.CLICK,
                  index % 10)
              .setCampaign(hasLargeRollups ? index : 1)
              .setPlacement(text)
              .setRegion(text)
              .setBrowser(text)
              .setCostMicros(random.nextLong(1L << 40))
              .build());
    }
    return result;
  }

  /** Returns a store on a full disk, with largeEvents as its only storedEvents. */
  private StoreFixture createLargeStore(
      List<Event> largeEvents, int segmentRowCount, boolean hasCubes) {
    StoreFixture large =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), hasCubes ? "1" : "1000000")
                .with(StoreSettings.SEGMENT_ROWS.key(), Integer.toString(segmentRowCount))
                .with(StoreSettings.MEMTABLE_ROWS.key(), Integer.toString(segmentRowCount)));
    storedEvents.clear();
    storedEvents.addAll(largeEvents);
    DiskReserve.fillReserve(large.getMachine().getDisk());
    for (int start = 0; start < largeEvents.size(); start += segmentRowCount) {
      large.foldEvents(
          0, largeEvents.subList(start, Math.min(largeEvents.size(), start + segmentRowCount)));
    }
    large.await(large.getStore().compact());
    large.getSimulation().runFor(60_000);
    fillDisk(large);
    return large;
  }

  private static void fillDisk(StoreFixture store) {
    SimulatedDisk disk = store.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
  }

  private StoreFixture createFullStore(boolean hasReserve, boolean hasCubes) {
    StoreFixture full =
        new StoreFixture(
            1,
            Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), hasCubes ? "1" : "100000"));
    full.foldEvents(0, storedEvents);
    full.await(full.getStore().compact());
    SimulatedDisk disk = full.getMachine().getDisk();
    if (hasReserve) {
      DiskReserve.fillReserve(disk);
    }
    full.getSimulation().runFor(60_000);
    // A missing reserve is replaced by the space for one manifest.
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes() + (hasReserve ? 0 : 4_000));
    return full;
  }

  private void assertRawRowsExpire(StoreFixture full) {
    var _ = full.getStore().applyRetention(RAW_EXPIRY);
    full.getSimulation().runFor(60_000);

    List<Event> keptEvents =
        storedEvents.stream().filter(event -> event.eventTimeMs() >= RAW_FLOOR_MS).toList();
    assertThat(full.getStore().getStatus().eventCount())
        .isEqualTo(new StoreModel(keptEvents).countEvents());
    assertPublisherTotals(full);
  }

  private void assertPublisherTotals(StoreFixture full) {
    var request =
        new ScanRequest(
            null,
            RandomEvents.FIRST_TIME_MS,
            RAW_FLOOR_MS,
            Set.of(Dimension.PUBLISHER),
            ScanRequest.SINGLE_BUCKET,
            false);
    try (StoreSnapshot snapshot = full.getStore().pinSnapshot()) {
      assertThat(StoreModel.aggregateScans(snapshot, request))
          .isEqualTo(new StoreModel(storedEvents).aggregateEvents(request));
    }
  }
}
