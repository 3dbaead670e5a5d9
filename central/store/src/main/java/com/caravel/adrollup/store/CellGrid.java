package com.caravel.adrollup.store;

/**
 * The time cells of a rollup: those of grain, and each UTC day also cut at the advertiser's
 * midnight.
 *
 * @param midnightQuarter the quarter hour of the UTC day in which the advertiser's day starts
 */
public record CellGrid(Grain grain, int midnightQuarter) {
  private static final long QUARTER_MS = Grain.QUARTER_HOUR.getWidthMs();

  public CellGrid {
    midnightQuarter = grain == Grain.DAY ? midnightQuarter : 0;
  }

  /**
   * Returns the quarter hour within the UTC day at which the date in advertiser's zone changes, or
   * 0.
   */
  public static int findMidnightQuarter(AdvertiserZones zones, long advertiser, long dayStartMs) {
    long firstDateMs =
        Grain.DAY.getCellStart(dayStartMs + zones.getOffsetMs(advertiser, dayStartMs));
    for (int quarter = 1; quarter * QUARTER_MS < Grain.DAY.getWidthMs(); quarter++) {
      long timeMs = dayStartMs + quarter * QUARTER_MS;
      if (Grain.DAY.getCellStart(timeMs + zones.getOffsetMs(advertiser, timeMs)) != firstDateMs) {
        return quarter;
      }
    }
    return 0;
  }

  public long getCellStart(long timeMs) {
    long midnightMs = getMidnightMs(timeMs);
    return timeMs >= midnightMs ? midnightMs : grain.getCellStart(timeMs);
  }

  public long getCellEnd(long timeMs) {
    long midnightMs = getMidnightMs(timeMs);
    return timeMs < midnightMs ? midnightMs : grain.getCellEnd(timeMs);
  }

  /** Returns whether each cell lies within one cell of other. */
  public boolean refinesGrid(CellGrid other) {
    long midnightMs = other.getMidnightMs(0);
    return grain.compareTo(other.grain) <= 0 && getCellStart(midnightMs) == midnightMs;
  }

  private long getMidnightMs(long timeMs) {
    return grain.getCellStart(timeMs) + midnightQuarter * QUARTER_MS;
  }
}
