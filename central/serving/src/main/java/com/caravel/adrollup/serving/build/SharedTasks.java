package com.caravel.adrollup.serving.build;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs numbered tasks on the calling thread, and on any other that an executor provides in time.
 * The caller never waits for a thread that has not started, so the executor may drop or delay them.
 */
final class SharedTasks {
  private static final int MAX_HELPER_COUNT = 15;

  /** The work of one thread. */
  interface Worker {
    /** {@code tasks} returns the number of an unclaimed task, or -1. */
    void runTasks(IntSupplier tasks) throws IOException;
  }

  private final int taskCount;
  private int nextTask;
  private int runningCount;
  private @Nullable Exception failure;

  private SharedTasks(int taskCount) {
    this.taskCount = taskCount;
  }

  /** Returns when all threads have left {@code worker}, and throws the first one's exception. */
  static void runAll(Executor helpers, int taskCount, Worker worker) throws IOException {
    SharedTasks tasks = new SharedTasks(taskCount);
    for (int helper = 0; helper < Math.min(MAX_HELPER_COUNT, taskCount - 1); helper++) {
      helpers.execute(() -> tasks.runWorker(worker));
    }
    tasks.runWorker(worker);
    tasks.awaitWorkers();
  }

  private void runWorker(Worker worker) {
    synchronized (this) {
      if (nextTask == taskCount) {
        return;
      }
      runningCount++;
    }
    try {
      worker.runTasks(this::claimTask);
    } catch (IOException | RuntimeException e) {
      synchronized (this) {
        nextTask = taskCount;
        failure = failure == null ? e : failure;
      }
    } finally {
      synchronized (this) {
        runningCount--;
        notifyAll();
      }
    }
  }

  private synchronized int claimTask() {
    return nextTask < taskCount ? nextTask++ : -1;
  }

  /** An interrupt must not end the wait, because the caller then frees the helpers' memory. */
  private synchronized void awaitWorkers() throws IOException {
    boolean wasInterrupted = false;
    while (runningCount > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    if (failure instanceof IOException e) {
      throw e;
    } else if (failure instanceof RuntimeException e) {
      throw e;
    }
  }
}
