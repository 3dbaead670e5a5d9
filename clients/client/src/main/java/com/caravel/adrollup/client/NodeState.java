package com.caravel.adrollup.client;

import java.net.ConnectException;
import java.net.URI;
import java.nio.channels.UnresolvedAddressException;
import java.security.cert.CertPathBuilderException;
import java.time.Duration;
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

  String describeFailure(Throwable error) {
    return "The request to " + url + " failed: " + describeCause(error);
  }

  /** The JDK's connection errors often have no message, or one that omits the cause. */
  private String describeCause(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertPathBuilderException) {
        return "its certificate is not from a trusted authority; use the cluster's ca.crt as the trust file (--ca-file)";
      }
      if (cause instanceof UnresolvedAddressException) {
        return "its host name does not resolve";
      }
    }
    String message = error.getMessage();
    if (message == null) {
      return error instanceof ConnectException
          ? "it accepts no connection"
          : error.getClass().getSimpleName();
    }
    return url.getScheme().equals("http") && message.contains("status line")
        ? "its response is not plain HTTP; a node that serves TLS needs an https:// URL"
        : message;
  }
}
