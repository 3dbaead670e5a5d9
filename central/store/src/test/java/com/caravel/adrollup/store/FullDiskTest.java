package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.transport.DiskReserve;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskTest {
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
  @ExpectedToFail(
      value = "Raw rows are deleted only after their long-term rollups are written",
      withExceptions = AssertionError.class)
  void expiryOfOnlyRawRowsFreesAFullDisk() {
    fixture.foldEvents(0, new RandomEvents(new SplittableRandom(2), true).createEvents(5_000));
    long eventCount = fixture.await(fixture.getStore().compact()).eventCount();
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    long floorMs = RandomEvents.FIRST_TIME_MS + Duration.ofDays(2).toMillis();

    var _ = fixture.getStore().applyRetention(new Retention(floorMs, Long.MIN_VALUE, Set.of()));
    fixture.getSimulation().runFor(60_000);

    assertThat(fixture.getStore().getStatus().eventCount()).isLessThan(eventCount);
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
}
