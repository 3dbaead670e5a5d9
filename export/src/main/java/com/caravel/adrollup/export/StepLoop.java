package com.caravel.adrollup.export;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs long work as a sequence of short tasks, between which other tasks and cancellation get a
 * turn.
 */
public final class StepLoop {
  private final EventLoop loop;
  private final WorkerPool pool;
  private final Cancellation cancellation;
  private final Callable<Boolean> step;
  private final CompletableFuture<Empty> completion = new CompletableFuture<>();

  private StepLoop(
      EventLoop loop, WorkerPool pool, Cancellation cancellation, Callable<Boolean> step) {
    this.loop = loop;
    this.pool = pool;
    this.cancellation = cancellation;
    this.step = step;
  }

  /**
   * Calls {@code step} on {@code pool} until it returns false. The result completes on the loop,
   * after the last call.
   */
  public static CompletableFuture<Empty> repeatStep(
      EventLoop loop, WorkerPool pool, Cancellation cancellation, Callable<Boolean> step) {
    StepLoop stepLoop = new StepLoop(loop, pool, cancellation, step);
    stepLoop.startStep();
    return stepLoop.completion;
  }

  private void startStep() {
    var _ =
        loop.offload(pool, step)
            .whenComplete(
                (hasMore, failure) -> {
                  if (failure != null) {
                    completion.completeExceptionally(failure);
                  } else if (cancellation.isCancelled()) {
                    completion.cancel(false);
                  } else if (hasMore) {
                    startStep();
                  } else {
                    completion.complete(new Empty());
                  }
                });
  }
}
