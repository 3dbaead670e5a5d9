package com.caravel.adrollup.benchmarks.load;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Starts operations at a fixed, adjustable rate, whether or not earlier ones have ended.
 * Thread-safe.
 *
 * <p>At most maxConcurrency operations run at once. The schedule does not slip at that bound, so
 * the delay counts toward the latency of the operations that wait.
 */
public final class OpenLoop implements AutoCloseable {
  private static final long MAX_PARK_NANOS = 10_000_000;
  // Embedded databases plan queries on the calling thread and expect a native-sized stack.
  private static final long STACK_BYTES = 16 << 20;

  public interface Operation {
    void execute(long index, long scheduledNanos) throws InterruptedException;
  }

  private final ExecutorService workers;
  private final Thread scheduler;
  private final Semaphore permits;
  private final Operation operation;
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private volatile double ratePerSecond;

  /** Creates a loop whose rate is zero. */
  public OpenLoop(String name, int maxConcurrency, Operation operation) {
    this(name, maxConcurrency, Executors.newCachedThreadPool(createThreadFactory(name)), operation);
  }

  /** Creates a loop that runs its operations on workers, which it owns. */
  OpenLoop(String name, int maxConcurrency, ExecutorService workers, Operation operation) {
    this.operation = operation;
    permits = new Semaphore(maxConcurrency);
    this.workers = workers;
    scheduler = Thread.ofPlatform().daemon().name(name).start(this::scheduleOperations);
  }

  static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name(name + "-", 0).factory();
  }

  public void setRate(double operationsPerSecond) {
    ratePerSecond = operationsPerSecond;
  }

  /** Starts no more operations, and waits for those that are running. */
  public void drainOperations(Duration timeout) throws InterruptedException, TimeoutException {
    scheduler.interrupt();
    scheduler.join();
    workers.shutdown();
    if (!workers.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new TimeoutException(
          "%s operations still run after timeout=%s".formatted(scheduler.getName(), timeout));
    }
    if (failure.get() != null) {
      throw new IllegalStateException(scheduler.getName() + " operation failed", failure.get());
    }
  }

  @Override
  public void close() {
    scheduler.interrupt();
    workers.shutdownNow();
  }

  private void scheduleOperations() {
    long previousNanos = System.nanoTime();
    long index = 0;
    try {
      while (!Thread.interrupted()) {
        double rate = ratePerSecond;
        if (rate <= 0) {
          LockSupport.parkNanos(MAX_PARK_NANOS);
          previousNanos = System.nanoTime();
          continue;
        }
        long scheduledNanos = previousNanos + (long) (1e9 / rate);
        long delayNanos = scheduledNanos - System.nanoTime();
        if (delayNanos > 0) {
          LockSupport.parkNanos(Math.min(delayNanos, MAX_PARK_NANOS));
        } else {
          startOperation(index++, scheduledNanos);
          previousNanos = scheduledNanos;
        }
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      // Both mean that the loop was stopped.
    }
  }

  private void startOperation(long index, long scheduledNanos) throws InterruptedException {
    permits.acquire();
    workers.execute(
        () -> {
          try {
            operation.execute(index, scheduledNanos);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
          } finally {
            permits.release();
          }
        });
  }
}
