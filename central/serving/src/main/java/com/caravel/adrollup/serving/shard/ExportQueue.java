package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.transport.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Starts a replica's reads for tables one at a time while reports wait. Confined to the event loop.
 */
final class ExportQueue {
  private final BooleanSupplier hasQueryBacklog;
  private final Queue<CompletableFuture<Boolean>> waitingReads = new ArrayDeque<>();
  private int runningCount;
  private boolean isStarting;

  ExportQueue(BooleanSupplier hasQueryBacklog) {
    this.hasQueryBacklog = hasQueryBacklog;
  }

  /** The result of {@code read} must complete on the event loop. */
  <T> CompletableFuture<T> runRead(Callable<CompletableFuture<T>> read) {
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    CompletableFuture<T> result =
        turn.thenCompose(
            _ ->
                Futures.invokeSafely(read)
                    .whenComplete(
                        (_, _) -> {
                          runningCount--;
                          startReads();
                        }));
    waitingReads.add(turn);
    startReads();
    return result;
  }

  /** A read that fails at once calls this again, which must not recurse through the queue. */
  private void startReads() {
    if (!isStarting) {
      isStarting = true;
      while (!waitingReads.isEmpty() && (runningCount == 0 || !hasQueryBacklog.getAsBoolean())) {
        runningCount++;
        waitingReads.remove().complete(true);
      }
      isStarting = false;
    }
  }
}
