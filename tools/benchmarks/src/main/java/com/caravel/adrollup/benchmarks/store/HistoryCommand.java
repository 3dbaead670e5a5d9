package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Seals many small days that have as many files as production's, and measures what grows with them.
 */
@Command(
    name = "history",
    description = "Measures a store's commits, start, mappings and heap over years of sealed days.")
public final class HistoryCommand implements Callable<Integer> {
  private static final int SEGMENTS_PER_DAY = 20;
  private static final int ROWS_PER_SEGMENT = 96;
  private static final int EVENTS_PER_DAY = SEGMENTS_PER_DAY * ROWS_PER_SEGMENT;
  private static final int COMMIT_COUNT = 2000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long START_MS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final StreamId STREAM = new StreamId("site", "site-1", 1);
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(
          StoreSettings.SEGMENT_ROWS.key(), Integer.toString(ROWS_PER_SEGMENT / 8));

  @Option(names = "--data-dir", required = true, description = "An empty directory.")
  private Path dataDirectory = Path.of("");

  @Option(names = "--days", description = "Sealed days. Default: ${DEFAULT-VALUE}.")
  private int dayCount = 1126;

  private long commitIndex;

  @Override
  public Integer call() throws IOException {
    try (ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure)) {
      sealDays(loop, 0, dayCount / 10);
      printCosts(loop, dayCount / 10);
      sealDays(loop, dayCount / 10, dayCount);
      printCosts(loop, dayCount);
    }
    return 0;
  }

  private void sealDays(ThreadEventLoop loop, long startDay, long endDay) throws IOException {
    StandaloneStore store = StandaloneStore.open(loop, dataDirectory, SETTINGS);
    for (long day = startDay; day < endDay; day++) {
      store.foldEvents(
          day * EVENTS_PER_DAY,
          (day + 1) * EVENTS_PER_DAY,
          index -> createEvent(index, START_MS + index * DAY_MS / EVENTS_PER_DAY));
      store.runOperation(ShardStore::compact);
      store.sealDay(START_MS + day * DAY_MS);
    }
    store.runOperation(ShardStore::close);
  }

  private void printCosts(ThreadEventLoop loop, int sealedDayCount) throws IOException {
    long startNanos = System.nanoTime();
    StandaloneStore store = StandaloneStore.open(loop, dataDirectory, SETTINGS);
    long openNanos = System.nanoTime() - startNanos;
    long[] commitNanos =
        LongStream.generate(() -> timeCommit(store)).limit(COMMIT_COUNT).sorted().toArray();
    System.gc();
    System.out.printf(
        "days=%d segments=%d: open %.0f ms; median commit %.2f ms, %d bytes; %d mappings; heap %d MiB%n",
        sealedDayCount,
        store.store().getStatus().segmentCount(),
        openNanos / 1e6,
        commitNanos[COMMIT_COUNT / 2] / 1e6,
        Files.size(dataDirectory.resolve("store/manifest")),
        Files.readAllLines(Path.of("/proc/self/maps")).size(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    store.runOperation(ShardStore::close);
  }

  private long timeCommit(StandaloneStore store) {
    Coverage coverage = Coverage.of(STREAM, 0, ++commitIndex);
    store.runOperation(shard -> shard.fold(List.of(), coverage, Map.of()));
    long startNanos = System.nanoTime();
    store.runOperation(ShardStore::flush);
    return System.nanoTime() - startNanos;
  }

  private static Event createEvent(long index, long timeMs) {
    return Event.builder("event-" + index, timeMs, EventType.IMPRESSION, index % SEGMENTS_PER_DAY)
        .build();
  }
}
