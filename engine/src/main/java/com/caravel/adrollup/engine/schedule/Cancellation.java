package com.caravel.adrollup.engine.schedule;

import java.util.concurrent.CancellationException;

/** A flag that stops a query between two of its tasks. Thread-safe. */
public final class Cancellation {
  private volatile boolean cancelled;

  /** Fails the query's futures with {@link CancellationException} once its running tasks end. */
  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }
}
