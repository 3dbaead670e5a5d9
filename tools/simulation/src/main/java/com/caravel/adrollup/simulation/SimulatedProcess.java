package com.caravel.adrollup.simulation;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loop of one process. An offloaded task runs whole, between two random delays. */
final class SimulatedProcess implements EventLoop {
  private static final int SLOW_TASK_PERIOD = 50;
  private static final int SLOW_TASK_MAX_DELAY_MS = 40;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Consumer<Throwable> haltListener;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable taskListener;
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
    CompletableFuture<T> result = new CompletableFuture<>();
    startWorkerTask(pool, () -> schedule(drawDelayMs(), Futures.callDeferred(task, result)));
    return result;
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return 2;
  }

  @Override
  public void halt(Throwable cause) {
    if (alive) {
      kill();
      // A separate task, so that no future captures what the listener throws.
      scheduler.schedule(0, () -> haltListener.accept(cause));
    }
  }

  boolean isAlive() {
    return alive;
  }

  void kill() {
    alive = false;
    readyTasks.clear();
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      readyTasks.forEach(_ -> scheduler.schedule(0, this::runReadyTask));
    }
  }

  void setDiskStalled(boolean diskStalled) {
    this.diskStalled = diskStalled;
    stalledDiskTasks.forEach(task -> startWorkerTask(WorkerPool.DISK, task));
    stalledDiskTasks.clear();
  }

  long getDiskDelayMs() {
    return stalledDiskTasks.isEmpty() ? 0 : scheduler.getTimeMs() - firstStalledTaskMs;
  }

  private void startWorkerTask(WorkerPool pool, Runnable task) {
    schedule(
        drawDelayMs(),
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

  private void runReadyTask() {
    try {
      if (!paused && !readyTasks.isEmpty()) {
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
