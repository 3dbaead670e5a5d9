package com.caravel.adrollup.transport.system;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;

/**
 * Runs as many tasks at a time as there are idle cores. A task whose CPU time is well below its
 * duration has waited for a core, which lowers the limit; any other task raises it slowly. A low
 * thread priority is not enough, because a woken thread still waits for the running one's time
 * slice. Thread-safe.
 */
final class IdleCoreExecutor implements Executor {
  private static final double MIN_CPU_SHARE = 0.9;
  private static final double LIMIT_INCREMENT = 0.1;
  private static final int MIN_LIMIT_DIVISOR = 16;

  private final Executor executor;
  private final int maxLimit;
  private volatile double limit;

  IdleCoreExecutor(Executor threads, int threadCount) {
    executor = new LimitedExecutor(threads, () -> (int) limit);
    maxLimit = threadCount;
    limit = getMinLimit();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runTask(task));
  }

  private void runTask(Runnable task) {
    ThreadMXBean cpuClock = ManagementFactory.getThreadMXBean();
    long startCpuNanos = cpuClock.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    task.run();
    long minCpuNanos = (long) (MIN_CPU_SHARE * (System.nanoTime() - startNanos));
    adjustLimit(cpuClock.getCurrentThreadCpuTime() - startCpuNanos < minCpuNanos);
  }

  private synchronized void adjustLimit(boolean hasWaited) {
    limit = Math.clamp(limit + (hasWaited ? -1 : LIMIT_INCREMENT), getMinLimit(), maxLimit);
  }

  private int getMinLimit() {
    return Math.ceilDiv(maxLimit, MIN_LIMIT_DIVISOR);
  }
}
