package com.caravel.adrollup.transport;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sequence of tasks that owns a node's protocol state. They run one at a time, though not
 * always on one thread. All methods are thread-safe. A loop task must not block; one that throws
 * halts the node.
 */
public interface EventLoop extends Executor {
  /**
   * Works like {@link #execute}, but an idle loop may run task, and the tasks after it for about a
   * millisecond, within this call. The caller must hold no lock.
   */
  default void dispatch(Runnable task) {
    execute(task);
  }

  /** Runs task on the loop after delayMs of monotonic time. */
  Timer schedule(long delayMs, Runnable task);

  /**
   * Runs task on pool and completes the result on the loop. Tasks run in any order and must not
   * wait for each other. Each caller bounds the number of its outstanding tasks.
   */
  <T extends @Nullable Object> CompletableFuture<T> offload(WorkerPool pool, Callable<T> task);

  /**
   * Works like {@link #offload}, and passes the nanoseconds for which task ran to durationListener,
   * on any thread. The CPU time of task, with that of the work that follows from it, is
   * proportional to inputBytes; a simulation charges that time.
   */
  default <T extends @Nullable Object> CompletableFuture<T> offloadMeasured(
      WorkerPool pool, long inputBytes, LongConsumer durationListener, Callable<T> task) {
    return offload(
        pool,
        () -> {
          long startNanos = System.nanoTime();
          T result = task.call();
          durationListener.accept(System.nanoTime() - startNanos);
          return result;
        });
  }

  /** Runs task on pool, and halts the node if it throws. Its end need not wake the loop. */
  default void startTask(WorkerPool pool, Runnable task) {
    haltOnFailure(
        offload(
            pool,
            () -> {
              task.run();
              return true;
            }));
  }

  /** Returns the threads on which the node's blocking code runs. */
  default Threads getThreads() {
    return SystemThreads.INSTANCE;
  }

  /** Returns the number of tasks that pool runs at the same time. */
  int getParallelism(WorkerPool pool);

  /** Stops the node as a crash would, after a failure such as an fsync error. */
  void halt(Throwable cause);

  /**
   * Runs listener, which may block, just before the node halts because a page of a mapped file was
   * unreadable. The JVM reports that some time after the access has returned arbitrary bytes, so
   * the process cannot continue. Only real mappings fail in this way.
   */
  default void addMappingErrorListener(Runnable listener) {}

  default void removeMappingErrorListener(Runnable listener) {}

  /** Ends a chain of futures: halts the node if future fails, so that no exception is dropped. */
  default void haltOnFailure(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                halt(Futures.unwrap(failure));
              }
            });
  }
}
