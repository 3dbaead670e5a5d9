package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.PackedColumn;
import java.util.Arrays;
import java.util.List;

/** Up to 1,024 rows on their way into a table, in columns. Not thread-safe. */
final class CodeBatch {
  static final int COUNT = 0;

  static final int REVENUE = 2;

  /** The amounts that follow the count in measures, as in a {@link TreeFile}. */
  final List<Measure> amounts;

  final int[][] codes;
  final long[][] measures;
  final int[] types;
  int size;
  private final int[] positions;

  /** Has a bit for each measure that is read and moved. The others stay 0. */
  private final int measureMask;

  CodeBatch(long maxRowCount, List<Measure> amounts) {
    this(maxRowCount, amounts, -1);
  }

  CodeBatch(long maxRowCount, List<Measure> amounts, int measureMask) {
    this.amounts = amounts;
    this.measureMask = measureMask;
    int capacity = (int) Math.min(maxRowCount, Scan.MAX_BATCH_ROW_COUNT);
    codes = new int[Cuboid.AXIS_COUNT][capacity];
    measures = new long[1 + amounts.size()][capacity];
    types = new int[capacity];
    positions = new int[capacity];
  }

  static void translateCodes(int[] codes, int count, int[] translation) {
    for (int row = 0; row < count; row++) {
      codes[row] = translation[codes[row]];
    }
  }

  /**
   * Fills this batch with the rows [startRow, endRow) of scan, part by part, and calls action. Raw
   * rows have the store's tuple codes, and their quarter hours.
   */
  void readScan(Scan scan, ReadBuffers buffers, int startRow, int endRow, Runnable action) {
    for (int row = startRow; row < endRow; ) {
      int count = Math.min(endRow - row, scan.countBatchRows(buffers, row));
      for (DimensionGroup group : DimensionGroup.ALL) {
        scan.readTupleCodes(buffers, group, row, count, codes[group.getIndex()]);
      }

      size = count;
      readCellsAndMeasures(scan, buffers, row);
      action.run();
      row += count;
    }
  }

  /** Reads the quarter hours, types and measures of size raw rows from startRow. */
  void readCellsAndMeasures(Scan scan, ReadBuffers buffers, int startRow) {
    scan.readTimesMs(buffers, startRow, size, measures[COUNT]);
    convertToQuarters(
        measures[COUNT],
        size,
        Grain.DAY.getCellStart(scan.getMinTimeMs()),
        codes[Cuboid.TIME_AXIS]);
    scan.readTypeCodes(buffers, startRow, size, types);
    Arrays.fill(measures[COUNT], 0, size, 1);
    for (int measure = 1; measure < measures.length; measure++) {
      if (hasMeasure(measure)) {
        scan.readMeasure(buffers, amounts.get(measure - 1), startRow, size, measures[measure]);
      }
    }
  }

  /** Fills this batch with the leaf that is the selected entry of page. Overwrites column. */
  void readLeaf(IndexPage page, PackedColumn column) {
    size = (int) page.getRowCount();
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      page.loadColumn(axis, column);
      column.readInts(0, size, codes[axis]);
    }
    for (int measure = 0; measure < measures.length; measure++) {
      int stored = measure == COUNT ? COUNT : page.getFile().findAmount(amounts.get(measure - 1));
      if (stored < 0) {
        Arrays.fill(measures[measure], 0, size, 0);
      } else if (hasMeasure(measure)) {
        page.loadColumn(Cuboid.AXIS_COUNT + stored, column);
        column.readLongs(0, size, measures[measure], positions);
      }
    }
  }

  /** Writes the positions of the raw rows of typeCode to target, and returns their number. */
  int findRows(int typeCode, int[] target) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      target[count] = row;
      count += types[row] == typeCode ? 1 : 0;
    }
    return count;
  }

  /** Keeps the raw rows of typeCode. */
  void retainType(int typeCode) {
    retainPositions(findRows(typeCode, positions));
  }

  /** Keeps the rows in box. */
  void retainRows(Box box) {
    Arrays.fill(positions, 0, size, 0);
    boolean isRestricted = false;
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      if (box.isRestricted(axis)) {
        markOutliers(codes[axis], box.getLow(axis), box.getHigh(axis), size, positions);
        isRestricted = true;
      }
    }
    if (isRestricted) {
      removeOutliers();
    }
  }

  private boolean hasMeasure(int measure) {
    return (measureMask & (1 << measure)) != 0;
  }

  /** Removes the rows whose elements of positions are negative. */
  private void removeOutliers() {
    int keptCount = 0;
    for (int row = 0; row < size; row++) {
      int sign = positions[row];
      positions[keptCount] = row;
      keptCount += ~sign >>> (Integer.SIZE - 1);
    }
    retainPositions(keptCount);
  }

  private void retainPositions(int keptCount) {
    if (keptCount < size) {
      size = keptCount;
      compactColumns();
    }
  }

  private void compactColumns() {
    int count = size;
    int[] sources = positions;
    for (int[] column : codes) {
      for (int row = 0; row < count; row++) {
        column[row] = column[sources[row]];
      }
    }
    for (int measure = 0; measure < measures.length; measure++) {
      if (hasMeasure(measure)) {
        long[] column = measures[measure];
        for (int row = 0; row < count; row++) {
          column[row] = column[sources[row]];
        }
      }
    }
  }

  private static void markOutliers(int[] values, int low, int high, int count, int[] signs) {
    for (int row = 0; row < count; row++) {
      signs[row] |= (values[row] - low) | (high - values[row]);
    }
  }

  private static void convertToQuarters(
      long[] timesMs, int count, long dayStartMs, int[] quarters) {
    for (int row = 0; row < count; row++) {
      quarters[row] = (int) (timesMs[row] - dayStartMs) / (int) TimeCells.QUARTER_MS;
    }
  }
}
