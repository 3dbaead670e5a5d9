package com.caravel.adrollup.testing.history.run;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Waits for conditions that a healthy cluster must reach. */
final class Polling {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  static void waitUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.isMet()) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "Timeout after %d s of waiting until %s".formatted(TIMEOUT.toSeconds(), description));
      }
      Thread.sleep(INTERVAL);
    }
  }
}
