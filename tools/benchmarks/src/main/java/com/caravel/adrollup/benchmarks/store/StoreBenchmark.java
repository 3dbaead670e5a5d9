package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.Units;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;

/**
 * Loads one store on the local disk, and prints its CPU time per event and its sizes. Generating
 * the events is not counted.
 *
 * <p>Arguments: a new directory, the event count, the time span (such as {@code 24h}), and any
 * number of {@code KEY=VALUE} settings. {@code -DlargeAdvertiserOnly=true} reaches the density of
 * production with fewer events.
 */
public final class StoreBenchmark {
  private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final boolean LARGE_ADVERTISER_ONLY = Boolean.getBoolean("largeAdvertiserOnly");

  private final StandaloneStore shard;
  private final EventGenerator generator;
  private final CpuMeter meter = new CpuMeter();

  private StoreBenchmark(StandaloneStore shard, EventGenerator generator) {
    this.shard = shard;
    this.generator = generator;
  }

  public static void main(String[] arguments) throws IOException {
    long eventCount = Long.parseLong(arguments[1]);
    long endMs = START_MS + Units.parseDuration(arguments[2]).toMillis();
    Settings settings = Settings.DEFAULTS;
    for (String assignment : Arrays.asList(arguments).subList(3, arguments.length)) {
      String[] keyAndValue = assignment.split("=", 2);
      settings = settings.with(keyAndValue[0], keyAndValue[1]);
    }
    settings.validate(StoreSettings.ALL);
    try (ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure)) {
      StandaloneStore shard = StandaloneStore.open(loop, Path.of(arguments[0]), settings);
      EventGenerator generator =
          new EventGenerator(Long.getLong("seed", 1), eventCount, START_MS, endMs);
      new StoreBenchmark(shard, generator).measureWrites();
    }
  }

  private void measureWrites() {
    long eventCount = generator.getEventCount();
    shard.foldEvents(0, eventCount, this::generateEvent);
    shard.runOperation(ShardStore::flush);
    meter.printCpuTime("load", eventCount);
    StoreStatus status = shard.runOperation(ShardStore::compact);
    meter.printCpuTime("remaining compaction", eventCount);
    long replayCount = Math.min(eventCount / 10, 1_000_000);
    shard.foldEvents(eventCount / 2, eventCount / 2 + replayCount, this::generateEvent);
    meter.printCpuTime("replay of flushed events", replayCount);
    shard.foldEvents(eventCount / 4, eventCount / 4 + replayCount, this::generateEvent);
    meter.printCpuTime("second replay, with compiled code", replayCount);
    if (shard.store().getStatus().eventCount() != eventCount) {
      throw new IllegalStateException(
          "eventCount=%d, expected %d"
              .formatted(shard.store().getStatus().eventCount(), eventCount));
    }
    double divisor = (double) eventCount;
    System.out.printf(
        "bytes per event: raw %.2f, filters %.2f, rollups %.2f, dictionaries %.2f%n",
        status.rawBytes() / divisor,
        status.filterBytes() / divisor,
        status.rollupBytes() / divisor,
        status.dictionaryBytes() / divisor);
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "%d segments after %d flushes and %d compactions; heap %d MiB%n",
        status.segmentCount(),
        status.flushCount(),
        status.compactionCount(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .forEach(pool -> System.out.printf("direct memory %d MiB%n", pool.getMemoryUsed() >> 20));
  }

  private Event generateEvent(long index) {
    return LARGE_ADVERTISER_ONLY
        ? generator.getAdvertiserEvent(index, 0)
        : generator.getEvent(index);
  }
}
