package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.transport.DiskReserve;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskTest {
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
  void failedFlushCommitsTheRawFloorOnlyUpToTheDayOfItsRows() {
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    long dayStartMs = RAW_FLOOR_MS - Duration.ofDays(1).toMillis();
    fixture.foldEvents(
        0, List.of(Event.builder("late", dayStartMs + 5, EventType.CLICK, 7).build()));

    var _ = fixture.getStore().applyRetention(RAW_EXPIRY);
    fixture.getSimulation().runFor(60_000);
    fixture.restartAfterPowerCut();

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.getRetention().rawFloorMs()).isEqualTo(dayStartMs);
    }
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
