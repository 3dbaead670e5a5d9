package com.caravel.adrollup.benchmarks.load;

import java.util.List;
import java.util.function.Function;

/** The timed part of a load, [startMs, endMs) in epoch milliseconds. */
public record TimeWindow(long startMs, long endMs) {
  public static TimeWindow startAfterWarmup(WorkloadOptions workload) {
    long startMs = System.currentTimeMillis() + workload.warmupSeconds * 1_000L;
    return new TimeWindow(startMs, startMs + workload.durationSeconds * 1_000L);
  }

  public long getRemainingMs() {
    return Math.max(0, endMs - System.currentTimeMillis());
  }

  /** Returns the samples that were scheduled within the window. */
  public <T> List<T> selectSamples(List<T> samples, Function<T, Timing> timing) {
    return samples.stream().filter(sample -> containsTime(timing.apply(sample).startMs())).toList();
  }

  /** Returns the events per second that were acknowledged within the window. */
  public double getEventRate(List<IngestDriver.Sample> batches) {
    return batches.stream()
            .filter(batch -> containsTime(batch.timing().getEndMs()))
            .mapToDouble(batch -> batch.plan().batchSize())
            .sum()
        * 1e3
        / (endMs - startMs);
  }

  private boolean containsTime(long timeMs) {
    return timeMs >= startMs && timeMs < endMs;
  }
}
