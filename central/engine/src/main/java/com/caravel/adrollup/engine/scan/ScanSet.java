package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.CostModel;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The scans of a query, laid end to end on an axis of work units. A row that is expected to be read
 * is one unit, and each scan adds a fixed overhead, so equal intervals (morsels) take similar time.
 * Immutable.
 */
public final class ScanSet {
  private static final int SCAN_OVERHEAD_UNITS = 512;

  private final StoreDictionary dictionary;
  private final List<Scan> scans;
  private final RowCondition condition;
  private final TimeIndex timeIndex;
  private final long[] startUnits;
  private final ScanStats stats;
  private final long maxRowCount;
  private final int typeMask;
  private final MemoryQuota.Account memory;

  @FunctionalInterface
  private interface RangeConsumer {
    void acceptRange(Scan scan, int startRow, int endRow);
  }

  /**
   * Creates the set of the rows of {@code scans} that meet the {@code condition} of their request.
   */
  public ScanSet(
      List<Scan> scans,
      RowCondition condition,
      TimeIndex timeIndex,
      DictionaryCache dictionaries,
      MemoryQuota.Account memory) {
    this(scans, condition, timeIndex, combineDictionaries(scans, dictionaries, memory), memory);
  }

  private ScanSet(
      List<Scan> scans,
      RowCondition condition,
      TimeIndex timeIndex,
      StoreDictionary dictionary,
      MemoryQuota.Account memory) {
    this.memory = memory;
    this.dictionary = dictionary;
    this.scans = scans;
    this.condition = condition;
    this.timeIndex = timeIndex;
    startUnits = new long[scans.size() + 1];
    long rollupRowCount = 0;
    long readBytes = 0;
    long rowCount = 0;
    int types = EventType.BUILT_IN_MASK;
    for (int index = 0; index < scans.size(); index++) {
      Scan scan = scans.get(index);
      int readRowCount = Math.max(1, scan.estimateReadRowCount());
      startUnits[index + 1] = startUnits[index] + readRowCount + SCAN_OVERHEAD_UNITS;
      rollupRowCount += scan.isRollup() ? readRowCount : 0;
      readBytes += scan.estimateReadBytes();
      rowCount += scan.getRowCount();
      types |= scan.getTypeMask();
    }
    maxRowCount = rowCount;
    typeMask = types;
    stats = new ScanStats(getRowCount() - rollupRowCount, rollupRowCount, readBytes);
  }

  /** Returns these scans with another account for the tables that are built over their codes. */
  public ScanSet withMemory(MemoryQuota.Account newMemory) {
    return new ScanSet(scans, condition, timeIndex, dictionary, newMemory);
  }

  public MemoryQuota.Account getMemory() {
    return memory;
  }

  /** Returns {@code function} with a cache for those of {@code codeCount} codes that rows have. */
  IntUnaryOperator cacheByCode(int codeCount, IntUnaryOperator function) {
    return new CodeCache(Math.min(codeCount, getRowCount()), memory, function);
  }

  /** Returns a bit for the code of each built-in type, and of each other that rows may have. */
  public int getTypeMask() {
    return typeMask;
  }

  public ScanStats getStats() {
    return stats;
  }

  /** Returns the thread time of one pass, without hashing. */
  public long estimateScanNanos() {
    return CostModel.estimateScanNanos(getWorkUnits(), stats.byteCount());
  }

  public RowCondition getCondition() {
    return condition;
  }

  public long getWorkUnits() {
    return startUnits[scans.size()];
  }

  /** Returns about how many rows a pass reads, and 0 only if there are none. */
  public long getRowCount() {
    return getWorkUnits() - (long) SCAN_OVERHEAD_UNITS * scans.size();
  }

  /** Returns the most rows that a pass can read. */
  long getMaxRowCount() {
    return maxRowCount;
  }

  StoreDictionary getDictionary() {
    return dictionary;
  }

  public int getTimeKeyCount() {
    return timeIndex.getCodeCount();
  }

  /** Returns the ascending codes of the time keys between the first and the last row. */
  public int[] listTimeCodes() {
    return timeIndex.listCodes(
        scans.stream().mapToLong(Scan::getMinTimeMs).min().orElseThrow(),
        scans.stream().mapToLong(Scan::getMaxTimeMs).max().orElseThrow());
  }

  TimeIndex getTimeIndex() {
    return timeIndex;
  }

  /**
   * Returns the scans that start in the middle UTC day. Partial days may have more rows, from finer
   * tables.
   */
  public ScanSet selectMiddleDay() {
    List<List<Scan>> days =
        List.copyOf(
            scans.stream()
                .collect(
                    Collectors.groupingBy(
                        scan -> Math.floorDiv(scan.getMinTimeMs(), TimeUnit.DAYS.toMillis(1)),
                        TreeMap::new,
                        Collectors.toList()))
                .values());
    return new ScanSet(days.get(days.size() / 2), condition, timeIndex, dictionary, memory);
  }

