package com.caravel.adrollup.benchmarks.lifetime;

import com.caravel.adrollup.benchmarks.lifetime.StageMeter.Stage;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.Units;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures the costs that take hours or days to appear: cube tiers, recounts and sealing. */
@Command(
    name = "lifetime",
    description =
        "Runs one store through simulated time, and prints its CPU time per event by stage. Fails if a recount or the event count is wrong.")
public final class LifetimeCommand implements Callable<Integer> {
  private static final long STEP_MS = 250;
  private static final int MIN_BATCH_SIZE = 200;
  private static final int MAX_BATCH_SIZE = 5_000;
  private static final int MIN_FLUSH_ROW_COUNT = 60_000;
  private static final int SCAN_COUNT = 200;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Spec private CommandSpec command;

  @Option(
      names = "--data-dir",
      required = true,
      description = "A new directory. An event takes up to 80 bytes.")
  private Path dataDirectory;

  @Option(
      names = "--event-rate",
      description =
          "Events per simulated second. A production shard has 29,000 (default: ${DEFAULT-VALUE}).")
  private int eventRate = 100;

  @Option(
      names = "--duration",
      description = "Simulated time with events (default: ${DEFAULT-VALUE}).")
  private String duration = "3d";

  @Option(
      names = "--idle",
      description = "Simulated time after it, in which days close (default: ${DEFAULT-VALUE}).")
  private String idleDuration = "5d";

  @Option(
      names = "--recount-interval",
      description = "Time between recounts (default: ${DEFAULT-VALUE}).")
  private String recountInterval = "1h";

  @Option(
      names = "--whole-hours",
      description = "Recount all rows of each changed hour, as release 0.3.0 did.")
  private boolean readsWholeHours;

  @Option(
      names = "--timelines",
      description =
          "Senders whose event times are 9 hours apart, as in a replay (default: ${DEFAULT-VALUE}).")
  private int timelineCount = 1;

  @Option(
      names = "--timeline-distance",
      defaultValue = "0s",
      description =
          "Unless 0s, the distance between the senders' event times. A short one makes them replay the same hours.")
  private Duration timelineDistance;

  @Option(
      names = "--speedup",
      description =
          "How much faster than the clock event times advance, as in a backfill. It also widens the senders' distance to a quarter of their span (default: ${DEFAULT-VALUE}).")
  private int speedup = 1;

  @Option(names = "--page-urls", description = "Use page URLs as placements.")
  private boolean hasPageUrls;

  @Option(names = "--wide-schema", description = "Use 40 dimensions, 10 types and 8 amounts.")
  private boolean isWide;

  @Option(
      names = "--publishers",
      description = "Spread the events evenly over this many publishers.")
  private int publisherCount;

  @Option(
      names = "--repeat-percent",
      description = "Share of the batches that are sent again, at a random later time.")
  private int repeatPercent;

  @Option(
      names = "--set",
      description =
          "A store setting, as KEY=VALUE. Below 6,000 events per second, store_flush_interval is up to 10m by default.")
  private Map<String, String> settingValues = new HashMap<>();

