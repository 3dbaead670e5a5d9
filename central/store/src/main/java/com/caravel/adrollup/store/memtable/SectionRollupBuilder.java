package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.memtable.SectionRollup.Axis;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.row.RowBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds raw rows of one section to a {@link SectionRollup}. For one use on one thread. */
public final class SectionRollupBuilder {
  private static final int BATCH_SIZE = Scan.MAX_BATCH_ROW_COUNT;

  private final List<Axis> axes;
  private final ReadBuffers buffers = new ReadBuffers();

  /** The start of each group's quarter hour plus its type code. */
  private long[] cellKeys = new long[0];

  private final int[][] codesByAxis;
  private final int[][] tuplesByAxis;
  private final long[][] sumsByColumn;

  /** A group's index plus one, or 0. At most half of the slots are used. */
  private int[] slots = new int[0];

  private int groupCount;
  private long signBits;

  // The keys and groups of the current batch.
  private final long[] batchValues = new long[BATCH_SIZE];
  private final int[] batchTypes = new int[BATCH_SIZE];
  private final int[] batchGroups = new int[BATCH_SIZE];
  private final int[][] batchCodes;
  private final int[][] batchTuples;

  private SectionRollupBuilder(List<Axis> axes, int amountCount) {
    this.axes = axes;
    codesByAxis = new int[axes.size()][0];
    tuplesByAxis = new int[axes.size()][0];
    sumsByColumn = new long[SectionRollup.COUNT_COLUMN + 1 + amountCount][0];
    batchCodes = new int[axes.size()][BATCH_SIZE];
    batchTuples = new int[axes.size()][BATCH_SIZE];
  }

  /**
   * Returns the sums of {@code previous} and {@code rawRows}, with the first {@code amountCount}
   * amounts.
   *
   * @throws ArithmeticException if a sum exceeds 64 bits
   */
  public static SectionRollup buildRollup(
      @Nullable SectionRollup previous, Scan rawRows, List<Axis> axes, int amountCount) {
    SectionRollupBuilder builder = new SectionRollupBuilder(axes, amountCount);
    if (previous != null) {
      builder.signBits = previous.columns().hasNegativeAmounts() ? -1 : 0;
      builder.addScan(previous);
    }
    builder.addScan(rawRows);
    return builder.sortGroups(rawRows);
  }

  private void addScan(Scan scan) {
    for (int start = 0, count; start < scan.getRowCount(); start += count) {
      count = Math.min(scan.countBatchRows(buffers, start), scan.getRowCount() - start);
      readKeys(scan, start, count);
      ensureCapacity(groupCount + count);
      for (int row = 0; row < count; row++) {
        batchGroups[row] = findOrAddGroup(row);
      }
      if (scan instanceof SectionRollup rollup) {
        long[] counts = rollup.columns().sumsByColumn()[SectionRollup.COUNT_COLUMN];
        System.arraycopy(counts, rollup.firstRow() + start, batchValues, 0, count);
      } else {
        Arrays.fill(batchValues, 0, count, 1);
      }
      addValues(sumsByColumn[SectionRollup.COUNT_COLUMN], count);
      for (int column = SectionRollup.COUNT_COLUMN + 1; column < sumsByColumn.length; column++) {
        Measure amount = Measure.ofAmount(column - SectionRollup.COUNT_COLUMN - 1);
        if (scan.readMeasure(buffers, amount, start, count, batchValues) > 0) {
          addValues(sumsByColumn[column], count);
        }
      }
    }
  }

  private void readKeys(Scan scan, int start, int count) {
    scan.readTimesMs(buffers, start, count, batchValues);
    scan.readTypeCodes(buffers, start, count, batchTypes);
    for (int row = 0; row < count; row++) {
      batchValues[row] += batchTypes[row] - Math.floorMod(batchValues[row], SectionRollup.CELL_MS);
    }
    for (int axis = 0; axis < axes.size(); axis++) {
      scan.readTupleCodes(buffers, axes.get(axis).group(), start, count, batchTuples[axis]);
      Dimension dimension = axes.get(axis).dimension();
      if (dimension == null) {
        System.arraycopy(batchTuples[axis], 0, batchCodes[axis], 0, count);
      } else {
        scan.getDictionary().projectCodes(dimension, batchTuples[axis], count, batchCodes[axis]);
      }
    }
  }

