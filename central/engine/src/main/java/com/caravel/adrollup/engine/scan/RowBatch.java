package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One thread's view of consecutive rows of a scan, with a selection vector. A column is decoded
 * only when it is read, and at most once. Read methods return the values of the selected rows, in
 * an array that the caller must not modify and that is valid until the same column is read again.
 */
public final class RowBatch {
  public static final int MAX_CAPACITY = Scan.MAX_BATCH_ROW_COUNT;

  private static final int TYPE_COLUMN = DimensionGroup.MAX_COUNT;
  private static final int FIRST_MEASURE_COLUMN = TYPE_COLUMN + 1;

  /** The index of the times among the measures. */
  private static final int TIMES_INDEX = Measure.MAX_COUNT;

  final ReadBuffers buffers = new ReadBuffers();
  private final StoreDictionary dictionary;
  private final TimeIndex timeIndex;
  private final int capacity;
  private final int[][] decodedCodes = new int[FIRST_MEASURE_COLUMN][];
  private final int[][] selectedCodes = new int[FIRST_MEASURE_COLUMN][];
  private final long[][] decodedMeasures = new long[TIMES_INDEX + 1][];
  private final long[][] selectedMeasures = new long[TIMES_INDEX + 1][];
  private final BitSet decodedColumns = new BitSet(FIRST_MEASURE_COLUMN + Measure.MAX_COUNT);
  private final int[] derivedCodes;
  private final int[] selection;
  private final List<int[]> idleScratchArrays = new ArrayList<>();

  /** For each group, the tuples that its decoded codes are indexes of, if they are not tuples. */
  private final int[] @Nullable [] tuplesByIndex = new int[DimensionGroup.MAX_COUNT][];

  private @Nullable Scan scan;
  private boolean isClustered;

  /** The time code of each cell of a clustered scan, once needed. */
  private int @Nullable [] timeCodesByCell;

  private int endRow;

  /** The time code of all rows from this batch to {@link #commonTimeEndRow}. */
  private int commonTimeCode;

  private int commonTimeEndRow;

  private int startRow;
  private int rowCount;
  private int selectedCount;
  private int[] mappedTypes = {};
  private double magnitudeBound;

  public RowBatch(ScanSet scans) {
    dictionary = scans.getDictionary();
    timeIndex = scans.getTimeIndex();
    capacity = (int) Math.min(MAX_CAPACITY, scans.getMaxRowCount());
    derivedCodes = new int[capacity];
    selection = new int[capacity];
  }

  /** Announces batches of {@code newScan} that ascend up to {@code newEndRow}. */
  void startScan(Scan newScan, int newEndRow) {
    scan = newScan;
    endRow = newEndRow;
    isClustered = newScan.isClustered();
    timeCodesByCell = null;
    commonTimeEndRow = 0;
  }

  void moveTo(int newStartRow, int newRowCount) {
    startRow = newStartRow;
    rowCount = newRowCount;
    selectedCount =
        isClustered ? getScan().selectRows(buffers, startRow, rowCount, selection) : rowCount;
    decodedColumns.clear();
  }

  /**
   * Returns whether the store has applied the scans' condition, and all rows have one event type.
   */
  public boolean isClustered() {
    return isClustered;
  }

  /** Returns the number of rows, including those that the store has rejected. */
  public int getRowCount() {
    return rowCount;
  }

  void matchValues(RowCondition.Values condition, int[] matches) {
    condition
        .tupleSets()
        .apply(getScan().getDictionary())
        .matchTuples(
            readStoredTupleCodes(condition.dimension().getGroup()), selectedCount, matches);
    if (condition.negated()) {
      for (int row = 0; row < selectedCount; row++) {
        matches[row] ^= 1;
      }
    }
  }

  void matchCombinations(RowCondition.Combinations condition, int[] matches) {
    List<IntToLongFunction> terms = condition.termsByTuple().apply(getScan().getDictionary());
    long[] numbers = new long[selectedCount];
    for (int index = 0; index < terms.size(); index++) {
      int[] tuples = readStoredTupleCodes(condition.dimensions().get(index).getGroup());
      for (int row = 0; row < selectedCount; row++) {
        numbers[row] += terms.get(index).applyAsLong(tuples[row]);
      }
    }
    for (int row = 0; row < selectedCount; row++) {
      matches[row] = condition.numberTest().test(numbers[row]) ? 1 : 0;
    }
  }

  void matchTimes(LongPredicate predicate, int[] matches) {
    int commonCode = findCommonTimeCode();
    if (commonCode >= 0) {
      Arrays.fill(
          matches, 0, selectedCount, predicate.test(timeIndex.getSomeTimeMs(commonCode)) ? 1 : 0);
      return;
    }
    int[] codes = readTimeCodes();
    for (int row = 0; row < selectedCount; row++) {
      matches[row] =
          row > 0 && codes[row] == codes[row - 1]
              ? matches[row - 1]
              : predicate.test(timeIndex.getSomeTimeMs(codes[row])) ? 1 : 0;
    }
  }

