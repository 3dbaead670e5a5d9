package com.caravel.adrollup.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Distinguishes a paused node from one that is working on a long request, by asking it for {@code
 * /healthz}. All requests of a client share one probe per node. Thread-safe.
 */
final class NodeProbe {
  static final String PATH = "/healthz";

  /** A node is probed once a request has waited this long without any response from the node. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private static final long TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();

  private final Supplier<CompletableFuture<?>> probeSender;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
  private long probeTimeNanos = System.nanoTime() - INTERVAL_NANOS;
  private volatile long responseTimeNanos = probeTimeNanos;

  NodeProbe(Supplier<CompletableFuture<?>> probeSender) {
    this.probeSender = probeSender;
  }

  boolean hasRecentResponse() {
    return System.nanoTime() - responseTimeNanos < INTERVAL_NANOS;
  }

  void recordResponse() {
    responseTimeNanos = System.nanoTime();
  }

  /**
   * Probes the node if that is due for a request sent at requestTimeNanos, and returns false if it
   * is silent.
   */
  synchronized boolean checkResponsive(long requestTimeNanos) {
    if (hasRecentResponse()) {
      return true;
    }
    long nowNanos = System.nanoTime();
    if (probe.isDone()
        && Math.min(nowNanos - requestTimeNanos, nowNanos - probeTimeNanos) >= INTERVAL_NANOS) {
      probe = probeSender.get();
      probeTimeNanos = nowNanos;
    }
    return probe.isDone() || nowNanos - probeTimeNanos < TIMEOUT_NANOS;
  }
}
