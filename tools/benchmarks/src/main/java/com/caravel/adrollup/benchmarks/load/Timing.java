package com.caravel.adrollup.benchmarks.load;

import java.util.stream.Stream;

/**
 * When an operation was scheduled and how long after that it ended.
 *
 * @param startMs epoch milliseconds
 */
public record Timing(long startMs, double latencyMs) {
  /** Returns the timing of an operation that ends now; startNanos is a {@link System#nanoTime}. */
  public static Timing measureSince(long startNanos) {
    double latencyMs = (System.nanoTime() - startNanos) / 1e6;
    return new Timing(System.currentTimeMillis() - (long) Math.ceil(latencyMs), latencyMs);
  }

  /** Returns an epoch time that is not before the end of the operation. */
  public long getEndMs() {
    return startMs + (long) Math.ceil(latencyMs) + 1;
  }

  /** Returns the nearest-rank percentile of the latencies, or NaN if there are none. */
  public static double getPercentileMs(Stream<Timing> timings, double percent) {
    double[] sorted = timings.mapToDouble(Timing::latencyMs).sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : sorted[Math.max(0, (int) Math.ceil(percent * sorted.length / 100) - 1)];
  }
}
