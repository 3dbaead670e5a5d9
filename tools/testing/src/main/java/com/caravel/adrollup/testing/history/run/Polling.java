package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.time.Duration;

/** Waits for conditions that a healthy cluster must reach. */
final class Polling {
  private static final Poller POLLER = new Poller(Duration.ofMinutes(5), Duration.ofMillis(250));

  private Polling() {}

  static void waitUntil(String description, Poller.Condition<IOException> condition)
      throws IOException, InterruptedException {
    POLLER.waitUntil(description, condition);
  }
}
