package com.caravel.adrollup.transport;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An event loop that passes each call to another, unless a subclass overrides it. */
public abstract class ForwardingLoop implements EventLoop {
  protected final EventLoop delegate;

  protected ForwardingLoop(EventLoop delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return delegate.schedule(delayMs, task);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    return delegate.offload(pool, task);
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return delegate.getParallelism(pool);
  }

  @Override
  public void halt(Throwable cause) {
    delegate.halt(cause);
  }

  @Override
  public Threads getThreads() {
    return delegate.getThreads();
  }
}
