package com.caravel.adrollup.export;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Runs long work as a sequence of short tasks, between which other tasks and cancellation get a
 * turn.
 */
public final class StepLoop {
  private StepLoop() {}

  /**
   * Calls {@code step} on {@code pool} until it returns false. The result completes on the loop,
   * after the last call.
   */
  public static CompletableFuture<Void> repeatStep(
      EventLoop loop, WorkerPool pool, Cancellation cancellation, Callable<Boolean> step) {
    return Futures.repeatWhile(
        loop,
        () ->
            loop.offload(pool, step)
                .thenApply(
                    hasMore -> {
                      if (cancellation.isCancelled()) {
                        throw new CancellationException("The query was cancelled");
                      }
                      return hasMore;
                    }));
  }
}