  /** Returns whether most rows come from rollups, whose neighbors have similar keys. */
  public boolean isMostlyRollups() {
    return stats.rollupRowCount() > stats.rawRowCount();
  }

  /**
   * Positions {@code batch} on each batch of rows in [startUnit, endUnit), and calls {@code
   * action}.
   */
  public void forEachBatch(long startUnit, long endUnit, RowBatch batch, Runnable action) {
    ReadBuffers buffers = batch.buffers;
    buffers.clearAnnouncedReads();
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) -> scan.announceRead(buffers, startRow, endRow));
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) -> {
          int firstRow = alignRow(scan, buffers, startRow);
          batch.startScan(scan, scan.isClustered() ? scan.getRowCount() : endRow);
          for (int row = scan.skipRows(buffers, firstRow, endRow); row < endRow; ) {
            int rowCount = scan.countBatchRows(buffers, row);
            rowCount = scan.isClustered() ? rowCount : Math.min(rowCount, endRow - row);
            batch.moveTo(row, rowCount);
            action.run();
            row = scan.skipRows(buffers, row + rowCount, endRow);
          }
        });
  }

  /**
   * Returns false only if no counted event has a negative amount, in the scans that start in
   * [startUnit, endUnit). A subtracted row repeats events of other scans, so it cannot add one.
   * Rows that add up several event types always give true, on which the lower bound of a cost per
   * click relies.
   */
  public boolean mayHaveNegativeAmounts(long startUnit, long endUnit) {
    List<Scan> selected = new ArrayList<>();
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, _) -> {
          if (startRow == 0 && (!scan.isRetraction() || (scan.isRollup() && !scan.isClustered()))) {
            selected.add(scan);
          }
        });
    ReadBuffers buffers = new ReadBuffers();
    return selected.stream().anyMatch(scan -> scan.mayHaveNegativeAmounts(buffers));
  }

  /**
   * Returns the rows in [startUnit, endUnit) as scans that each lie in one window: a range of
   * {@code windowCodeCount} time codes that starts at a multiple of that number.
   */
  public List<Scan> splitByTimeWindow(long startUnit, long endUnit, int windowCodeCount) {
    List<Scan> parts = new ArrayList<>();
    ReadBuffers buffers = new ReadBuffers();
    forEachRange(
        startUnit,
        endUnit,
        (scan, startRow, endRow) ->
            parts.addAll(
                scan.splitByBucket(
                    buffers,
                    startRow,
                    endRow,
                    timeMs -> timeIndex.findWindowEndMs(timeMs, windowCodeCount))));
    return parts;
  }

  /** Groups the results of {@link #splitByTimeWindow} by the first time code of their window. */
  public Map<Integer, ScanSet> groupByTimeWindow(Stream<Scan> parts, int windowCodeCount) {
    return parts.collect(
        Collectors.groupingBy(
            scan ->
                timeIndex.findCommonCode(scan.getMinTimeMs(), scan.getMinTimeMs())
                    / windowCodeCount
                    * windowCodeCount,
            TreeMap::new,
            Collectors.collectingAndThen(
                Collectors.toList(),
                group -> new ScanSet(group, condition, timeIndex, dictionary, memory))));
  }

  /** A leaf is verified as a whole, so it belongs to the range that has its first row. */
  private static int alignRow(Scan scan, ReadBuffers buffers, int row) {
    return scan.isClustered() && row > 0 ? row - 1 + scan.countBatchRows(buffers, row - 1) : row;
  }

  private static StoreDictionary combineDictionaries(
      List<Scan> scans, DictionaryCache dictionaries, MemoryQuota.Account memory) {
    List<StoreDictionary> generations =
        scans.stream()
            .map(Scan::getDictionary)
            .distinct()
            // The first one's codes need no lookup. It should be the union, which is ordered.
            .sorted(
                Comparator.comparingInt(
                    dictionary -> -dictionary.getOrderedValueCount(Dimension.PLACEMENT)))
            .toList();
    return generations.size() == 1
        ? dictionaries.createView(generations.getFirst())
        : new CombinedDictionary(
            generations, scans.stream().mapToLong(Scan::estimateReadRowCount).sum(), memory);
  }

  private void forEachRange(long startUnit, long endUnit, RangeConsumer consumer) {
    int position = Arrays.binarySearch(startUnits, startUnit);
    for (int index = position >= 0 ? position : -position - 2;
        index < scans.size() && startUnits[index] < endUnit;
        index++) {
      Scan scan = scans.get(index);
      long unitCount = startUnits[index + 1] - startUnits[index] - SCAN_OVERHEAD_UNITS;
      int endRow =
          (int) (Math.min(unitCount, endUnit - startUnits[index]) * scan.getRowCount() / unitCount);
      int row =
          (int)
              (Math.clamp(startUnit - startUnits[index], 0, unitCount)
                  * scan.getRowCount()
                  / unitCount);
      if (row < endRow) {
        consumer.acceptRange(scan, row, endRow);
      }
    }
  }
}
