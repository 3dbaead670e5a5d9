package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Admits a node's builds, verifications and copies, by their number and their heap, and runs their
 * work on a bounded number of threads. Jobs mostly wait for other nodes, so there are several for
 * each thread. Those that extend open days have a <i>lane</i> of their own, so that no backlog
 * delays them. In the other lane only one thread has normal priority, so a backlog neither slows
 * reports nor starves. Multi-day tables take long and only save time, so their lane has low
 * priority and half as many threads. While reports wait, each lane keeps only one thread and two
 * jobs. Confined to the event loop.
 */
final class BuildSlots {
  private static final int LANE_COUNT = 2;
  private static final int JOBS_PER_THREAD = 4;
  private static final int YIELDING_JOB_COUNT = 2;

  /** The heap of a job apart from its dictionaries and large pages. */
  private static final long FIXED_BYTES = 2 << 20;

  /** Covers the dictionaries of events of which every fifth has a new placement. */
  private static final long BUILD_BYTES_PER_ROW = 48;

  /** Covers the hashes of those values. */
  private static final long VERIFICATION_BYTES_PER_ROW = 6;

  /** Unless an attempt has shown otherwise, a build needs at least and at most these shares. */
  private static final int MIN_BUILD_DIVISOR = 32;

  private static final int MAX_BUILD_DIVISOR = 2;
  private static final int MAX_SUMMARY_DIVISOR = 6;

  /** The rows of all builds take this many times their heap in native memory, and then files. */
  private static final int NATIVE_BYTES_FACTOR = 5;

  private final long maxBytes = MemoryBudget.TABLE_BUILDS.getBytes();
  private final AtomicLong freeNativeBytes = new AtomicLong(NATIVE_BYTES_FACTOR * maxBytes);
  private final EventLoop loop;
  private final int laneThreadCount;
  private final Lane newestLane;
  private final Lane otherLane;
  private final Lane multiDayLane;

  /** The threads of all lanes, and their helpers. */
  private final AtomicInteger threadCount = new AtomicInteger();

  private final BooleanSupplier hasQueryBacklog;

  /** The value of {@link #hasQueryBacklog} when a task last started or ended, for the workers. */
  private volatile boolean isYielding;

  private long usedBytes;

  BuildSlots(EventLoop loop, BooleanSupplier hasQueryBacklog) {
    this.hasQueryBacklog = hasQueryBacklog;
    this.loop = loop;
    laneThreadCount = Math.max(1, loop.getParallelism(WorkerPool.TABLE_BUILD) / LANE_COUNT);
    int maxJobCount = JOBS_PER_THREAD * laneThreadCount;
    newestLane = new Lane(WorkerPool.TABLE_BUILD, WorkerPool.TABLE_BUILD, maxJobCount);
    otherLane = new Lane(WorkerPool.TABLE_BUILD, WorkerPool.TABLE_BACKLOG, maxJobCount);
    multiDayLane =
        new Lane(
            WorkerPool.TABLE_BACKLOG, WorkerPool.TABLE_BACKLOG, Math.ceilDiv(laneThreadCount, 2));
  }

  Lane getLane(TableKey key, DayLayout layout) {
    return key.isMultiDay() ? multiDayLane : layout.isNewest() ? newestLane : otherLane;
  }

  long estimateBuildBytes(Assignment assignment) {
    int maxDivisor = assignment.key.slot().isSummary() ? MAX_SUMMARY_DIVISOR : MAX_BUILD_DIVISOR;
    return assignment.needsWholeBudget()
        ? maxBytes
        : Math.clamp(
            FIXED_BYTES + BUILD_BYTES_PER_ROW * countDictionaryRows(assignment),
            maxBytes / MIN_BUILD_DIVISOR,
            maxBytes / maxDivisor);
  }

  long estimateCopyBytes(Assignment assignment, boolean isVerified) {
    return FIXED_BYTES
        + Math.min(
            maxBytes / MAX_SUMMARY_DIVISOR,
            isVerified ? 0 : VERIFICATION_BYTES_PER_ROW * countDictionaryRows(assignment));
  }

  /** Most values of a multi-day table's days repeat. */
  private static long countDictionaryRows(Assignment assignment) {
    return assignment.goal.rowCount() / Math.ceilDiv(assignment.key.dayCount(), 2);
  }

  /**
   * Runs part of a job on a further thread if few are busy, and otherwise drops it. Thread-safe.
   */
  private void offerHelper(WorkerPool pool, Runnable task) {
    if (threadCount.incrementAndGet() > laneThreadCount || isYielding) {
      threadCount.decrementAndGet();
      return;
    }
    var _ = runCounted(pool, Executors.callable(task, true));
  }

  /** Runs a task that {@link #threadCount} already includes. */
  private <T> CompletableFuture<T> runCounted(WorkerPool pool, Callable<T> task) {
    return loop.offload(
        pool,
        () -> {
          try {
            return task.call();
          } finally {
            threadCount.decrementAndGet();
          }
        });
  }

  /** The jobs of one priority. */
  final class Lane {
    private final WorkerPool firstPool;
    private final WorkerPool extraPool;
    private final int maxJobCount;

    /** Each gets whether it has the first thread. */
    private final Queue<CompletableFuture<Boolean>> waitingTasks = new ArrayDeque<>();

    private int jobCount;
    private int runningTaskCount;
    private boolean isFirstThreadBusy;

    /** {@code extraPool} has the lane's threads besides its first. */
    private Lane(WorkerPool firstPool, WorkerPool extraPool, int maxJobCount) {
      this.firstPool = firstPool;
      this.maxJobCount = maxJobCount;
      this.extraPool = extraPool;
    }

    /** Admits a job if there is room. The lane's first job is admitted whatever its size. */
    boolean tryAcquire(long heapBytes) {
      if (jobCount > 0
          && (jobCount == maxJobCount
              || (jobCount >= YIELDING_JOB_COUNT && hasQueryBacklog.getAsBoolean())
              || usedBytes + heapBytes > maxBytes)) {
        return false;
      }
      jobCount++;
      usedBytes += heapBytes;
      return true;
    }

    void release(long heapBytes) {
      jobCount--;
      usedBytes -= heapBytes;
    }

    /** Runs {@code task} on a worker, once the lane has a thread for it. */
    <T> CompletableFuture<T> runTask(Callable<T> task) {
      CompletableFuture<Boolean> turn = new CompletableFuture<>();
      CompletableFuture<T> result =
          turn.thenCompose(
              hasFirstThread ->
                  runCounted(hasFirstThread ? firstPool : extraPool, task)
                      .whenComplete(
                          (_, _) -> {
                            runningTaskCount--;
                            isFirstThreadBusy &= !hasFirstThread;
                            startNextTasks();
                          }));
      waitingTasks.add(turn);
      startNextTasks();
      return result;
    }

    AtomicLong getFreeNativeBytes() {
      return freeNativeBytes;
    }

    Executor getHelpers() {
      return task -> offerHelper(extraPool, task);
    }

    private void startNextTasks() {
      isYielding = hasQueryBacklog.getAsBoolean();
      while (runningTaskCount < (isYielding ? 1 : laneThreadCount) && !waitingTasks.isEmpty()) {
        runningTaskCount++;
        threadCount.incrementAndGet();
        boolean hasFirstThread = !isFirstThreadBusy;
        isFirstThreadBusy = true;
        waitingTasks.remove().complete(hasFirstThread);
      }
    }
  }
}
