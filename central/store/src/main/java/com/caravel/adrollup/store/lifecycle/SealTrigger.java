package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.compaction.DayAge;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;

/** Decides when a day is due for sealing. For the event loop only. */
final class SealTrigger {
  /**
   * A backfill that adds this share to a day is sealed once it ends. Pauses can thus cost nine
   * seals in all.
   */
  private static final double MIN_BACKFILL_GROWTH = 1.0 / 8;

  /** The same for a day that is no larger than a merge, and so is sealed in seconds. */
  private static final double MIN_SMALL_DAY_GROWTH = 1.0 / 256;

  /**
   * While a backfill continues, a day that it has doubled is sealed after this share of a stability
   * period.
   */
  private static final double BACKFILL_PERIOD_COUNT = 0.3;

  private final StoreState state;
  private final CompactionJobSelector selector;

  /** The monotonic time from which all closed days are idle. */
  private long backfillIdleTimeMs;

  private boolean isEnabled;

  SealTrigger(StoreState state, CompactionJobSelector selector) {
    this.state = state;
    this.selector = selector;
  }

  /** No day is due before this call. */
  void enable() {
    isEnabled = true;
  }

  /** Records that partitions were just flushed or imported. */
  void recordPartitions(List<Partition> partitions) {
    if (partitions.stream()
        .anyMatch(partition -> selector.getDayAge(partition.getDayStartMs(), 0).isClosed())) {
      backfillIdleTimeMs =
          state.getMonotonicMs()
              + DayActivity.IDLE_INTERVAL_COUNT * state.getLimits().flushIntervalMs();
    }
  }

  /** Returns whether the day will be due as soon as the present backfill ends. */
  boolean awaitsBackfill(long dayStartMs) {
    return isEnabled
        && selector.getDayAge(dayStartMs, 0).isClosed()
        && selector.expectsServingTables(dayStartMs)
        && computeGrowth(dayStartMs) >= getMinBackfillGrowth(dayStartMs);
  }

  boolean isSealDue(long dayStartMs, DayAge age, boolean idle) {
    // An archived day is not sealed again, so waiting for more stability would gain nothing.
    boolean isFinal =
        idle
            && age.isClosed()
            && (selector.isArchiveDue(dayStartMs) || isBackfillComplete(dayStartMs, age));
    return isEnabled
        && state
            .getLimits()
            .compactionPolicy()
            .isSealDue(selector.listSealable(dayStartMs), isFinal ? DayAge.FINAL : age, idle);
  }

  /**
   * Returns whether a closed day should be sealed before it is stable, because its serving tables
   * wait for that. Senders reach a day at different times, so it is not enough that the day itself
   * is idle.
   */
  private boolean isBackfillComplete(long dayStartMs, DayAge age) {
    double growth = computeGrowth(dayStartMs);
    return selector.expectsServingTables(dayStartMs)
        && ((growth >= getMinBackfillGrowth(dayStartMs)
                && state.getMonotonicMs() >= backfillIdleTimeMs)
            || (growth >= 1 && age.stablePeriodCount() >= BACKFILL_PERIOD_COUNT));
  }

  private double getMinBackfillGrowth(long dayStartMs) {
    return Partition.countRows(selector.listSealable(dayStartMs))
            <= state.getLimits().compactionPolicy().maxSegmentRows()
        ? MIN_SMALL_DAY_GROWTH
        : MIN_BACKFILL_GROWTH;
  }

  /** Returns the ratio of the day's unsealed rows to its sealed ones. */
  private double computeGrowth(long dayStartMs) {
    List<Partition> day = selector.listSealable(dayStartMs);
    long sealedRowCount = Partition.countRows(day.stream().filter(Partition::isSealed).toList());
    return (double) (Partition.countRows(day) - sealedRowCount) / Math.max(1, sealedRowCount);
  }
}
