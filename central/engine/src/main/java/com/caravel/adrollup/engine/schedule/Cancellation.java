package com.caravel.adrollup.engine.schedule;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** A flag that stops a query between two of its tasks. Thread-safe. */
public final class Cancellation {
  private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();

  /** Fails the query's futures with {@link CancellationException} once its running tasks end. */
  public void cancel() {
    cancelled.complete(true);
  }

  public boolean isCancelled() {
    return cancelled.isDone();
  }

  /** Runs {@code action} on the thread that cancels, or at once if that has happened. */
  public void addListener(Runnable action) {
    var _ = cancelled.thenRun(action);
  }
}