  @Option(names = "--seed", description = "Seed of the data (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  private final StageMeter meter = new StageMeter();
  private final List<Long> scanNanos = new ArrayList<>();
  private final PlannedRows plannedRows = new PlannedRows();
  private int sealedDayCount;

  @Override
  public Integer call() throws IOException {
    Settings settings =
        Settings.DEFAULTS.with(StoreSettings.FLUSH_INTERVAL.key(), getFlushInterval());
    for (var entry : settingValues.entrySet()) {
      settings = settings.with(entry.getKey(), entry.getValue());
    }
    settings.validate(StoreSettings.ALL);
    SimulatedStore store = new SimulatedStore(dataDirectory, settings, meter);
    long durationMs = Units.parseDuration(duration).toMillis();
    long intervalMs = Units.parseDuration(recountInterval).toMillis();
    long eventCount = sendEvents(store, durationMs, intervalMs);
    long endMs = durationMs + Units.parseDuration(idleDuration).toMillis();
    for (long timeMs = durationMs + intervalMs; timeMs <= endMs; timeMs += intervalMs) {
      store.runUntil(timeMs);
      maintainStore(store);
    }
    printResult(store.getStatus(), eventCount);
    return store.getStatus().eventCount() == eventCount ? 0 : 1;
  }

  /**
   * Returns the default interval at production's rate, and a longer one at lower rates. Days of
   * nearly empty flushes would take most of the run.
   */
  private String getFlushInterval() {
    return Math.clamp(MIN_FLUSH_ROW_COUNT / eventRate, 10, 600) + "s";
  }

  /** Returns the number of distinct events. */
  private long sendEvents(SimulatedStore store, long durationMs, long intervalMs) {
    Catalog builtInCatalog = new Catalog(seed, hasPageUrls);
    Catalog catalog = isWide ? builtInCatalog.withWideSchema() : builtInCatalog;
    int batchSize =
        Math.clamp(eventRate * STEP_MS / 1000 / timelineCount, MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    long stepCount = Math.max(1, eventRate * durationMs / 1000 / timelineCount / batchSize);
    long spanMs = durationMs * speedup;
    long distanceMs =
        timelineDistance.isZero()
            ? Math.max(DAY_MS * 9 / 24, spanMs / 4)
            : timelineDistance.toMillis();
    List<DeliveryPlan> plans =
        IntStream.range(0, timelineCount)
            .mapToLong(index -> Simulation.START_TIME_MS + durationMs - spanMs - index * distanceMs)
            .mapToObj(
                startMs ->
                    new DeliveryPlan(
                        new EventGenerator(
                            catalog, stepCount * batchSize, startMs, startMs + spanMs),
                        batchSize))
            .toList();
    SplittableRandom random = new SplittableRandom(seed);
    long recountTimeMs = intervalMs;
    for (long step = 0; step < stepCount; step++) {
      long timeMs = (step + 1) * durationMs / stepCount;
      store.runUntil(timeMs);
      List<EventBatch> batches = new ArrayList<>();
      for (DeliveryPlan plan : plans) {
        batches.add(createBatch(plan, step, timeMs, random));
        if (random.nextInt(100) < repeatPercent) {
          batches.add(createBatch(plan, random.nextLong(step + 1), timeMs, random));
        }
      }
      store.foldBatches(batches);
      if (2 * step > stepCount && random.nextLong(stepCount) < 2 * SCAN_COUNT) {
        long startNanos = meter.getNanos(Stage.SCAN);
        store.scanAdvertiser(catalog.getAdvertiserId(0));
        scanNanos.add(meter.getNanos(Stage.SCAN) - startNanos);
        store.readSnapshot(snapshot -> plannedRows.sampleReports(snapshot, catalog));
      }
      if (timeMs >= recountTimeMs) {
        recountTimeMs += intervalMs;
        maintainStore(store);
      }
    }
    return stepCount * batchSize * timelineCount;
  }

  /** Batches take up to two steps to arrive, so a few retries overtake their originals. */
  private EventBatch createBatch(
      DeliveryPlan plan, long index, long timeMs, SplittableRandom random) {
    long savedAtMs = Simulation.START_TIME_MS + timeMs - random.nextLong(2 * STEP_MS);
    return EventBatch.of(
        plan.getEvents(index).stream()
            .map(event -> setPublisher(event).withSavedAtMs(savedAtMs))
            .toList());
  }

  private Event setPublisher(Event event) {
    return publisherCount == 0
        ? event
        : event.toBuilder()
            .setPublisher(
                "publisher-"
                    + Math.floorMod(event.eventId().hashCode(), publisherCount)
                    + ".example")
            .setPlacement("top")
            .build();
  }

  private void maintainStore(SimulatedStore store) {
    sealedDayCount += store.sealDays();
    store.recountChanges(readsWholeHours);
  }

  private void printResult(StoreStatus status, long eventCount) {
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        "seed %d: %,d events, of which the store has %,d; %d flushes, %d compactions, %d sealed days, %d segments%n",
        seed,
        eventCount,
        status.eventCount(),
        status.flushCount(),
        status.compactionCount(),
        sealedDayCount,
        status.segmentCount());
    output.print("CPU ns per event on one replica, without the collector:");
    long totalNanos = 0;
    for (Stage stage : Stage.values()) {
      if (stage != Stage.DRIVER && stage != Stage.SCAN) {
        output.printf(
            " %s %d,", stage.name().toLowerCase(Locale.ROOT), meter.getNanos(stage) / eventCount);
        totalNanos += meter.getNanos(stage);
      }
    }
    output.printf(" total %d%n", totalNanos / eventCount);
    long[] nanos = scanNanos.stream().mapToLong(Long::longValue).toArray();
    Arrays.sort(nanos);
    if (nanos.length > 0) {
      output.printf(
          "Scan of the large advertiser by campaign, CPU ms: p50 %.1f, p90 %.1f%n",
          nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 9 / 10] / 1e6);
      output.println(plannedRows);
    }
    output.flush();
  }
}
