package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size and rates of a benchmark's workload. */
public final class WorkloadOptions {
  private static final Duration HISTORY_DURATION = Duration.ofDays(35);
  private static final double PEAK_TO_MEAN_RATIO = 3.3;

  /** The machine's cores, counted before the driver is pinned to some of them. */
  public final int coreCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "Seed of the data and the queries (default: random).")
  public long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--events",
      description = "Events in the 35 days of history (default: ${DEFAULT-VALUE}).")
  public long historyEventCount = 20_000_000;

  @Option(
      names = "--event-rate",
      description = "Live events per second (default: ${DEFAULT-VALUE}).")
  public int eventRate = 500_000;

  @Option(names = "--query-rate", description = "Queries per second (default: ${DEFAULT-VALUE}).")
  public int queryRate = 100;

  @Option(
      names = "--seconds",
      description = "Duration of the timed load (default: ${DEFAULT-VALUE}).")
  public int durationSeconds = 30;

  @Option(
      names = "--warmup-seconds",
      description = "Duration of the untimed load before it (default: ${DEFAULT-VALUE}).")
  public int warmupSeconds = 10;

  @Option(
      names = "--batch-size",
      description =
          "Live events in one request (default: 5 ms of traffic, at most 5,000; the peers get up to 250,000).")
  private @Nullable Integer batchSize;

  public EventGenerator createHistory(long endMs) {
    return createHistory(endMs, /* isWide= */ false);
  }

  public EventGenerator createHistory(long endMs, boolean isWide) {
    Catalog catalog = new Catalog(seed);
    return new EventGenerator(
        isWide ? catalog.withWideSchema() : catalog,
        historyEventCount,
        endMs - HISTORY_DURATION.toMillis(),
        endMs);
  }

  /** Returns the events in one request to adrollup. */
  public int getBatchSize() {
    return getBatchSize(Math.clamp(eventRate / 200, 100, 5_000));
  }

  public int getBatchSize(int defaultSize) {
    return Objects.requireNonNullElse(batchSize, defaultSize);
  }

  /** Returns the mean rate of a day whose peak is eventRate. */
  public double getMeanEventRate() {
    return eventRate / PEAK_TO_MEAN_RATIO;
  }

  @Override
  public String toString() {
    return "seed %d, %d cores, %,d events of history, %,d events/s and %d queries/s for %d s"
        .formatted(seed, coreCount, historyEventCount, eventRate, queryRate, durationSeconds);
  }
}
