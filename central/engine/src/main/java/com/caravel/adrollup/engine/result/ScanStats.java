package com.caravel.adrollup.engine.result;

/** About how many stored rows, and bytes of files, a query read. */
public record ScanStats(long rawRowCount, long rollupRowCount, long byteCount) {
  public static final ScanStats NONE = new ScanStats(0, 0, 0);

  public ScanStats plus(ScanStats other) {
    return new ScanStats(
        rawRowCount + other.rawRowCount,
        rollupRowCount + other.rollupRowCount,
        byteCount + other.byteCount);
  }

  public ScanStats dividedBy(long divisor) {
    return new ScanStats(rawRowCount / divisor, rollupRowCount / divisor, byteCount / divisor);
  }

  public long getTotalRowCount() {
    return rawRowCount + rollupRowCount;
  }
}
