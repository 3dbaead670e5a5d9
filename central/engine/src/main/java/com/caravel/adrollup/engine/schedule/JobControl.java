package com.caravel.adrollup.engine.schedule;

import java.util.concurrent.CompletableFuture;

/**
 * Lets admission control follow a job, whose cost becomes known one pass at a time. Costs are those
 * of {@link CostModel}. Implementations are thread-safe, and do not block.
 */
public interface JobControl {
  /** Returns the priority of the job's next task. */
  Priority getPriority();

  /**
   * Returns the position of the job's next task: a lower rank runs first. By default the job
   * precedes all ranked ones.
   */
  default long getRank() {
    return Long.MIN_VALUE;
  }

  /**
   * Announces that at least {@code costNanos} of work remain. That work starts when the result
   * completes, and the job ends if it fails.
   */
  default CompletableFuture<?> admitWork(long costNanos) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Works like {@link #admitWork} for building result rows, which more replicas would not divide.
   */
  default CompletableFuture<?> admitResult(long costNanos) {
    return admitWork(costNanos);
  }

  /** Runs one of the job's tasks on the calling thread. */
  default void runTask(Runnable task) {
    task.run();
  }

  /** Records that {@code costNanos} of the announced work are done. */
  default void recordWork(long costNanos) {}

  /** Returns the sum of {@link #recordWork}, or 0 if this control does not count it. */
  default long getCompletedNanos() {
    return 0;
  }
}
