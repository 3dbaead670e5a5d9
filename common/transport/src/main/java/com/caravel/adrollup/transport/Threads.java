package com.caravel.adrollup.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * Starts the threads of a node's blocking code, and performs their timed waits, so that a
 * simulation can schedule them. Such code may use any wait without a timeout, but must not block
 * while it holds a monitor or an unfair lock. Thread-safe.
 */
public interface Threads {

  /** What a thread mostly does. */
  enum Kind {
    /** It waits for other nodes or threads. */
    WAITING,
    /** It scans or transfers files. */
    COMPUTING,
    /** Like {@link #COMPUTING}, for work that no client waits for. */
    BACKGROUND
  }

  /** Returns a factory of daemon threads. */
  ThreadFactory createFactory(String name, Kind kind);

  void sleep(long durationMs) throws InterruptedException;

  /** Returns whether future has succeeded or failed within timeoutMs. */
  boolean awaitCompletion(CompletableFuture<?> future, long timeoutMs) throws InterruptedException;

  /** Returns an executor that starts a thread for each task. Closing it waits for those. */
  default ExecutorService createPerTaskExecutor(String name) {
    return Executors.newThreadPerTaskExecutor(createFactory(name, Kind.WAITING));
  }

  /** Runs task on a new thread of {@link Kind#WAITING}. */
  default void startThread(String name, Runnable task) {
    createFactory(name, Kind.WAITING).newThread(task).start();
  }
}
