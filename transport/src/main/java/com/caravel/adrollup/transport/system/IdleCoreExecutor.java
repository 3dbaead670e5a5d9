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
  public synchronized void execute(Runnable task) {
    queuedTasks.add(task);
    startThreads();
  }

  private void startThreads() {
    while (runningCount < (int) limit && !queuedTasks.isEmpty()) {
      Runnable task = queuedTasks.remove();
      runningCount++;
      threads.execute(() -> runTasks(task));
    }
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
    }
  }

  /** Returns the calling thread's next task, if the limit allows one. */
  private synchronized @Nullable Runnable finishTask(boolean hasWaited) {
    limit = Math.clamp(limit + (hasWaited ? -1 : LIMIT_INCREMENT), getMinLimit(), maxLimit);
    Runnable task = runningCount <= (int) limit ? queuedTasks.poll() : null;
    if (task == null) {
      runningCount--;
    }
    startThreads();
    return task;
  }

  private int getMinLimit() {
    return Math.ceilDiv(maxLimit, MIN_LIMIT_DIVISOR);
  }
}
