package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** An event loop that adds up the CPU time of the tasks that it offloads. */
final class MeteredLoop implements EventLoop {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EventLoop loop;
  private final LongAdder cpuNanos = new LongAdder();
  private final Phaser runningTasks = new Phaser(1);

  MeteredLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Waits for the running tasks, and returns the CPU seconds since the previous call. */
  double takeCpuSeconds() {
    runningTasks.arriveAndAwaitAdvance();
    return cpuNanos.sumThenReset() / 1e9;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    runningTasks.register();
    return loop.offload(
        pool,
        () -> {
          long startNanos = THREADS.getCurrentThreadCpuTime();
          try {
            return task.call();
          } finally {
            cpuNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
            runningTasks.arriveAndDeregister();
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return loop.schedule(delayMs, task);
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return loop.getParallelism(pool);
  }

  @Override
  public void halt(Throwable cause) {
    loop.halt(cause);
  }
}
