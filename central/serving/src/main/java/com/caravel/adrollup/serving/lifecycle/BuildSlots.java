package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Admits a node's builds, verifications and copies, by their number and their heap. Those that
 * extend open days have slots of their own, so that no backlog delays them. Confined to the event
 * loop.
 */
final class BuildSlots {
  private static final int LANE_COUNT = 2;

  /** The heap of a job apart from its dictionaries. */
  private static final long FIXED_BYTES = 8 << 20;

  /** Covers the dictionaries of events of which every fifth has a new placement. */
  private static final long BYTES_PER_ROW = 48;

  private final long maxBytes = MemoryBudget.TABLE_BUILDS.getBytes();
  private final int maxJobCount;
  private final int[] jobCounts = new int[LANE_COUNT];
  private final EventLoop loop;

  /** The jobs of both lanes, and their helpers. */
  private final AtomicInteger threadCount = new AtomicInteger();

  private long usedBytes;

  BuildSlots(EventLoop loop) {
    this.loop = loop;
    maxJobCount = Math.max(1, loop.getParallelism(WorkerPool.TABLE_BUILD) / LANE_COUNT);
  }

  /** Returns the heap with which a job on {@code assignment} should start. */
  long estimateHeapBytes(Assignment assignment) {
    return assignment.needsWholeBudget()
        ? maxBytes
        : Math.min(maxBytes / 2, FIXED_BYTES + BYTES_PER_ROW * assignment.goal.rowCount());
  }

  /** Takes a slot if one is free. The first job of each lane is admitted whatever its size. */
  boolean tryAcquire(boolean isNewest, long heapBytes) {
    int lane = isNewest ? 1 : 0;
    if (jobCounts[lane] > 0
        && (jobCounts[lane] == maxJobCount || usedBytes + heapBytes > maxBytes)) {
      return false;
    }
    jobCounts[lane]++;
    threadCount.incrementAndGet();
    usedBytes += heapBytes;
    return true;
  }

  void release(boolean isNewest, long heapBytes) {
    jobCounts[isNewest ? 1 : 0]--;
    threadCount.decrementAndGet();
    usedBytes -= heapBytes;
  }

  /**
   * Runs part of a job on a further thread if few are busy, and otherwise drops it. Thread-safe.
   */
  void offerHelper(Runnable task) {
    if (threadCount.incrementAndGet() > maxJobCount) {
      threadCount.decrementAndGet();
      return;
    }
    var _ =
        loop.offload(
            WorkerPool.TABLE_BUILD,
            () -> {
              try {
                task.run();
              } finally {
                threadCount.decrementAndGet();
              }
              return true;
            });
  }
}
