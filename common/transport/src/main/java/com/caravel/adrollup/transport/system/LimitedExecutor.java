package com.caravel.adrollup.transport.system;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Starts tasks in order, and runs a limited number of them at a time. Thread-safe. */
final class LimitedExecutor implements Executor {
  private final Executor threads;
  private final IntSupplier limit;
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private int runningCount;

  /** Reads limit, which must be positive, whenever a task is queued or ends. */
  LimitedExecutor(Executor threads, IntSupplier limit) {
    this.threads = threads;
    this.limit = limit;
  }

  /** Queues task, which must not throw. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      queuedTasks.add(task);
    }
    startThreads();
  }

  /** Holds no lock, because a thread of low priority can take long to start another. */
  private void startThreads() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      Runnable firstTask = task;
      threads.execute(() -> runTasks(firstTask));
    }
  }

  private void runTasks(Runnable firstTask) {
    Runnable task = firstTask;
    while (task != null) {
      task.run();
      task = finishTask();
      startThreads();
    }
  }

  /** Returns the calling thread's next task, if the limit allows one. */
  private synchronized @Nullable Runnable finishTask() {
    runningCount--;
    return takeTask();
  }

  /** Returns the next task and counts it as running, if the limit allows one. */
  private synchronized @Nullable Runnable takeTask() {
    if (runningCount >= limit.getAsInt() || queuedTasks.isEmpty()) {
      return null;
    }
    runningCount++;
    return queuedTasks.remove();
  }
}
