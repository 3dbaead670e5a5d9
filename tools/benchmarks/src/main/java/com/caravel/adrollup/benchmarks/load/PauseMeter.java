package com.caravel.adrollup.benchmarks.load;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Measures how long the load driver itself stops, which every latency includes. Thread-safe. */
public final class PauseMeter implements AutoCloseable {
  private static final int SAMPLES_PER_SECOND = 200;

  private final Queue<Timing> delays = new ConcurrentLinkedQueue<>();
  private final OpenLoop loop =
      new OpenLoop(
          "pauses", 1, (_, scheduledNanos) -> delays.add(Timing.measureSince(scheduledNanos)));

  public PauseMeter() {
    loop.setRate(SAMPLES_PER_SECOND);
  }

  public double getLongestPauseMs(TimeWindow window) {
    return Timing.getPercentileMs(
        window.selectSamples(List.copyOf(delays), Function.identity()).stream(), 100);
  }

  @Override
  public void close() {
    loop.close();
  }
}
