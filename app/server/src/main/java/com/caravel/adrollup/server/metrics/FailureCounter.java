package com.caravel.adrollup.server.metrics;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts failures, and keeps the time of the last one. Alerts use that time, because Prometheus
 * sees no increase in a counter whose series starts with its first failure. Thread-safe.
 */
public final class FailureCounter {
  private final LongAdder count = new LongAdder();
  private volatile long lastTimeMs;

  public void addFailures(long failureCount) {
    count.add(failureCount);
    lastTimeMs = System.currentTimeMillis();
  }

  public long getCount() {
    return count.sum();
  }

  public double getLastTimeSeconds() {
    return lastTimeMs / 1e3;
  }
}
