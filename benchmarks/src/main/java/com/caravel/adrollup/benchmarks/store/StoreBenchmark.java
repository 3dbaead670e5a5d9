package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.Units;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Network;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.TopologyStore;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Loads one store on the local disk, and prints its CPU time per event, its sizes, its decoding
 * speed and the rows that the query mix reads. Generating the events is not counted.
 *
 * <p>Arguments: a new directory, the event count, the time span (such as {@code 24h}), and any
 * number of {@code KEY=VALUE} settings. {@code -DlargeAdvertiserOnly=true} reaches the density of
 * production with fewer events.
 */
public final class StoreBenchmark {
  private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final boolean LARGE_ADVERTISER_ONLY = Boolean.getBoolean("largeAdvertiserOnly");
  private static final int BATCH_ROWS = 2000;
  private static final int MAX_OUTSTANDING_BATCHES = 128;

  private final ThreadEventLoop loop;
  private final ShardStore store;
  private final EventGenerator generator;
  private final CpuMeter meter = new CpuMeter();

  private StoreBenchmark(ThreadEventLoop loop, ShardStore store, EventGenerator generator) {
    this.loop = loop;
    this.store = store;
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
    try (ThreadEventLoop loop = new ThreadEventLoop(StoreBenchmark::exitWithFailure)) {
      ShardStore store =
          ShardStore.open(createEnvironment(loop, Path.of(arguments[0]), settings)).join();
      EventGenerator generator =
          new EventGenerator(Long.getLong("seed", 1), eventCount, START_MS, endMs);
      new StoreBenchmark(loop, store, generator).measureWrites();
      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        ReadMeasurements.printDecodingTimes(snapshot, generator.getCatalog().getAdvertiserId(0));
        ReadMeasurements.printPlanSizes(
            snapshot, new QueryGenerator(generator.getCatalog(), START_MS, endMs));
      }
    }
  }

  private void measureWrites() {
    long eventCount = generator.getEventCount();
    foldEvents(0, eventCount);
    callOnLoop(store::flush).join();
    meter.printCpuTime("load", eventCount);
    StoreStatus status = callOnLoop(store::compact).join();
    meter.printCpuTime("remaining compaction", eventCount);
    long replayCount = Math.min(eventCount / 10, 1_000_000);
    foldEvents(eventCount / 2, eventCount / 2 + replayCount);
    meter.printCpuTime("replay of flushed events", replayCount);
    foldEvents(eventCount / 4, eventCount / 4 + replayCount);
    meter.printCpuTime("second replay, with compiled code", replayCount);
    if (store.getStatus().eventCount() != eventCount) {
      throw new IllegalStateException(
          "eventCount=%d, expected %d".formatted(store.getStatus().eventCount(), eventCount));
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

  private void foldEvents(long startIndex, long endIndex) {
    Semaphore permits = new Semaphore(MAX_OUTSTANDING_BATCHES);
    AtomicLong nextIndex = new AtomicLong(startIndex);
    IntStream.range(0, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2))
        .parallel()
        .forEach(
            _ -> {
              for (long index = nextIndex.getAndAdd(BATCH_ROWS);
                  index < endIndex;
                  index = nextIndex.getAndAdd(BATCH_ROWS)) {
                EventBatch batch = createBatch(index, Math.min(endIndex, index + BATCH_ROWS));
                permits.acquireUninterruptibly();
                loop.haltOnFailure(
                    callOnLoop(() -> store.fold(List.of(batch), Coverage.EMPTY, Map.of()))
                        .thenRun(permits::release));
              }
            });
    permits.acquireUninterruptibly(MAX_OUTSTANDING_BATCHES);
  }

  private EventBatch createBatch(long startIndex, long endIndex) {
    return EventBatch.of(
        LongStream.range(startIndex, endIndex)
            .mapToObj(
                index ->
                    LARGE_ADVERTISER_ONLY
                        ? generator.getAdvertiserEvent(index, 0)
                        : generator.getEvent(index))
            .toList());
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> call) {
    return Futures.composeOn(loop, call);
  }

  private static NodeEnvironment createEnvironment(
      ThreadEventLoop loop, Path directory, Settings settings) throws IOException {
    Topology topology =
        Topology.create(
            "benchmark",
            List.of("site"),
            1,
            settings,
            (name, role) -> new NodeSpec(name, role, 1, name + ":1", "http://" + name));
    Disk disk = new LocalDisk(directory);
    TopologyStore topologyStore = TopologyStore.open(loop, disk, topology);
    Network network =
        new Network() {
          @Override
          public CompletableFuture<ByteBuffer> send(
              String nodeName, Lane lane, List<ByteBuffer> request, long timeoutMs) {
            return CompletableFuture.failedFuture(new IOException("The benchmark has no network"));
          }

          @Override
          public void setReceiver(Receiver receiver) {}
        };
    return new NodeEnvironment(
        "central-1",
        loop,
        Clock.SYSTEM,
        disk,
        new Rpc("central-1", 1, loop, network, topologyStore),
        topologyStore,
        new Random());
  }

  private static void exitWithFailure(Throwable cause) {
    cause.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }
}