  public int getCapacity() {
    return capacity;
  }

  public int getSelectedCount() {
    return selectedCount;
  }

  public Scan getScan() {
    return Objects.requireNonNull(scan);
  }

  /** Returns an array for a nested predicate's intermediate results. */
  int[] acquireScratch() {
    return idleScratchArrays.isEmpty() ? new int[capacity] : idleScratchArrays.removeLast();
  }

  void releaseScratch(int[] scratch) {
    idleScratchArrays.add(scratch);
  }

  /**
   * Keeps the i-th selected row if {@code flags[i]} is 1 rather than 0, and replaces the flags with
   * the kept values of i.
   */
  public void retainRows(int[] flags) {
    int count = Kernels.convertFlagsToPositions(flags, selectedCount);
    int[] positions = flags;
    if (selectedCount == rowCount) {
      System.arraycopy(positions, 0, selection, 0, count);
    } else if (count < selectedCount) {
      Kernels.gatherInts(selection, positions, count, selection);
    }
    selectedCount = count;
  }

  /** Returns an upper bound of the sum of the absolute values read since the previous call. */
  public double takeMagnitudeBound() {
    double bound = magnitudeBound;
    magnitudeBound = 0;
    return bound;
  }

  int[] readTupleCodes(DimensionGroup group) {
    int[] codes = readStoredTupleCodes(group);
    int offset = getTupleOffset(group);
    if (offset == 0) {
      return codes;
    }
    int[] target = getBuffer(selectedCodes, group.getIndex());
    for (int row = 0; row < selectedCount; row++) {
      target[row] = codes[row] + offset;
    }
    return target;
  }

  /**
   * Returns the tuples that a cube's rows have indexes of, if those are {@link #readTupleCodes}.
   */
  int @Nullable [] findTuplesByIndex(DimensionGroup group) {
    return !isClustered || getTupleOffset(group) > 0 ? null : decodeTupleIndexes(group);
  }

  /** Returns the difference between the query's tuple codes and those of the current scan. */
  private int getTupleOffset(DimensionGroup group) {
    return dictionary instanceof CombinedDictionary combined
        ? combined.getTupleOffset(getScan().getDictionary(), group)
        : 0;
  }

  /**
   * Reads the selected rows' elements of {@code table}, which is parallel to {@link
   * #findTuplesByIndex}.
   */
  void lookUpTupleIndexes(DimensionGroup group, int[] table, int[] target) {
    if (selectedCount == rowCount) {
      Kernels.gatherInts(table, decodedCodes[group.getIndex()], rowCount, target);
    } else {
      Kernels.gatherSelectedInts(
          table, decodedCodes[group.getIndex()], selection, selectedCount, target);
    }
  }

  private int @Nullable [] decodeTupleIndexes(DimensionGroup group) {
    int column = group.getIndex();
    if (markDecoded(column)) {
      tuplesByIndex[column] =
          getScan()
              .readTupleIndexes(
                  buffers, group, startRow, rowCount, getBuffer(decodedCodes, column));
    }
    return tuplesByIndex[column];
  }

  /** Reads tuple codes of the scan's own dictionary. */
  private int[] readStoredTupleCodes(DimensionGroup group) {
    int column = group.getIndex();
    int[] tuples = decodeTupleIndexes(group);
    if (tuples == null) {
      return selectCodes(column);
    }
    lookUpTupleIndexes(group, tuples, getBuffer(selectedCodes, column));
    return selectedCodes[column];
  }

  /** Reads the event types of raw or clustered rows. */
  public int[] readTypeCodes() {
    if (markDecoded(TYPE_COLUMN)) {
      getScan().readTypeCodes(buffers, startRow, rowCount, getBuffer(decodedCodes, TYPE_COLUMN));
    }
    return selectCodes(TYPE_COLUMN);
  }

  /** Reads the element of {@code valuesByType} for each row's type code. */
  public int[] mapTypeCodes(int[] valuesByType) {
    if (mappedTypes.length == 0) {
      mappedTypes = new int[capacity];
    }
    Kernels.gatherInts(valuesByType, readTypeCodes(), selectedCount, mappedTypes);
    return mappedTypes;
  }

  /** Returns whether a row may have, or add up events of, a declared type. */
  public boolean mayHaveDeclaredTypes() {
    return (getScan().getTypeMask() & ~EventType.BUILT_IN_MASK) != 0;
  }

  /** Reads the numbers of events in clustered rows. */
  public long[] readCounts() {
    return readMeasure(Measure.ofCount(EventType.fromCode(getScan().getTypeCode())));
  }

