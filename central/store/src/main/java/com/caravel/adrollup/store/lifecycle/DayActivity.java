package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.compaction.DayAge;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;

/**
 * When a UTC day that may need compaction received rows. Times are monotonic. For the event loop
 * only.
 */
final class DayActivity {
  /** A day is idle once no flush has written to it for this many flush intervals. */
  static final int IDLE_INTERVAL_COUNT = 2;

  /** The flush intervals in a stability period of {@link DayAge}. */
  private static final int PERIOD_INTERVAL_COUNT = 30;

  private final StoreState state;
  private long idleTimeMs = Long.MIN_VALUE;
  private long checkTimeMs = Long.MIN_VALUE;
  private long removalFailureTimeMs = Long.MIN_VALUE;
  private long growthTimeMs;
  private boolean isChecked;

  /** The rows added since growthTimeMs. */
  private long addedRowCount;

  /** The partitions that are kept apart until the day is sealed or has grown. */
  private List<Partition> reserved = List.of();

  DayActivity(StoreState state) {
    this.state = state;
    growthTimeMs = state.getMonotonicMs();
  }

  /** Records that the day got rowCount rows, with which it has dayRowCount. */
  void addRows(long rowCount, long dayRowCount) {
    idleTimeMs = state.getMonotonicMs() + IDLE_INTERVAL_COUNT * state.getLimits().flushIntervalMs();
    addedRowCount += rowCount;
    if (DayAge.isSignificantGrowth(addedRowCount, dayRowCount)) {
      addedRowCount = 0;
      reserved = List.of();
      growthTimeMs = state.getMonotonicMs();
    }
    cancelDeferral();
  }

  List<Partition> getReserved() {
    return reserved;
  }

  void setReserved(List<Partition> partitions) {
    reserved = partitions;
  }

  /** Records the end of an expiry or purge. After a failure, those of other days come first. */
  void recordRemoval(boolean succeeded) {
    removalFailureTimeMs = succeeded ? Long.MIN_VALUE : state.getMonotonicMs();
  }

  long getRemovalFailureTimeMs() {
    return removalFailureTimeMs;
  }

  boolean isIdle(long nowMs) {
    return idleTimeMs <= nowMs;
  }

  double countStablePeriods(long nowMs) {
    return ((double) nowMs - growthTimeMs) / getPeriodMs();
  }

  /**
   * Skips the day for one period, or briefly, because its only jobs are those that need more
   * stability.
   */
  void deferJobs(boolean isBrief) {
    checkTimeMs =
        state.getMonotonicMs()
            + (isBrief ? state.getLimits().flushIntervalMs() / 2 : getPeriodMs());
  }

  /** Skips the day, in which no job is waiting, until it changes or time has passed. */
  void setChecked(boolean checked) {
    isChecked = checked;
  }

  boolean isChecked() {
    return isChecked;
  }

  void cancelDeferral() {
    isChecked = false;
    checkTimeMs = Long.MIN_VALUE;
  }

  boolean isDeferred(long nowMs) {
    return checkTimeMs > nowMs;
  }

  private long getPeriodMs() {
    return PERIOD_INTERVAL_COUNT * state.getLimits().flushIntervalMs();
  }
}
