package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  @FunctionalInterface
  private interface RangeConsumer {
    void acceptRange(Scan scan, int startRow, int endRow);
  }

  public ScanSet(List<Scan> scans, TimeIndex timeIndex, DictionaryCache dictionaries) {
    this(scans, timeIndex, combineDictionaries(scans, dictionaries));
  }

  private ScanSet(List<Scan> scans, TimeIndex timeIndex, StoreDictionary dictionary) {
    this.dictionary = dictionary;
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
    batch.buffers.clearAnnouncedReads();
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) -> scan.announceRead(batch.buffers, startRow, endRow));
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) -> {
          batch.startScan(scan, endRow);
          int row = startRow;
          while (row < endRow) {
            int rowCount =
                Math.min(RowBatch.MAX_CAPACITY - scan.getOffsetInBlock(row), endRow - row);
            batch.moveTo(row, rowCount);
            action.run();
            row += rowCount;
          }
        });
  }

  /** Returns the rows in [startUnit, endUnit) as scans that each have one time key. */
  public List<Scan> splitByTimeKey(long startUnit, long endUnit) {
    List<Scan> parts = new ArrayList<>();
    ReadBuffers buffers = new ReadBuffers();
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) ->
            parts.addAll(
                scan.splitByBucket(buffers, startRow, endRow, timeIndex::findBucketEndMs)));
    return parts;
  }

  /** Groups the results of {@link #splitByTimeKey} by time code. */
  public Map<Integer, ScanSet> groupByTimeCode(Stream<Scan> parts) {
    return parts.collect(
        Collectors.groupingBy(
            scan -> timeIndex.findCommonCode(scan.getMinTimeMs(), scan.getMinTimeMs()),
            TreeMap::new,
            Collectors.collectingAndThen(
                Collectors.toList(), group -> new ScanSet(group, timeIndex, dictionary))));
  }

  private static StoreDictionary combineDictionaries(
      List<Scan> scans, DictionaryCache dictionaries) {
    List<StoreDictionary> generations = scans.stream().map(Scan::getDictionary).distinct().toList();
    return generations.size() == 1
        ? dictionaries.createView(generations.getFirst())
        : new CombinedDictionary(generations);
  }

  private void forEachRange(long startUnit, long endUnit, RangeConsumer consumer) {
    int position = Arrays.binarySearch(startUnits, startUnit);
    for (int index = position >= 0 ? position : -position - 2;
        index < scans.size() && startUnits[index] < endUnit;
        index++) {
      Scan scan = scans.get(index);
      int endRow = (int) Math.min(scan.getRowCount(), endUnit - startUnits[index]);
      int row = (int) Math.max(0, startUnit - startUnits[index]);
      if (row < endRow) {
        consumer.acceptRange(scan, row, endRow);
      }
    }
  }
}
