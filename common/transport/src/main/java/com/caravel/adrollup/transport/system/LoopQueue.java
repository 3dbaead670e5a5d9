package com.caravel.adrollup.transport.system;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * The ready tasks of an event loop. They run one at a time and in order, on the loop's thread or on
 * a thread that would otherwise wake it (journal/site-hand-offs.md). Thread-safe.
 */
final class LoopQueue {
  /** The time after which a thread starts no further task, so that timers and its own work run. */
  private static final long TIME_SLICE_NANOS = 1_000_000;

  private final Executor loopThread;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** Whether a thread is running tasks, or loopThread has been asked to. */
  private boolean isOwned;

  LoopQueue(Executor loopThread) {
    this.loopThread = loopThread;
  }

  /** Queues task, which must not throw. It never runs within this call. */
  void queueTask(Runnable task) {
    if (addTask(task)) {
      loopThread.execute(this::runTasks);
    }
  }

  /** Works like {@link #queueTask}, but runs task and its successors here if the loop is idle. */
  void runOrQueueTask(Runnable task) {
    if (addTask(task)) {
      runTasks();
    }
  }

  /** Returns whether the caller has become the owner. */
  private synchronized boolean addTask(Runnable task) {
    tasks.add(task);
    boolean wasOwned = isOwned;
    isOwned = true;
    return !wasOwned;
  }

  private void runTasks() {
    long startNanos = System.nanoTime();
    while (retainIfNotEmpty()) {
      if (System.nanoTime() - startNanos > TIME_SLICE_NANOS) {
        loopThread.execute(this::runTasks);
        return;
      }
      takeTask().run();
    }
  }

  private synchronized boolean retainIfNotEmpty() {
    isOwned = !tasks.isEmpty();
    return isOwned;
  }

  private synchronized Runnable takeTask() {
    return tasks.remove();
  }
}
