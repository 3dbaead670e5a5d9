package com.caravel.adrollup.client;

import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** The backoff of one node. Times are values of System.nanoTime. Not thread-safe. */
final class NodeState {
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  private final URI url;
  private int consecutiveFailureCount;
  private long retryTimeNanos = System.nanoTime();

  NodeState(URI url) {
    this.url = url;
  }

  URI getUrl() {
    return url;
  }

  /** Returns the time until this node may receive a request; zero or negative if it may now. */
  long getRetryDelayNanos(long nowNanos) {
    return retryTimeNanos - nowNanos;
  }

  void recordSuccess() {
    consecutiveFailureCount = 0;
  }

  /** Starts a jittered exponential backoff, which is at least the error's Retry-After. */
  void recordFailure(Throwable error) {
    long backoffNanos =
        MIN_BACKOFF_NANOS << Math.min(consecutiveFailureCount++, MAX_BACKOFF_DOUBLINGS);
    long retryAfterNanos =
        error instanceof ApiException refusal ? refusal.getRetryAfter().toNanos() : 0;
    long delayNanos =
        Math.max(backoffNanos, retryAfterNanos)
            + ThreadLocalRandom.current().nextLong(backoffNanos);
    long nowNanos = System.nanoTime();
    retryTimeNanos = nowNanos + Math.max(delayNanos, getRetryDelayNanos(nowNanos));
  }

  /** Describes a failed request. The JDK's connection errors often have no message. */
  String describeFailure(Throwable error) {
    return "The request to "
        + url
        + " failed: "
        + Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
  }
}
