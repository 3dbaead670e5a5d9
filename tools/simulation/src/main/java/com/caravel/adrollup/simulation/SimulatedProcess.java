package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Threads;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of one process. An offloaded task waits for a worker and for its {@link
 * TaskCosts}, and then runs whole, between two random delays.
 */
final class SimulatedProcess implements EventLoop {
  static final int WORKER_COUNT = 2;

  private static final int SLOW_TASK_PERIOD = 50;
  private static final int SLOW_TASK_MAX_DELAY_MS = 40;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Consumer<Throwable> haltListener;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable taskListener;
  private final Map<WorkerPool, double[]> workerIdleTimesMsByPool = new EnumMap<>(WorkerPool.class);

  private TaskCosts costs = TaskCosts.NONE;
  private double loopIdleTimeMs;
  private boolean awaitingLoop;
  private boolean alive = true;
  private boolean paused;
  private final List<Runnable> stalledDiskTasks = new ArrayList<>();
  private boolean diskStalled;
  private long firstStalledTaskMs;

  SimulatedProcess(
      Scheduler scheduler,
      SplittableRandom random,
      Consumer<Throwable> haltListener,
      Runnable taskListener) {
    this.taskListener = taskListener;
    this.scheduler = scheduler;
    this.random = random;
    this.haltListener = haltListener;
  }

  @Override
  public void execute(Runnable task) {
    scheduler.schedule(0, () -> enqueueTask(task));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    // The flag also cancels a task that became due during a pause.
    AtomicBoolean cancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!cancelled.get()) {
            task.run();
          }
        };
    Timer timer = scheduler.schedule(delayMs, () -> enqueueTask(guardedTask));
    return () -> {
      cancelled.set(true);
      timer.cancel();
    };
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    return offloadMeasured(pool, 0, _ -> {}, task);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offloadMeasured(
      WorkerPool pool, long inputBytes, LongConsumer durationListener, Callable<T> task) {
    long durationNanos = (long) (costs.computeWorkerMs(pool, inputBytes) * 1e6);
    CompletableFuture<T> result = new CompletableFuture<>();
    startWorkerTask(
        pool,
        inputBytes,
        () -> {
          durationListener.accept(durationNanos);
          schedule(drawDelayMs(), Futures.callDeferred(task, result));
        });
    return result;
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return WORKER_COUNT;
  }

  @Override
  public void halt(Throwable cause) {
    if (alive) {
      kill();
      // A separate task, so that no future captures what the listener throws.
      scheduler.schedule(0, () -> haltListener.accept(cause));
    }
  }

  @Override
  public Threads getThreads() {
    return new SimulatedThreads(this);
  }

  boolean isAlive() {
    return alive;
  }

  void kill() {
    alive = false;
    readyTasks.clear();
  }

  void setCosts(TaskCosts costs) {
    this.costs = costs;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      readyTasks.forEach(_ -> scheduler.schedule(0, this::runReadyTask));
    }
  }

  void setDiskStalled(boolean diskStalled) {
    this.diskStalled = diskStalled;
    stalledDiskTasks.forEach(task -> startWorkerTask(WorkerPool.DISK, 0, task));
    stalledDiskTasks.clear();
  }

  long getDiskDelayMs() {
    return stalledDiskTasks.isEmpty() ? 0 : scheduler.getTimeMs() - firstStalledTaskMs;
  }

  /** Occupies the worker that is idle first, and returns the time until it has finished. */
  private long reserveWorker(WorkerPool pool, long inputBytes) {
    double[] idleTimesMs =
        workerIdleTimesMsByPool.computeIfAbsent(pool, _ -> new double[WORKER_COUNT]);
    Arrays.sort(idleTimesMs);
    idleTimesMs[0] =
        Math.max(idleTimesMs[0], getElapsedMs()) + costs.computeWorkerMs(pool, inputBytes);
    return (long) (idleTimesMs[0] - getElapsedMs());
  }

  private double getElapsedMs() {
    return (double) (scheduler.getTimeMs() - Simulation.START_TIME_MS);
  }

  private void startWorkerTask(WorkerPool pool, long inputBytes, Runnable task) {
    schedule(
        reserveWorker(pool, inputBytes) + drawDelayMs(),
        () -> {
          if (diskStalled && pool == WorkerPool.DISK) {
            if (stalledDiskTasks.isEmpty()) {
              firstStalledTaskMs = scheduler.getTimeMs();
            }
            stalledDiskTasks.add(task);
          } else {
            task.run();
          }
        });
  }

  private int drawDelayMs() {
    return random.nextInt(random.nextInt(SLOW_TASK_PERIOD) == 0 ? SLOW_TASK_MAX_DELAY_MS : 2);
  }

  private void enqueueTask(Runnable task) {
    if (alive) {
      readyTasks.add(task);
      runReadyTask();
    }
  }

  /** The clock has whole milliseconds, so the loop runs tasks until they have cost one. */
  private void runReadyTask() {
    long busyMs = (long) (loopIdleTimeMs - getElapsedMs());
    if (busyMs > 0 && !awaitingLoop) {
      awaitingLoop = true;
      scheduler.schedule(busyMs, this::resumeLoop);
    }
    if (!awaitingLoop) {
      runNextTask();
    }
  }

  private void resumeLoop() {
    awaitingLoop = false;
    while (!awaitingLoop && !paused && !readyTasks.isEmpty()) {
      runReadyTask();
    }
  }

  private void runNextTask() {
    try {
      if (!paused && !readyTasks.isEmpty()) {
        loopIdleTimeMs = Math.max(loopIdleTimeMs, getElapsedMs()) + costs.loopTaskMs();
        readyTasks.remove().run();
      }
    } catch (RuntimeException e) {
      halt(e);
    }
    if (alive) {
      taskListener.run();
    }
  }
}
