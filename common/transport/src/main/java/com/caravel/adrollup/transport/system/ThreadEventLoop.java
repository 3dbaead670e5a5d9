package com.caravel.adrollup.transport.system;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production event loop and its worker pools. Idle workers exit. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
  private static final int DISK_THREAD_COUNT = 16;
  private static final int MIN_ARCHIVE_THREAD_COUNT = 16;
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final ScheduledThreadPoolExecutor loopExecutor;
  private final LoopQueue readyTasks;

  /** Asking the JVM reads the control group's files. */
  private final int coreCount = Runtime.getRuntime().availableProcessors();

  private final boolean runsOnCallers;
  private final Map<WorkerPool, Executor> workers = new EnumMap<>(WorkerPool.class);
  private final List<ExecutorService> threadPools = new ArrayList<>();
  private final Consumer<Throwable> haltAction;
  private final Set<Runnable> mappingErrorListeners = new CopyOnWriteArraySet<>();
  private final AtomicBoolean stopped = new AtomicBoolean();

  /** Starts a loop whose tasks all run on its own thread. */
  public ThreadEventLoop(Consumer<Throwable> haltAction) {
    this(haltAction, /* runsOnCallers= */ false);
  }

  /**
   * Starts the loop.
   *
   * @param haltAction ends the process; called at most once
   * @param runsOnCallers whether {@link #dispatch} and finished workers run an idle loop's tasks
   *     themselves. That saves a wake-up for each message and disk write, and suits a node whose
   *     loop tasks are all short. Longer ones would stall network threads and hold the workers that
   *     queries wait for (journal/site-hand-offs.md).
   */
  public ThreadEventLoop(Consumer<Throwable> haltAction, boolean runsOnCallers) {
    this.haltAction = haltAction;
    this.runsOnCallers = runsOnCallers;
    loopExecutor =
        new ScheduledThreadPoolExecutor(
            1, createThreadFactory("loop"), new ThreadPoolExecutor.DiscardPolicy());
    loopExecutor.setRemoveOnCancelPolicy(true);
    loopExecutor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    readyTasks = new LoopQueue(loopExecutor);
    for (WorkerPool pool : WorkerPool.values()) {
      ExecutorService threads = createThreadPool(pool);
      threadPools.add(threads);
      int threadCount = getParallelism(pool);
      workers.put(
          pool,
          pool == WorkerPool.LOW_PRIORITY_QUERY
              ? new IdleCoreExecutor(threads, threadCount)
              : new LimitedExecutor(threads, () -> threadCount));
    }
  }

  @Override
  public void execute(Runnable task) {
    readyTasks.queueTask(() -> runOrHalt(task));
  }

  @Override
  public void dispatch(Runnable task) {
    // A virtual thread can be descheduled for long, while it would hold the loop.
    if (runsOnCallers && !Thread.currentThread().isVirtual()) {
      readyTasks.runOrQueueTask(() -> runOrHalt(task));
    } else {
      execute(task);
    }
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    // A timer can be cancelled after it has expired, while its task waits in the queue.
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable guardedTask =
        () -> {
          if (!isCancelled.get()) {
            runOrHalt(task);
          }
        };
    if (delayMs <= 0) {
      readyTasks.queueTask(guardedTask);
      return () -> isCancelled.set(true);
    }
    ScheduledFuture<?> scheduled =
        loopExecutor.schedule(
            () -> readyTasks.runOrQueueTask(guardedTask), delayMs, TimeUnit.MILLISECONDS);
    return () -> {
      isCancelled.set(true);
      scheduled.cancel(false);
    };
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> offload(
      WorkerPool pool, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Executor completer = pool == WorkerPool.LOW_PRIORITY_QUERY ? this : this::dispatch;
    Objects.requireNonNull(workers.get(pool))
        .execute(() -> runOrHalt(() -> completer.execute(Futures.callDeferred(task, result))));
    return result;
  }

  @Override
  public void startTask(WorkerPool pool, Runnable task) {
    Objects.requireNonNull(workers.get(pool)).execute(() -> runOrHalt(task));
  }

  @Override
  public int getParallelism(WorkerPool pool) {
    return switch (pool) {
      case DISK -> DISK_THREAD_COUNT;
      case ARCHIVE -> Math.max(MIN_ARCHIVE_THREAD_COUNT, 2 * coreCount);
      case FOLD -> Math.max(2, coreCount);
      case QUERY, BULK_QUERY, LOW_PRIORITY_QUERY -> coreCount;
      // Half of these are for the newest rows of open days.
      case TABLE_BUILD -> 2 * Math.max(1, coreCount / 2);
      case TABLE_BACKLOG -> Math.max(1, coreCount / 2);
      case TABLE_EXPORT -> Math.max(2, coreCount / 2);
      case BACKGROUND -> Math.max(2, coreCount / 4);
    };
  }

  @Override
  public void halt(Throwable cause) {
    if (stopped.compareAndSet(false, true)) {
      try {
        if (isMappingError(cause)) {
          mappingErrorListeners.forEach(Runnable::run);
        }
      } finally {
        haltAction.accept(cause);
      }
    }
  }

  @Override
  public void addMappingErrorListener(Runnable listener) {
    mappingErrorListeners.add(listener);
  }

  @Override
  public void removeMappingErrorListener(Runnable listener) {
    mappingErrorListeners.remove(listener);
  }

  /** Discards pending tasks. Running ones are not interrupted, which would close their files. */
  @Override
  public void close() {
    stopped.set(true);
    loopExecutor.shutdown();
    threadPools.forEach(ExecutorService::shutdown);
  }

  private void runOrHalt(Runnable task) {
    try {
      if (!stopped.get()) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      halt(e);
    }
  }

  /** The JVM turns SIGBUS into an InternalError, which names neither file nor address. */
  private static boolean isMappingError(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof InternalError || isMappingError(failure.getCause()));
  }

  /**
   * A task goes to the thread that became idle last. A fixed pool would rotate through all of its
   * threads, and so run each task on a core with cold caches.
   */
  private static ExecutorService createThreadPool(WorkerPool pool) {
    ThreadFactory factory = createThreadFactory(pool.name().toLowerCase(Locale.ROOT));
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        IDLE_TIMEOUT_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        pool == WorkerPool.LOW_PRIORITY_QUERY || pool == WorkerPool.TABLE_BACKLOG
            ? new LowPriorityThreadFactory(factory)
            : factory,
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
  }
}
