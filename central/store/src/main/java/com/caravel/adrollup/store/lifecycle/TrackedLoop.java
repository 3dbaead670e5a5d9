package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An event loop that counts the unfinished tasks submitted through it, except timers. */
final class TrackedLoop extends ForwardingLoop {
  private final AtomicInteger taskCount = new AtomicInteger();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private volatile boolean draining;

  TrackedLoop(EventLoop delegate) {
    super(delegate);
  }

  /** Completes once all tasks, and those that their callbacks submit, have ended. */
  CompletableFuture<Boolean> drainTasks() {
    draining = true;
    delegate.execute(this::completeIfIdle);
    return drained.copy();
  }

  @Override
  public void execute(Runnable task) {
    taskCount.incrementAndGet();
    delegate.execute(
        () -> {
          try {
            task.run();
          } finally {
            finishTask();
          }
        });
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    taskCount.incrementAndGet();
    CompletableFuture<T> result = delegate.offload(pool, task);
    var _ = result.whenComplete((_, _) -> finishTask());
    return result;
  }

  private void finishTask() {
    if (taskCount.decrementAndGet() == 0 && draining) {
      // The task's other callbacks run first, and may submit more tasks.
      delegate.execute(this::completeIfIdle);
    }
  }

  private void completeIfIdle() {
    if (taskCount.get() == 0) {
      drained.complete(true);
    }
  }
}