  private void addValues(long[] sums, int count) {
    for (int row = 0; row < count; row++) {
      signBits |= batchValues[row];
      sums[batchGroups[row]] = Math.addExact(sums[batchGroups[row]], batchValues[row]);
    }
  }

  private int findOrAddGroup(int row) {
    int slot = findFirstSlot(batchValues[row], batchCodes, row);
    while (slots[slot] != 0 && !hasKeysOfRow(slots[slot] - 1, row)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    if (slots[slot] == 0) {
      cellKeys[groupCount] = batchValues[row];
      for (int axis = 0; axis < codesByAxis.length; axis++) {
        codesByAxis[axis][groupCount] = batchCodes[axis][row];
        tuplesByAxis[axis][groupCount] = batchTuples[axis][row];
      }
      slots[slot] = ++groupCount;
    }
    return slots[slot] - 1;
  }

  private boolean hasKeysOfRow(int group, int row) {
    boolean isEqual = cellKeys[group] == batchValues[row];
    for (int axis = 0; axis < codesByAxis.length; axis++) {
      isEqual &= codesByAxis[axis][group] == batchCodes[axis][row];
    }
    return isEqual;
  }

  private int findFirstSlot(long cellKey, int[][] codes, int index) {
    long hash = RowBuffer.mixHash(0, cellKey);
    for (int[] axisCodes : codes) {
      hash = RowBuffer.mixHash(hash, axisCodes[index]);
    }
    return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
  }

  private void ensureCapacity(int requiredCount) {
    if (requiredCount <= cellKeys.length) {
      return;
    }
    int capacity = 4 * Integer.highestOneBit(requiredCount - 1 | 1);
    cellKeys = Arrays.copyOf(cellKeys, capacity);
    Arrays.setAll(codesByAxis, axis -> Arrays.copyOf(codesByAxis[axis], capacity));
    Arrays.setAll(tuplesByAxis, axis -> Arrays.copyOf(tuplesByAxis[axis], capacity));
    Arrays.setAll(sumsByColumn, column -> Arrays.copyOf(sumsByColumn[column], capacity));
    slots = new int[2 * capacity];
    for (int group = 0; group < groupCount; group++) {
      int slot = findFirstSlot(cellKeys[group], codesByAxis, group);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = group + 1;
    }
  }

  private SectionRollup sortGroups(Scan rawRows) {
    long[] timesMs = Arrays.copyOf(cellKeys, groupCount);
    int[] order = new int[groupCount];
    Arrays.setAll(order, group -> group);
    KeySorter.sortRows(timesMs, order, 0, groupCount);
    int[] typeCodes = new int[groupCount];
    for (int row = 0; row < groupCount; row++) {
      typeCodes[row] = (int) Math.floorMod(timesMs[row], SectionRollup.CELL_MS);
      timesMs[row] -= typeCodes[row];
    }
    int[][] sortedTuples = new int[axes.size()][groupCount];
    for (int axis = 0; axis < axes.size(); axis++) {
      int[] tuples = tuplesByAxis[axis];
      Arrays.setAll(sortedTuples[axis], row -> tuples[order[row]]);
    }
    long[][] sortedSums = new long[sumsByColumn.length][groupCount];
    for (int column = 0; column < sumsByColumn.length; column++) {
      long[] sums = sumsByColumn[column];
      Arrays.setAll(sortedSums[column], row -> sums[order[row]]);
    }
    return new SectionRollup(
        new SectionRollup.Columns(
            rawRows.getDictionary(),
            rawRows.getAdvertiser(),
            axes,
            rawRows.getTypeMask(),
            signBits < 0,
            timesMs,
            typeCodes,
            sortedTuples,
            sortedSums),
        0,
        groupCount);
  }
}
