package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** An event loop that adds up the CPU time of the tasks that it offloads. */
final class MeteredLoop extends ForwardingLoop {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder cpuNanos = new LongAdder();
  private final Phaser runningTasks = new Phaser(1);

  MeteredLoop(EventLoop loop) {
    super(loop);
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
    return delegate.offload(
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
}
