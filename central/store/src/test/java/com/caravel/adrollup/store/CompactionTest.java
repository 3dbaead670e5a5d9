package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** A loop whose background tasks start only after backgroundStart completes. */
  private record SlowBackgroundLoop(EventLoop loop, CompletableFuture<Boolean> backgroundStart)
      implements EventLoop {
    @Override
    public <T> CompletableFuture<T> offload(WorkerPool pool, Callable<T> task) {
      return pool == WorkerPool.BACKGROUND
          ? backgroundStart.thenCompose(_ -> loop.offload(pool, task))
          : loop.offload(pool, task);
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
      return loop.schedule(delayMs, task);
    }

    @Override
    public int getParallelism(WorkerPool pool) {
      return loop.getParallelism(pool);
    }

    @Override
    public void halt(Throwable cause) {
      loop.halt(cause);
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

  @Test
  void flushesGrownMemtableInLargeSegments() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "2400"));
    List<Event> events = createEvents(0, 500, 1);
    fixture.foldEvents(0, events);

    assertThat(fixture.await(fixture.getStore().compact()).segmentCount()).isEqualTo(2);
    fixture.assertContents(events);
  }

  @Test
  void delaysFoldsWhileCompactionIsBehind() {
    CompletableFuture<Boolean> backgroundStart = new CompletableFuture<>();
    StoreFixture fixture =
        new StoreFixture(
            1, Settings.DEFAULTS, loop -> new SlowBackgroundLoop(loop, backgroundStart));
    ShardStore store = fixture.getStore();
    int offset = 0;
    int bulkFoldCount = 0;
    CompletableFuture<?> flushed;
    do {
      assertThat(store.getStatus().segmentCount()).isLessThan(700);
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

  private static List<Event> createEvents(long offsetMs, int count, long stepMs) {
    return LongStream.range(0, count)
        .map(index -> RandomEvents.FIRST_TIME_MS + offsetMs + index * stepMs)
        .mapToObj(timeMs -> Event.builder("id", timeMs, EventType.CLICK, 7).build())
        .toList();
  }
}
