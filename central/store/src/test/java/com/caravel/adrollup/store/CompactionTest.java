package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final Settings SMALL_SETTINGS =
      Settings.DEFAULTS
          .with(StoreSettings.SEGMENT_ROWS.key(), "2400")
          .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "16");
  private static final Retention PURGE = new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(8L));

  /** A loop whose background tasks each wait for a result of backgroundStart. */
  private static final class SlowBackgroundLoop extends ForwardingLoop {
    private final Supplier<CompletableFuture<Boolean>> backgroundStart;

    SlowBackgroundLoop(EventLoop loop, Supplier<CompletableFuture<Boolean>> backgroundStart) {
      super(loop);
      this.backgroundStart = backgroundStart;
    }

    @Override
    public <T> CompletableFuture<T> offload(WorkerPool pool, Callable<T> task) {
      return pool == WorkerPool.BACKGROUND
          ? backgroundStart.get().thenCompose(_ -> delegate.offload(pool, task))
          : delegate.offload(pool, task);
    }
  }

  @Test
  void reportsPendingDaysUntilBackfillHasRollups() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    fixture.foldEvents(0, createEvents(0, 3000, DAY_MS / 1000));
    fixture.await(fixture.getStore().flush());

    for (int step = 0; fixture.getStore().getStatus().rollupBytes() == 0; step++) {
      assertThat(fixture.getStore().getStatus().pendingDayCount()).isEqualTo(3);
      assertThat(step).isLessThan(60);
      fixture.getSimulation().runFor(100);
    }

    fixture.getSimulation().runFor(1000);
    assertThat(fixture.getStore().getStatus().pendingDayCount()).isZero();
    assertThat(fixture.listPaths(".cube")).hasSize(3);
  }

  @Test
  void rollsUpLargeSegmentsWithoutRewritingThem() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "2400"));
    for (int offset = 0; offset < 40; offset++) {
      fixture.foldEvents(offset, createEvents(offset * 300L, 300, 1));
      List<String> earlierPaths = fixture.listPaths(".segment");
      fixture.await(fixture.getStore().flush());
      fixture.getSimulation().runFor(1000);
      assertThat(fixture.listPaths(".segment")).hasSize(offset + 1).containsAll(earlierPaths);
    }
    assertThat(fixture.listPaths(".cube")).hasSizeBetween(1, 8);

    assertThat(fixture.await(fixture.getStore().compact()).segmentCount()).isEqualTo(40);
  }

  /** A segment that spanned both would be probed for every row of the earlier sender. */
  @Test
  void keepsTheSegmentsOfSendersAtDifferentHoursApart() {
    StoreFixture fixture = new StoreFixture(1, SMALL_SETTINGS);
    for (int offset = 0; offset < 60; offset++) {
      fixture.foldEvents(offset, createEvents(offset % 2 * DAY_MS / 2 + 50L * offset, 50, 1));
      fixture.await(fixture.getStore().flush());
      fixture.getSimulation().runFor(2000);
    }

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.listSegmentDigests(0, Long.MAX_VALUE).values())
          .hasSizeLessThan(20)
          .allSatisfy(hours -> assertThat(hours).hasSize(1));
    }
  }

  @Test
  void flushesGrownMemtableInLargeSegments() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "2400"));
    List<Event> events = createEvents(0, 500, 1);
    fixture.foldEvents(0, events);

    assertThat(fixture.await(fixture.getStore().compact()).segmentCount()).isEqualTo(2);
    fixture.assertContents(events);
  }

  /** The flushes of a replay by many senders span hours, so they are not dense. */
  @Test
  void keepsCubesFromTheFirstFlushOfAReplayThroughItsMerge() {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.SEGMENT_ROWS.key(), "20000")
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1"));
    ShardStore store = fixture.getStore();
    for (int offset = 0; offset < 8; offset++) {
      fixture.foldEvents(offset, createEvents(offset, 1100, 20_000));
      fixture.await(store.flush());
      for (int step = 0; step < 2000; step++) {
        fixture.getSimulation().runFor(1);
        if (offset > 0) {
          assertThat(store.getStatus().rollupBytes()).as("offset=%d", offset).isPositive();
        }
      }
    }

    assertThat(store.getStatus().segmentCount()).isOne();
  }

  @Test
  void delaysFoldsWhileCompactionIsBehind() {
    CompletableFuture<Boolean> backgroundStart = new CompletableFuture<>();
    StoreFixture fixture =
        new StoreFixture(
            1, Settings.DEFAULTS, loop -> new SlowBackgroundLoop(loop, () -> backgroundStart));
    ShardStore store = fixture.getStore();
    int offset = 0;
    int bulkFoldCount = 0;
    CompletableFuture<?> flushed;
    do {
      // Each day may have 16 waiting partitions besides the 512, and those of running batches.
      assertThat(store.getStatus().segmentCount()).isLessThan(1_200);
      bulkFoldCount += store.waitForCapacity().isDone() ? 1 : 0;
      flushed =
          fixture
              .startFold(offset, createEvents(offset, 20, DAY_MS))
              .thenCompose(_ -> store.flush());
      offset++;
      fixture.getSimulation().runFor(2000);
    } while (flushed.isDone());

    assertThat(store.getStatus().compactionBacklog()).isGreaterThanOrEqualTo(512);
    assertThat(bulkFoldCount).isBetween(10, offset - 10);
    CompletableFuture<Boolean> capacity = store.waitForCapacity();

    backgroundStart.complete(true);

    fixture.await(flushed);
    assertThat(capacity).isDone();
    assertThat(store.getStatus().eventCount()).isEqualTo(20L * offset);
  }

  /** Every flush gives each day a segment, so the merges of all days are due at once. */
  @Test
  void keepsFoldingWhileABackfillOverManyDaysIsMerged() {
    int dayCount = 330;
    CompletableFuture<Boolean> backgroundStart = new CompletableFuture<>();
    StoreFixture fixture =
        new StoreFixture(
            1, Settings.DEFAULTS, loop -> new SlowBackgroundLoop(loop, () -> backgroundStart));
    ShardStore store = fixture.getStore();
    for (int offset = 0; offset < 10; offset++) {
      CompletableFuture<?> flushed =
          fixture
              .startFold(offset, createEvents(offset, dayCount, DAY_MS))
              .thenCompose(_ -> store.flush());
      fixture.getSimulation().runFor(4000);
      assertThat(flushed).isDone();
    }
    assertThat(store.getStatus().compactionBacklog()).isGreaterThanOrEqualTo(512);
    assertThat(store.waitForCapacity()).isDone();

    backgroundStart.complete(true);
    StoreStatus status = fixture.await(store.compact());
    assertThat(status.segmentCount()).isEqualTo(dayCount);
    assertThat(status.eventCount()).isEqualTo(10L * dayCount);
  }

  @Test
  void flushesAMemtableOfManyDaysLessOften() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    fixture.foldEvents(0, createEvents(0, 600, DAY_MS));

    fixture.getSimulation().runFor(29_000);
    assertThat(fixture.getStore().getStatus().flushCount()).isZero();
    fixture.getSimulation().runFor(30_000);
    assertThat(fixture.getStore().getStatus().segmentCount()).isEqualTo(600);
  }

  @Test
  void delaysOnlyBulkFoldsWhileLargeJobsOfManyDaysWait() {
    CompletableFuture<Boolean> backgroundStart = new CompletableFuture<>();
    StoreFixture fixture =
        new StoreFixture(
            1,
            SMALL_SETTINGS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "256"),
            loop -> new SlowBackgroundLoop(loop, () -> backgroundStart));
    List<Event> events = new ArrayList<>();
    for (int day = 0; day < 270; day++) {
      events.addAll(createEvents(day * DAY_MS, 256, 1));
    }
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().flush());
    fixture.getSimulation().runFor(70_000);

    assertThat(fixture.getStore().waitForCapacity()).isNotDone();
    assertThat(fixture.foldEvents(1, createEvents(-1, 1, 1)).addedCount()).isOne();
    backgroundStart.complete(true);
    fixture.await(fixture.getStore().waitForCapacity());
  }

  @Test
  void writesTheFilesOfManyDaysConcurrently() {
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS,
            loop ->
                new ForwardingLoop(loop) {
                  @Override
                  public <T> CompletableFuture<T> offload(WorkerPool pool, Callable<T> task) {
                    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                    return delegate
                        .offload(pool, task)
                        .whenComplete((_, _) -> runningCount.decrementAndGet());
                  }
                });
    List<Event> events = createEvents(0, 300, DAY_MS / 3);
    fixture.foldEvents(0, events);
    maxRunningCount.set(0);

    fixture.await(fixture.getStore().flush());

    assertThat(maxRunningCount).hasValueGreaterThan(1);
    assertThat(fixture.getStore().getStatus().segmentCount()).isEqualTo(100);
    fixture.assertContents(events);
  }

  @Test
  void rebuildsAClosedDayOnceAfterItsCorrectionsEnd() {
    StoreFixture fixture = new StoreFixture(1, SMALL_SETTINGS);
    List<Event> events = new ArrayList<>(createEvents(0, 6000, 14_000));
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    String dayCube = fixture.listPaths(".cube").getFirst();

    for (int offset = 1; offset <= 40; offset++) {
      List<Event> voids =
          events.subList(100 * offset, 100 * offset + 3).stream()
              .map(event -> event.toBuilder().setRevision(1).setVoid(true).build())
              .toList();
      events.addAll(voids);
      fixture.foldEvents(offset, voids);
      fixture.getSimulation().runFor(600_000);

      assertThat(fixture.listPaths(".cube")).contains(dayCube).hasSizeLessThanOrEqualTo(4);
      assertThat(fixture.getStore().getStatus().pendingDayCount()).isZero();
    }
    fixture.getSimulation().runFor(DAY_MS / 12);

    assertThat(fixture.listPaths(".cube")).hasSize(1).doesNotContain(dayCube);
    fixture.assertContents(events);
  }

  @Test
  void rebuildsALargeDayOnlyWhenABackfillHasDoubledItOrEnded() {
    StoreFixture fixture = new StoreFixture(1, SMALL_SETTINGS);
    fixture.foldEvents(0, createEvents(0, 6000, 1));
    fixture.await(fixture.getStore().compact());
    String dayCube = fixture.listPaths(".cube").getFirst();

    for (int offset = 1; offset <= 10; offset++) {
      fixture.foldEvents(offset, createEvents(6000L * offset, 500, 1));
      fixture.getSimulation().runFor(60_000);
    }
    assertThat(fixture.listPaths(".cube")).contains(dayCube);
    fixture.getSimulation().runFor(900_000);

    assertThat(fixture.listPaths(".cube")).hasSize(1).doesNotContain(dayCube);
  }

  @Test
  void buildsAnEndedDayWhileLateEventsArrive() {
    StoreFixture fixture =
        new StoreFixture(1, SMALL_SETTINGS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "256"));
    long yesterdayOffsetMs = Simulation.START_TIME_MS - DAY_MS - RandomEvents.FIRST_TIME_MS;

    for (int offset = 0; offset < 45; offset++) {
      fixture.foldEvents(
          offset, createEvents(yesterdayOffsetMs + 5000L * offset, offset < 5 ? 4000 : 1, 1));
      fixture.getSimulation().runFor(11_000);
      if (offset == 20) {
        assertThat(fixture.listPaths(".cube")).hasSize(5);
      }
    }

    assertThat(fixture.listPaths(".cube")).hasSize(1);
  }

  @Test
  void purgeRewritesOnlyTheFilesOfTheAdvertiser() {
    StoreFixture fixture = new StoreFixture(1, SMALL_SETTINGS);
    List<Event> events = new ArrayList<>(createEvents(0, 500, 1));
    events.addAll(createEvents(DAY_MS, 500, 1));
    fixture.foldEvents(0, events);
    fixture.foldEvents(1, List.of(events.getFirst().toBuilder().setAdvertiser(8).build()));
    assertThat(fixture.await(fixture.getStore().compact()).segmentCount()).isGreaterThan(2);
    fixture.getSimulation().runFor(1000);
    List<String> replacedPaths = new ArrayList<>(fixture.listPaths(".segment"));
    replacedPaths.addAll(fixture.listPaths(".cube"));

    fixture.await(fixture.getStore().applyRetention(PURGE));
    fixture.await(fixture.getStore().compact());

    fixture.getSimulation().runFor(1000);
    replacedPaths.removeAll(fixture.listPaths(""));
    assertThat(replacedPaths)
        .map(path -> path.substring(path.indexOf('.')))
        .containsExactly(".segment", ".cube");
    assertThat(fixture.getStore().getStatus().eventCount()).isEqualTo(events.size());
    fixture.assertContents(events);
  }

  @Test
  void mergesFlushesWhileLongJobsRunAndAPauseWaitsForThem() {
    AtomicReference<CompletableFuture<Boolean>> backgroundStart =
        new AtomicReference<>(CompletableFuture.completedFuture(true));
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS,
            loop ->
                new SlowBackgroundLoop(loop, () -> Objects.requireNonNull(backgroundStart.get())));
    ShardStore store = fixture.getStore();
    fixture.foldEvents(0, createEvents(0, 8, DAY_MS));
    fixture.await(store.compact());
    CompletableFuture<Boolean> purgeStart = new CompletableFuture<>();
    backgroundStart.set(purgeStart);
    fixture.await(store.applyRetention(PURGE));
    backgroundStart.set(CompletableFuture.completedFuture(true));
    CompletableFuture<Integer> rebuild = store.rebuildRollups(0, 1);

    for (int offset = 1; offset <= 40; offset++) {
      fixture.foldEvents(offset, createEvents(offset, 1, 1));
      fixture.await(store.flush());
      fixture.getSimulation().runFor(1000);
    }

    assertThat(store.getStatus().segmentCount()).isLessThanOrEqualTo(8 + 8);
    assertThat(rebuild).isNotDone();
    purgeStart.complete(true);
    fixture.await(rebuild);
  }

  private static List<Event> createEvents(long offsetMs, int count, long stepMs) {
    return LongStream.range(0, count)
        .map(index -> RandomEvents.FIRST_TIME_MS + offsetMs + index * stepMs)
        .mapToObj(timeMs -> Event.builder("id", timeMs, EventType.CLICK, 7).build())
        .toList();
  }
}
