package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.List;

/**
 * The scans of a query, laid end to end on an axis of work units. A row is one unit, and each scan
 * adds a fixed overhead, so equal intervals (morsels) take similar time. Immutable.
 */
public final class ScanSet {
  private static final int SCAN_OVERHEAD_UNITS = 512;

  private final StoreDictionary dictionary;
  private final List<Scan> scans;
  private final TimeIndex timeIndex;
  private final long[] startUnits;
  private final long rollupRowCount;

  public ScanSet(List<Scan> scans, TimeIndex timeIndex, DictionaryCache dictionaries) {
    List<StoreDictionary> generations = scans.stream().map(Scan::getDictionary).distinct().toList();
    dictionary =
        generations.size() == 1
            ? dictionaries.createView(generations.getFirst())
            : new CombinedDictionary(generations);
    this.scans = scans;
    this.timeIndex = timeIndex;
    rollupRowCount = scans.stream().filter(Scan::isRollup).mapToLong(Scan::getRowCount).sum();
    startUnits = new long[scans.size() + 1];
    for (int index = 0; index < scans.size(); index++) {
      startUnits[index + 1] =
          startUnits[index] + scans.get(index).getRowCount() + SCAN_OVERHEAD_UNITS;
    }
  }

  public ScanStats getStats() {
    return new ScanStats(getRowCount() - rollupRowCount, rollupRowCount);
  }

  public long getWorkUnits() {
    return startUnits[scans.size()];
  }

  public long getRowCount() {
    return getWorkUnits() - (long) SCAN_OVERHEAD_UNITS * scans.size();
  }

  StoreDictionary getDictionary() {
    return dictionary;
  }

  TimeIndex getTimeIndex() {
    return timeIndex;
  }

  /**
   * Positions {@code batch} on each batch of rows in [startUnit, endUnit), and calls {@code
   * action}.
   */
  public void forEachBatch(long startUnit, long endUnit, RowBatch batch, Runnable action) {
    int position = Arrays.binarySearch(startUnits, startUnit);
    for (int index = position >= 0 ? position : -position - 2;
        index < scans.size() && startUnits[index] < endUnit;
        index++) {
      Scan scan = scans.get(index);
      int endRow = (int) Math.min(scan.getRowCount(), endUnit - startUnits[index]);
      int row = (int) Math.max(0, startUnit - startUnits[index]);
      batch.startScan(scan, endRow);
      while (row < endRow) {
        int rowCount = Math.min(RowBatch.MAX_CAPACITY - scan.getOffsetInBlock(row), endRow - row);
        batch.moveTo(row, rowCount);
        action.run();
        row += rowCount;
      }
    }
  }
}
