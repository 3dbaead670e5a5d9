package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.Threads;
import com.caravel.adrollup.transport.Timer;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Virtual threads whose scheduler is a simulated process. Each runs on the simulation's own thread
 * until it blocks, and continues in a later task, so a seed determines their order. They stop with
 * the process. This needs the JVM options {@link #JVM_OPTIONS}.
 */
final class SimulatedThreads implements Threads {
  /**
   * The JDK has no public scheduler parameter, and would retain the threads of killed processes.
   */
  private static final String JVM_OPTIONS =
      "--add-opens java.base/java.lang=ALL-UNNAMED -Djdk.trackAllThreads=false";

  private static final long LOCK_TIMEOUT_MS = 60_000;

  private final SimulatedProcess process;

  SimulatedThreads(SimulatedProcess process) {
    this.process = process;
  }

  @Override
  public ThreadFactory createFactory(String name, Kind kind) {
    return task -> new ThreadScheduler(name, task).thread;
  }

  @Override
  public void sleep(long durationMs) throws InterruptedException {
    var _ = awaitCompletion(new CompletableFuture<>(), durationMs);
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, long timeoutMs)
      throws InterruptedException {
    CountDownLatch ended = new CountDownLatch(1);
    Timer timer = process.schedule(timeoutMs, ended::countDown);
    var _ = future.whenComplete((_, _) -> ended.countDown());
    ended.await();
    timer.cancel();
    return future.isDone();
  }

  private static Thread.Builder createBuilder(Executor scheduler) {
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      throw new IllegalStateException("Simulated threads need the JVM options " + JVM_OPTIONS, e);
    }
  }

  /** The scheduler of one thread. */
  private final class ThreadScheduler implements Executor {
    private final Thread thread;
    private final BlockingQueue<Runnable> immediateContinuations = new LinkedBlockingQueue<>();
    private volatile boolean isRunning;

    ThreadScheduler(String name, Runnable task) {
      thread =
          createBuilder(this)
              .name(name)
              .uncaughtExceptionHandler((_, failure) -> process.halt(failure))
              .unstarted(task);
    }

    @Override
    public void execute(Runnable continuation) {
      if (isRunning) {
        immediateContinuations.add(continuation);
      } else {
        process.execute(() -> runUntilParked(continuation));
      }
    }

    private void runUntilParked(Runnable continuation) {
      isRunning = true;
      continuation.run();
      for (Runnable next = pollContinuation(); next != null; next = pollContinuation()) {
        next.run();
      }
      isRunning = false;
    }

    /** A signalled worker of a pool queues for the lock behind other threads of its process. */
    private boolean isInsideCondition() {
      return Arrays.stream(thread.getStackTrace())
          .anyMatch(frame -> frame.getClassName().endsWith("$ConditionObject"));
    }

    /**
     * Returns null once the thread has ended, or waits for the simulation. A monitor or an unfair
     * lock is a library's, which another simulation holds, so no simulated time may pass meanwhile.
     */
    private @Nullable Runnable pollContinuation() {
      Object blocker = LockSupport.getBlocker(thread);
      boolean awaitsUnfairLock =
          blocker != null
              && blocker.getClass().getName().endsWith("Lock$NonfairSync")
              && !isInsideCondition();
      Thread.State state = thread.getState();
      if (!awaitsUnfairLock && state != Thread.State.BLOCKED && state != Thread.State.RUNNABLE) {
        return null;
      }
      try {
        return Objects.requireNonNull(
            immediateContinuations.poll(LOCK_TIMEOUT_MS, TimeUnit.MILLISECONDS),
            () ->
                "A simulated thread has blocked on a monitor or an unfair lock: "
                    + List.of(thread.getStackTrace()));
      } catch (InterruptedException e) {
        throw new IllegalStateException("The simulation was interrupted", e);
      }
    }
  }
}
