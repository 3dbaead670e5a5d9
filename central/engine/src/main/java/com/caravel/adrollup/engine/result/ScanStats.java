package com.caravel.adrollup.engine.result;

/** The number of stored rows that a query read. */
public record ScanStats(long rawRowCount, long rollupRowCount) {
  public static final ScanStats NONE = new ScanStats(0, 0);

  public ScanStats plus(ScanStats other) {
    return new ScanStats(rawRowCount + other.rawRowCount, rollupRowCount + other.rollupRowCount);
  }

  public long getTotalRowCount() {
    return rawRowCount + rollupRowCount;
  }
}