  /** Reads value codes. All dimensions and the time share one result array. */
  int[] readValueCodes(Dimension dimension) {
    if (dimension == Dimension.ADVERTISER) {
      return repeatCode(dictionary.findValueCode(dimension, getScan().getAdvertiser()));
    }
    dictionary.projectCodes(
        dimension, readTupleCodes(dimension.getGroup()), selectedCount, derivedCodes);
    return derivedCodes;
  }

  /** Returns {@code code} for every selected row, in the array of {@link #readValueCodes}. */
  int[] repeatCode(int code) {
    Arrays.fill(derivedCodes, 0, selectedCount, code);
    return derivedCodes;
  }

  /** Reads the codes of {@link TimeIndex}, without decoding times if the batch is in one bucket. */
  int[] readTimeCodes() {
    int code = findCommonTimeCode();
    if (code >= 0) {
      return repeatCode(code);
    }
    if (isClustered) {
      if (timeCodesByCell == null) {
        timeCodesByCell = timeIndex.encodeCells(getScan());
      }
      getScan().readTimeCells(buffers, startRow, rowCount, derivedCodes);
      if (selectedCount < rowCount) {
        Kernels.gatherInts(derivedCodes, selection, selectedCount, derivedCodes);
      }
      Kernels.gatherInts(timeCodesByCell, derivedCodes, selectedCount, derivedCodes);
      return derivedCodes;
    }
    long[] timesMs = getBuffer(decodedMeasures, TIMES_INDEX);
    getScan().readTimesMs(buffers, startRow, rowCount, timesMs);
    timeIndex.encodeTimes(selectValues(TIMES_INDEX), selectedCount, derivedCodes);
    return derivedCodes;
  }

  /** Returns false only if no row of this batch has revenue. */
  public boolean mayHaveRevenue() {
    return getScan().mayHaveRevenue(buffers, startRow);
  }

  /** Reads a measure, without a retraction's sign. */
  public long[] readMeasure(Measure measure) {
    int sumIndex = measure.getIndex();
    if (isClustered && selectedCount < rowCount) {
      long[] target = getBuffer(selectedMeasures, sumIndex);
      magnitudeBound +=
          Math.scalb(
              (double) selectedCount,
              getScan()
                  .readSelectedMeasure(
                      buffers, measure, startRow, selection, selectedCount, target));
      return target;
    }
    if (markDecoded(FIRST_MEASURE_COLUMN + sumIndex)) {
      int bitCount =
          getScan()
              .readMeasure(
                  buffers, measure, startRow, rowCount, getBuffer(decodedMeasures, sumIndex));
      magnitudeBound += Math.scalb((double) selectedCount, bitCount);
    }
    return selectValues(sumIndex);
  }

  /** Returns the time code of all rows of the batch, or -1 if they may have several. */
  private int findCommonTimeCode() {
    if (startRow + rowCount <= commonTimeEndRow) {
      return commonTimeCode;
    }
    Scan source = getScan();
    commonTimeCode = timeIndex.findCommonCode(source.getMinTimeMs(), source.getMaxTimeMs());
    if (commonTimeCode >= 0 || !source.isTimeOrdered()) {
      commonTimeEndRow = endRow;
      return commonTimeCode;
    }
    long firstTimeMs = source.readTimeMs(buffers, startRow);
    int lastRow = startRow + rowCount - 1;
    commonTimeCode = timeIndex.findCommonCode(firstTimeMs, source.readTimeMs(buffers, lastRow));
    if (commonTimeCode >= 0) {
      commonTimeEndRow =
          source.findRow(buffers, lastRow, endRow, timeIndex.findWindowEndMs(firstTimeMs, 1));
    }
    return commonTimeCode;
  }

  private boolean markDecoded(int column) {
    boolean isFirstRead = !decodedColumns.get(column);
    decodedColumns.set(column);
    return isFirstRead;
  }

  private int[] selectCodes(int column) {
    if (selectedCount == rowCount) {
      return decodedCodes[column];
    }
    Kernels.gatherInts(
        decodedCodes[column], selection, selectedCount, getBuffer(selectedCodes, column));
    return selectedCodes[column];
  }

  private long[] selectValues(int column) {
    if (selectedCount == rowCount) {
      return decodedMeasures[column];
    }
    Kernels.gatherLongs(
        decodedMeasures[column], selection, selectedCount, getBuffer(selectedMeasures, column));
    return selectedMeasures[column];
  }

  private int[] getBuffer(int[][] columns, int column) {
    if (columns[column] == null) {
      columns[column] = new int[capacity];
    }
    return columns[column];
  }

  private long[] getBuffer(long[][] columns, int column) {
    if (columns[column] == null) {
      columns[column] = new long[capacity];
    }
    return columns[column];
  }
}
