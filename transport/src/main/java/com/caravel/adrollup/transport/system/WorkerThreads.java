package com.caravel.adrollup.transport.system;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks in order, on a bounded number of threads. Thread-safe.
 *
 * <p>A task goes to the thread that became idle last. A fixed pool would rotate through all of its
 * threads, and so run each task on a core with cold caches.
 */
final class WorkerThreads implements Executor {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final int maxActiveCount;
  private final ThreadPoolExecutor threads;
  private final ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private int activeCount;

  WorkerThreads(int maxActiveCount, ThreadFactory threadFactory) {
    this.maxActiveCount = maxActiveCount;
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Queues task, which must not throw. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      if (activeCount == maxActiveCount) {
        queuedTasks.add(task);
        return;
      }
      activeCount++;
    }
    threads.execute(
        () -> {
          for (Runnable next = task; next != null; next = takeTaskOrDeactivate()) {
            next.run();
          }
        });
  }

  /** Ends the threads as they become idle. */
  void shutDown() {
    threads.shutdown();
  }

  private synchronized @Nullable Runnable takeTaskOrDeactivate() {
    if (queuedTasks.isEmpty()) {
      activeCount--;
    }
    return queuedTasks.poll();
  }
}
