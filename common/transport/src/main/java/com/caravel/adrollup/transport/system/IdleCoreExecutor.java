package com.caravel.adrollup.transport.system;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * Runs as many tasks at a time as there are idle cores. A task that has waited for a core lowers
 * the limit, and one that has not waited raises it slowly. A wait for the disk or the collector
 * lowers it only to half of the threads. A low thread priority is not enough, because a woken
 * thread still waits for the running one's time slice. Thread-safe.
 */
final class IdleCoreExecutor implements Executor {
  private static final double MIN_CPU_SHARE = 0.9;
  private static final double LIMIT_INCREMENT = 0.1;
  private static final int MIN_LIMIT_DIVISOR = 16;

  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean HAS_STATISTICS = Files.isReadable(SCHEDULER_STATISTICS);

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
    long startDelayNanos = readRunQueueNanos();
    long startCpuNanos = cpuClock.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    task.run();
    long durationNanos = System.nanoTime() - startNanos;
    long waitNanos = durationNanos - (cpuClock.getCurrentThreadCpuTime() - startCpuNanos);
    long maxWaitNanos = (long) ((1 - MIN_CPU_SHARE) * durationNanos);
    if (waitNanos <= maxWaitNanos) {
      moveLimit(maxLimit);
    } else if (startDelayNanos < 0 || readRunQueueNanos() - startDelayNanos > maxWaitNanos) {
      moveLimit(getMinLimit());
    } else {
      moveLimit(Math.ceilDiv(maxLimit, 2));
    }
  }

  private synchronized void moveLimit(int targetLimit) {
    limit = Math.clamp((double) targetLimit, limit - 1, limit + LIMIT_INCREMENT);
  }

  /**
   * Returns the time for which the calling thread has waited for a core, or -1 if it is unknown.
   */
  private static long readRunQueueNanos() {
    try {
      return HAS_STATISTICS
          ? Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1])
          : -1;
    } catch (IOException _) {
      return -1;
    }
  }

  private int getMinLimit() {
    return Math.ceilDiv(maxLimit, MIN_LIMIT_DIVISOR);
  }
}
