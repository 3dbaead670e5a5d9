package com.caravel.adrollup.transport;

import java.util.concurrent.CompletableFuture;

/** Ends the wait of one thread early. A signal before the wait ends it at once. Thread-safe. */
public final class Wakeup {
  private final Threads threads;
  private volatile CompletableFuture<Boolean> signal = new CompletableFuture<>();

  public Wakeup(Threads threads) {
    this.threads = threads;
  }

  /** Call this after the change that the thread must see. */
  public void sendSignal() {
    signal.complete(true);
  }

  /** Waits for a signal or for timeoutMs. The caller then checks for changes. */
  public void awaitSignal(long timeoutMs) throws InterruptedException {
    if (threads.awaitCompletion(signal, timeoutMs)) {
      signal = new CompletableFuture<>();
    }
  }
}
