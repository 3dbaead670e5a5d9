package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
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
  private final MemoryQuota.Account memory;

  @FunctionalInterface
  private interface RangeConsumer {
    void acceptRange(Scan scan, int startRow, int endRow);
  }

  public ScanSet(
      List<Scan> scans,
      TimeIndex timeIndex,
      DictionaryCache dictionaries,
      MemoryQuota.Account memory) {
    this(scans, timeIndex, combineDictionaries(scans, dictionaries, memory), memory);
  }

  private ScanSet(
      List<Scan> scans,
      TimeIndex timeIndex,
      StoreDictionary dictionary,
      MemoryQuota.Account memory) {
    this.memory = memory;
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

  /** Returns these scans with another account for the tables that are built over their codes. */
  public ScanSet withMemory(MemoryQuota.Account newMemory) {
    return new ScanSet(scans, timeIndex, dictionary, newMemory);
  }

  public MemoryQuota.Account getMemory() {
    return memory;
  }

  /** Returns {@code function} with a cache for those of {@code codeCount} codes that rows have. */
  IntUnaryOperator cacheByCode(int codeCount, IntUnaryOperator function) {
    return new CodeCache(Math.min(codeCount, getRowCount()), memory, function);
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
                Collectors.toList(), group -> new ScanSet(group, timeIndex, dictionary, memory))));
  }

  private static StoreDictionary combineDictionaries(
      List<Scan> scans, DictionaryCache dictionaries, MemoryQuota.Account memory) {
    List<StoreDictionary> generations = scans.stream().map(Scan::getDictionary).distinct().toList();
    return generations.size() == 1
        ? dictionaries.createView(generations.getFirst())
        : new CombinedDictionary(
            generations, scans.stream().mapToLong(Scan::getRowCount).sum(), memory);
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
