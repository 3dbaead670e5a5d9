package com.caravel.adrollup.transport.system;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs as many tasks at a time as there are idle cores. A task whose CPU time is well below its
 * duration has waited for a core, which lowers the limit; any other task raises it slowly. A low
 * thread priority is not enough, because a woken thread still waits for the running one's time
 * slice. Thread-safe.
 */
final class IdleCoreExecutor implements Executor {
  private static final double MIN_CPU_SHARE = 0.8;
  private static final double LIMIT_INCREMENT = 0.25;
  private static final int MIN_LIMIT_DIVISOR = 16;

  private final Executor threads;
  private final int maxLimit;
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private double limit;
  private int runningCount;

  IdleCoreExecutor(Executor threads, int threadCount) {
    this.threads = threads;
    maxLimit = threadCount;
    limit = getMinLimit();
  }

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

  /** Returns the next task and counts it as running, if the limit allows one. */
  private synchronized @Nullable Runnable takeTask() {
    if (runningCount >= (int) limit || queuedTasks.isEmpty()) {
      return null;
    }
    runningCount++;
    return queuedTasks.remove();
  }

  private void runTasks(Runnable firstTask) {
    ThreadMXBean cpuClock = ManagementFactory.getThreadMXBean();
    Runnable task = firstTask;
    while (task != null) {
      long startCpuNanos = cpuClock.getCurrentThreadCpuTime();
      long startNanos = System.nanoTime();
      task.run();
      long minCpuNanos = (long) (MIN_CPU_SHARE * (System.nanoTime() - startNanos));
      task = finishTask(cpuClock.getCurrentThreadCpuTime() - startCpuNanos < minCpuNanos);
      startThreads();
    }
  }

  /** Returns the calling thread's next task, if the limit allows one. */
  private synchronized @Nullable Runnable finishTask(boolean hasWaited) {
    limit = Math.clamp(limit + (hasWaited ? -1 : LIMIT_INCREMENT), getMinLimit(), maxLimit);
    runningCount--;
    return takeTask();
  }

  private int getMinLimit() {
    return Math.ceilDiv(maxLimit, MIN_LIMIT_DIVISOR);
  }
}
