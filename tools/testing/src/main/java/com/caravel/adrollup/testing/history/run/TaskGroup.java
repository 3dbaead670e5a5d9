package com.caravel.adrollup.testing.history.run;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of tasks at once. Closing waits for them and throws the first failure. */
final class TaskGroup implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final Semaphore permits;

  TaskGroup(int maxTaskCount) {
    permits = new Semaphore(maxTaskCount);
  }

  /** Blocks while maxTaskCount tasks are running. */
  void startTask(Task task) throws InterruptedException {
    permits.acquire();
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            firstFailure.compareAndSet(null, e);
          } finally {
            permits.release();
          }
        });
  }

  /** Starts a task that runs step after each interval, while isActive. */
  void repeatTask(Duration interval, BooleanSupplier isActive, Task step)
      throws InterruptedException {
    startTask(
        () -> {
          long dueNanos = System.nanoTime() + interval.toNanos();
          for (; isActive.getAsBoolean(); Thread.sleep(POLL_INTERVAL)) {
            if (System.nanoTime() - dueNanos >= 0) {
              step.run();
              dueNanos = System.nanoTime() + interval.toNanos();
            }
          }
        });
  }

  boolean hasFailed() {
    return firstFailure.get() != null;
  }

  @Override
  public void close() throws IOException {
    executor.close();
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw failure instanceof IOException cause ? cause : new IOException(failure);
    }
  }
}
