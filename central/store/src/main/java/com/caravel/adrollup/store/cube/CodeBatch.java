package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import java.util.Arrays;

/** Up to 1,024 rows on their way into a table, in columns. Not thread-safe. */
final class CodeBatch {
  static final int COUNT = 0;
  static final int COST = 1;
  static final int REVENUE = 2;

  final int[][] codes;
  final long[][] measures;
  final int[] types;
  int size;
  private final int[] positions;

  CodeBatch(long maxRowCount) {
    int capacity = (int) Math.min(maxRowCount, Scan.MAX_BATCH_ROW_COUNT);
    codes = new int[Cuboid.AXIS_COUNT][capacity];
    measures = new long[IndexPage.MEASURE_COUNT][capacity];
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

      scan.readTimesMs(buffers, row, count, measures[COUNT]);
      convertToQuarters(
          measures[COUNT],
          count,
          Grain.DAY.getCellStart(scan.getMinTimeMs()),
          codes[Cuboid.TIME_AXIS]);
      scan.readTypeCodes(buffers, row, count, types);
      Arrays.fill(measures[COUNT], 0, count, 1);
      scan.readMeasure(buffers, Measure.COST_MICROS, row, count, measures[COST]);
      scan.readMeasure(buffers, Measure.REVENUE_MICROS, row, count, measures[REVENUE]);
      size = count;
      action.run();
      row += count;
    }
  }

  /** Keeps the raw rows of typeCode. */
  void retainType(int typeCode) {
    Arrays.fill(positions, 0, size, 0);
    markOutliers(types, typeCode, typeCode, size, positions);
    removeOutliers();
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

  /** Removes the rows whose elements of positions are negative. */
  private void removeOutliers() {
    int keptCount = 0;
    for (int row = 0; row < size; row++) {
      int sign = positions[row];
      positions[keptCount] = row;
      keptCount += ~sign >>> (Integer.SIZE - 1);
    }
    if (keptCount < size) {
      size = keptCount;
      compactColumns();
    }
  }

  private void compactColumns() {
    for (int[] column : codes) {
      for (int row = 0; row < size; row++) {
        column[row] = column[positions[row]];
      }
    }
    for (long[] column : measures) {
      for (int row = 0; row < size; row++) {
        column[row] = column[positions[row]];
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
