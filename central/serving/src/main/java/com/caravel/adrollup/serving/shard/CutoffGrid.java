package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.StoreSettings;

/**
 * The times of saving at which open days are divided. Every node derives them from the settings, so
 * none has to announce one. Recent cutoffs are one period apart, earlier ones 15 periods, and the
 * rest 180.
 *
 * @param periodMs 0 if open days have no tables
 */
public record CutoffGrid(long periodMs, long maxLatenessMs) {
  /** The widths of the intervals in periods, from the widest. Each divides the one before it. */
  private static final long[] PERIOD_COUNTS = {180, 15, 1};

  /**
   * An interval is joined this many periods after its end, so that its last part gets tables first.
   */
  private static final int JOIN_DELAY_PERIOD_COUNT = 2;

  /** A closed day keeps its cutoffs for this many periods, in which its sealed tables are built. */
  private static final int HANDOVER_PERIOD_COUNT = 720;

  public static CutoffGrid fromSettings(Settings settings) {
    return new CutoffGrid(
        settings.getMillis(StoreSettings.CUTOFF_PERIOD),
        settings.getMillis(CommonSettings.MAX_LATENESS));
  }

  public boolean isEnabled() {
    return periodMs > 0;
  }

  /** Returns the last cutoff of a day, which follows the saving of all its live events. */
  public long getFinalCutoffMs(long dayStartMs) {
    return roundDown(dayStartMs + TableKey.DAY_MS + maxLatenessMs, periodMs) + 2 * periodMs;
  }

  /** Returns whether a day has been closed for too long at {@code nowMs} to keep its cutoffs. */
  public boolean isRetired(long dayStartMs, long nowMs) {
    return !isEnabled() || nowMs > getFinalCutoffMs(dayStartMs) + HANDOVER_PERIOD_COUNT * periodMs;
  }

  /** Returns the latest cutoff that is at most {@code timeMs}. */
  long roundToPeriod(long timeMs) {
    return roundDown(timeMs, periodMs);
  }

  /**
   * Returns the first cutoff after {@code timeMs} that a replica keeps once it has reached {@code
   * latestCutoffMs}. It keeps those in the present and the previous interval of the next width.
   */
  long findKeptCutoffMs(long timeMs, long latestCutoffMs) {
    int level = 0;
    while (level + 1 < PERIOD_COUNTS.length
        && timeMs >= roundDown(latestCutoffMs, getWidthMs(level)) - getWidthMs(level)) {
      level++;
    }
    return findEndMs(timeMs, level);
  }

  /**
   * Returns whether a replica at {@code latestCutoffMs} has {@code cutoffMs}, or that is the start.
   */
  boolean isKept(long cutoffMs, long latestCutoffMs) {
    return isEnabled()
        && (cutoffMs == SavedRange.START_MS
            || (cutoffMs <= latestCutoffMs
                && findKeptCutoffMs(cutoffMs - 1, latestCutoffMs) == cutoffMs));
  }

  /**
   * Returns the end of the widest interval that contains {@code timeMs} and may be joined at {@code
   * latestCutoffMs}, or else of its period.
   */
  public long findJoinedEndMs(long timeMs, long latestCutoffMs) {
    return findEndMs(timeMs, findJoinedLevel(timeMs, latestCutoffMs));
  }

  /** Returns whether {@code cutoffMs} is too close to {@code latestCutoffMs} to end a join. */
  public boolean isRecent(long cutoffMs, long latestCutoffMs) {
    return cutoffMs + JOIN_DELAY_PERIOD_COUNT * periodMs > latestCutoffMs;
  }

  private int findJoinedLevel(long timeMs, long latestCutoffMs) {
    int level = 0;
    while (level + 1 < PERIOD_COUNTS.length && isRecent(findEndMs(timeMs, level), latestCutoffMs)) {
      level++;
    }
    return level;
  }

  private long findEndMs(long timeMs, int level) {
    return roundDown(timeMs, getWidthMs(level)) + getWidthMs(level);
  }

  private long getWidthMs(int level) {
    return PERIOD_COUNTS[level] * periodMs;
  }

  private static long roundDown(long timeMs, long widthMs) {
    return timeMs - Math.floorMod(timeMs, widthMs);
  }
}
