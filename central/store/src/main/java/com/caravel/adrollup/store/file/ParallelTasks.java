package com.caravel.adrollup.store.file;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets a background job use idle background threads. The job's own thread runs tasks too, and waits
 * only for those that other threads have started, so jobs cannot deadlock, and the simulation's one
 * thread can run them.
 *
 * @param cancellationCheck runs before each task, and throws to end the job
 */
public record ParallelTasks(EventLoop loop, int threadCount, Runnable cancellationCheck) {
  /** A task for one item. */
  @FunctionalInterface
  public interface Action<T> {
    void processItem(T item) throws IOException;
  }

  /** Returns an instance that may use every background thread. */
  public static ParallelTasks withAllThreads(EventLoop loop, Runnable cancellationCheck) {
    return new ParallelTasks(loop, loop.getParallelism(WorkerPool.BACKGROUND), cancellationCheck);
  }

  /** Applies action to each item. Returns or throws only once no task is running. */
  public <T> void processAll(List<T> items, Action<T> action) throws IOException {
    Batch<T> batch = new Batch<>(this, items, action);
    for (int index = 1; index < Math.min(items.size(), threadCount); index++) {
      batch.startWorker();
    }
    batch.runToCompletion();
  }

  private static final class Batch<T> {
    private final ParallelTasks owner;
    private final Queue<T> pendingItems;
    private final Action<T> action;
    private final Phaser runningWorkers = new Phaser(1);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Batch(ParallelTasks owner, List<T> items, Action<T> action) {
      this.owner = owner;
      this.action = action;
      pendingItems = new ConcurrentLinkedQueue<>(items);
    }

    /** A worker returns to the pool's queue after each task, so that other jobs get their turn. */
    void startWorker() {
      var _ =
          owner
              .loop()
              .offload(
                  WorkerPool.BACKGROUND,
                  () -> {
                    runningWorkers.register();
                    try {
                      runNextTask();
                    } finally {
                      runningWorkers.arriveAndDeregister();
                    }
                    if (!pendingItems.isEmpty()) {
                      startWorker();
                    }
                    return true;
                  });
    }

    void runToCompletion() throws IOException {
      try {
        while (!pendingItems.isEmpty()) {
          runNextTask();
        }
      } finally {
        runningWorkers.arriveAndAwaitAdvance();
      }
      switch (failure.get()) {
        case null -> {}
        case IOException e -> throw e;
        case RuntimeException e -> throw e;
        case Throwable e -> throw new IllegalStateException("A parallel task failed", e);
      }
    }

    private void runNextTask() throws IOException {
      T item = pendingItems.poll();
      try {
        if (item != null) {
          owner.cancellationCheck().run();
          action.processItem(item);
        }
      } catch (IOException | RuntimeException | Error e) {
        failure.compareAndSet(null, e);
        pendingItems.clear();
        throw e;
      }
    }
  }
}
