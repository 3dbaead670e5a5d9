package com.caravel.adrollup.engine.result;

import java.util.List;

/** About how many stored rows, and bytes of files, a query read. */
public record ScanStats(
    long rawRowCount, long rollupRowCount, long servingRowCount, long byteCount) {
  public static final ScanStats NONE = new ScanStats(0, 0, 0);

  /** Creates the statistics of a scan that read no serving table. */
  public ScanStats(long rawRowCount, long rollupRowCount, long byteCount) {
    this(rawRowCount, rollupRowCount, 0, byteCount);
  }

  public static ScanStats sumStats(List<PartialResult> results) {
    return results.stream().map(PartialResult::getStats).reduce(NONE, ScanStats::plus);
  }

  public ScanStats plus(ScanStats other) {
    return new ScanStats(
        rawRowCount + other.rawRowCount,
        rollupRowCount + other.rollupRowCount,
        servingRowCount + other.servingRowCount,
        byteCount + other.byteCount);
  }

  public ScanStats dividedBy(long divisor) {
    return new ScanStats(
        rawRowCount / divisor,
        rollupRowCount / divisor,
        servingRowCount / divisor,
        byteCount / divisor);
  }

  public long getTotalRowCount() {
    return rawRowCount + rollupRowCount + servingRowCount;
  }
}
