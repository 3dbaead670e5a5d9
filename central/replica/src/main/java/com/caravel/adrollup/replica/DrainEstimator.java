package com.caravel.adrollup.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Estimates when a shrinking quantity reaches zero, from its net rate over the last seconds. */
final class DrainEstimator {
  private static final long WINDOW_MS = 10_000;
  private static final long MIN_WINDOW_MS = 1_000;

  private record Sample(long timeMs, long remainingCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Records a sample, and returns the remaining time, or null unless the quantity shrinks. */
  @Nullable Long estimateRemainingMs(long nowMs, long remainingCount) {
    // A sample below the current value precedes a jump, such as the discovery of a backlog.
    while (!samples.isEmpty()
        && (nowMs - samples.getFirst().timeMs() > WINDOW_MS
            || samples.getFirst().remainingCount() <= remainingCount)) {
      samples.removeFirst();
    }
    samples.add(new Sample(nowMs, remainingCount));
    long elapsedMs = nowMs - samples.getFirst().timeMs();
    if (remainingCount == 0 || elapsedMs < MIN_WINDOW_MS) {
      return null;
    }
    return (long)
        ((double) remainingCount
            * elapsedMs
            / (samples.getFirst().remainingCount() - remainingCount));
  }
}
