package com.caravel.adrollup.transport.system;

import java.io.IOException;
import java.time.Duration;

/** Blocks a tool's thread until a condition holds, testing it once per interval. */
public record Poller(Duration timeout, Duration interval) {
  /** A test that may block, or fail with E. */
  public interface Condition<E extends Exception> {
    boolean isMet() throws E, InterruptedException;
  }

  /** Throws an IOException with description if condition is not met within the timeout. */
  public <E extends Exception> void waitUntil(String description, Condition<E> condition)
      throws E, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "Timeout after %d s of waiting until %s".formatted(timeout.toSeconds(), description));
      }
      Thread.sleep(interval);
    }
  }
}
