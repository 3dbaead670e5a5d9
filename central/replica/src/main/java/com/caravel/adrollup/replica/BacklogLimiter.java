package com.caravel.adrollup.replica;

import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.atomic.LongAdder;

/**
 * Limits the rate at which a replica folds a backlog while it answers many queries
 * (journal/replay-pace.md). A replay could otherwise take every core, and leave a slower replica
 * behind. Event loop only, except for {@link #recordQuery}.
 */
final class BacklogLimiter {
  /** A backlog of this much time at the limit is folded at once, as after a change of mirror. */
  private static final long BURST_MS = 1_000;

  private static final long QUERY_WINDOW_MS = 2_000;
  private static final long MIN_QUERIES_PER_SECOND = 15;

  private final ReplicaContext context;
  private final Runnable resumeListener;
  private final LongAdder queryCount = new LongAdder();
  private long windowStartMs;
  private boolean limited;
  private boolean resumeScheduled;

  /** The time at which the rate allows all rows so far. */
  private double allowedAtMs = Double.NEGATIVE_INFINITY;

  BacklogLimiter(ReplicaContext context, Runnable resumeListener) {
    this.resumeListener = resumeListener;
    this.context = context;
    windowStartMs = context.getNowMs();
  }

  /** Thread-safe. */
  void recordQuery() {
    queryCount.increment();
  }

  /** Runs once per poll interval. */
  void runMaintenance() {
    long nowMs = context.getNowMs();
    if (nowMs - windowStartMs >= QUERY_WINDOW_MS) {
      limited =
          queryCount.sumThenReset() * 1_000 >= MIN_QUERIES_PER_SECOND * (nowMs - windowStartMs);
      windowStartMs = nowMs;
    }
  }

  /** Returns whether rowCount rows may be folded now. If not, the resume listener runs later. */
  boolean admitRows(long rowCount) {
    double delayMs = allowedAtMs - context.getNowMs();
    if (!limited || delayMs <= 0) {
      recordRows(rowCount);
      return true;
    }
    if (!resumeScheduled) {
      resumeScheduled = true;
      context
          .getLoop()
          .schedule(Math.min(QUERY_WINDOW_MS, (long) Math.ceil(delayMs)), this::resumeFolding);
    }
    return false;
  }

  private void resumeFolding() {
    resumeScheduled = false;
    resumeListener.run();
  }

  private void recordRows(long rowCount) {
    long nowMs = context.getNowMs();
    double rowsPerSecond =
        (double) context.environment().settings().get(ReplicaSettings.BACKLOG_RATE_PER_CORE)
            * context.getLoop().getParallelism(WorkerPool.FOLD);
    if (rowsPerSecond > 0) {
      // Rows beyond the limit that were folded while it did not apply delay nothing.
      allowedAtMs =
          nowMs
              + Math.clamp(allowedAtMs - nowMs, (double) -BURST_MS, 0)
              + 1e3 * rowCount / rowsPerSecond;
    }
  }
}
