package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a node's event loop and all of its worker pools on one thread, as on one core. */
final class SingleThreadLoop implements EventLoop, AutoCloseable {
  private final ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure);
  private final long threadId =
      CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), loop).join();

  double getCpuSeconds() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId) / 1e9;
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
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> Futures.callDeferred(task, result).run());
    return result;
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return 1;
  }

  @Override
  public void halt(Throwable cause) {
    loop.halt(cause);
  }

  @Override
  public void close() {
    loop.close();
  }
}
