package com.caravel.adrollup.store.compaction;

/**
 * How final the rows of a UTC day are.
 *
 * @param hasEnded whether the day is over
 * @param isClosed whether late events no longer arrive for it
 * @param stablePeriodCount the time since the day last grew by {@link #isSignificantGrowth}, in
 *     stability periods. Leaving a row outside the day's cube for one period costs queries about as
 *     much CPU time as building it in.
 */
public record DayAge(boolean hasEnded, boolean isClosed, double stablePeriodCount) {
  /** The age that a day reaches if it gets no further rows. */
  public static final DayAge FINAL = new DayAge(true, true, Double.POSITIVE_INFINITY);

  private static final int SIGNIFICANT_GROWTH_DIVISOR = 512;

  /** Returns whether addedRowCount is enough to ever justify rebuilding a cube of rowCount rows. */
  public static boolean isSignificantGrowth(long addedRowCount, long rowCount) {
    return addedRowCount * SIGNIFICANT_GROWTH_DIVISOR > rowCount;
  }

  boolean isStable() {
    return stablePeriodCount >= 1;
  }
}
