package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Threads;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;

/**
 * Lets the computation of a statement outlast its request. A repetition of the request, which has
 * an equal key, waits for that computation instead of starting another. Thread-safe.
 *
 * <p>Only a computation that has exceeded a request's timeout is shared. Any other request reads
 * every event that was acknowledged before it.
 */
final class PendingComputations<K, V> {
  /** An outcome that no request takes within this time is discarded as stale. */
  static final long OUTCOME_LIFETIME_MS = 60_000;

  static final int MAX_PENDING_COUNT = 8;

  private static final long RETRY_AFTER_MS = 1_000;

  private final class Computation {
    final CompletableFuture<V> outcome = new CompletableFuture<>();
    volatile long expiresAtMs = Long.MAX_VALUE;

    void runTask(Callable<V> task) {
      FutureTask<V> result = new FutureTask<>(task);
      result.run();
      expiresAtMs = monotonicTimeMs.getAsLong() + OUTCOME_LIFETIME_MS;
      if (result.state() == Future.State.SUCCESS) {
        outcome.complete(result.resultNow());
      } else {
        outcome.completeExceptionally(result.exceptionNow());
      }
    }
  }

  private final Threads threads;
  private final LongSupplier monotonicTimeMs;
  private final Map<K, Computation> pendingByKey = new HashMap<>();

  PendingComputations(Threads threads, LongSupplier monotonicTimeMs) {
    this.threads = threads;
    this.monotonicTimeMs = monotonicTimeMs;
  }

  /**
   * Returns the outcome of the pending computation with key or, if there is none, of task. Blocks.
   *
   * @throws ServiceException {@code statement_pending} after timeoutMs
   */
  V awaitOutcome(K key, Callable<V> task, long timeoutMs) throws IOException, InterruptedException {
    Computation computation = findOrStart(key, task);
    if (!threads.awaitCompletion(computation.outcome, timeoutMs)) {
      addPending(key, computation);
      throw ServiceException.unavailable(
          StatementService.STATEMENT_PENDING,
          "The statement is still being computed. Repeat the request at this node to create it.",
          RETRY_AFTER_MS);
    }
    removePending(key, computation);
    try {
      return computation.outcome.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IOException("The statement's computation failed", e);
      }
    }
  }

  private synchronized void addPending(K key, Computation computation) {
    pendingByKey.putIfAbsent(key, computation);
  }

  private synchronized void removePending(K key, Computation computation) {
    pendingByKey.remove(key, computation);
  }

  private synchronized Computation findOrStart(K key, Callable<V> task) {
    long nowMs = monotonicTimeMs.getAsLong();
    pendingByKey.values().removeIf(computation -> computation.expiresAtMs <= nowMs);
    Computation pending = pendingByKey.get(key);
    if (pending != null) {
      return pending;
    }
    if (pendingByKey.size() >= MAX_PENDING_COUNT) {
      throw ServiceException.unavailable(
          StatementService.STATEMENT_PENDING,
          "This node is still computing %d other statements.".formatted(pendingByKey.size()),
          RETRY_AFTER_MS);
    }
    Computation computation = new Computation();
    threads.startThread("statement", () -> computation.runTask(task));
    return computation;
  }
}
