package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The scans of a query that share one dictionary, laid end to end on an axis of work units. A row
 * is one unit, and each scan adds a fixed overhead, so equal intervals (morsels) take similar time.
 * Immutable.
 */
public final class ScanSet {
  private static final int SCAN_OVERHEAD_UNITS = 256;

  private final StoreDictionary dictionary;
  private final List<Scan> scans;
  private final TimeIndex timeIndex;
  private final long[] startUnits;

  private ScanSet(StoreDictionary dictionary, List<Scan> scans, TimeIndex timeIndex) {
    this.dictionary = dictionary;
    this.scans = scans;
    this.timeIndex = timeIndex;
    startUnits = new long[scans.size() + 1];
    for (int index = 0; index < scans.size(); index++) {
      startUnits[index + 1] =
          startUnits[index] + scans.get(index).getRowCount() + SCAN_OVERHEAD_UNITS;
    }
  }

  /** Returns one set for each dictionary generation among {@code scans}. */
  public static List<ScanSet> groupByDictionary(List<Scan> scans, TimeIndex timeIndex) {
    return scans.stream()
        .collect(
            Collectors.groupingBy(Scan::getDictionary, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(entry -> new ScanSet(entry.getKey(), entry.getValue(), timeIndex))
        .toList();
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
      while (row < endRow) {
        int rowCount = Math.min(batch.getCapacity(), endRow - row);
        batch.moveTo(scan, row, rowCount);
        action.run();
        row += rowCount;
      }
    }
  }
}
