package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows [firstRow, endRow) of the sums of a section's events, by quarter hour, type and some
 * axes. They ascend by time.
 */
public record SectionRollup(Columns columns, int firstRow, int endRow) implements Scan {
  static final long CELL_MS = Grain.QUARTER_HOUR.getWidthMs();

  private static final int MAX_AXIS_COUNT = 3;

  /** Separates events by their values of {@code dimension}, or by their tuples if it is null. */
  public record Axis(DimensionGroup group, @Nullable Dimension dimension) {}

  /** The index of a row's first sum, which is its number of events. Its amounts follow. */
  static final int COUNT_COLUMN = 0;

  /** What all slices of one rollup share. Its arrays are never modified. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Columns(
      StoreDictionary dictionary,
      long advertiser,
      List<Axis> axes,
      int typeMask,
      boolean hasNegativeAmounts,
      long[] timesMs,
      int[] typeCodes,
      int[][] tuplesByAxis,
      long[][] sumsByColumn) {

    long countBytes() {
      return (long) timesMs.length
          * (Long.BYTES * (1L + sumsByColumn.length) + Integer.BYTES * (1L + axes.size()));
    }
  }

  /**
   * Returns the coarsest axes of a rollup that has the dimensions of {@code request}, or null if it
   * needs more than three, raw rows, or a part of a quarter hour.
   */
  public static @Nullable List<Axis> findAxes(ScanRequest request) {
    if (request.detail() != ScanRequest.Detail.SUMS
        || request.fromMs() % CELL_MS != 0
        || request.toMs() % CELL_MS != 0) {
      return null;
    }
    SortedMap<DimensionGroup, Axis> axesByGroup = new TreeMap<>();
    Stream.concat(request.dimensions().stream(), request.condition().getDimensions().stream())
        .forEach(
            (Dimension dimension) ->
                axesByGroup.merge(
                    dimension.getGroup(),
                    new Axis(dimension.getGroup(), dimension),
                    (known, added) -> known.equals(added) ? known : new Axis(known.group(), null)));
    return axesByGroup.size() > MAX_AXIS_COUNT ? null : List.copyOf(axesByGroup.values());
  }

  public long countBytes() {
    return columns.countBytes();
  }

  /**
   * Returns the rows in the range of a request that has {@linkplain #findAxes axes}, or null if one
   * of its buckets ends inside their quarter hours.
   */
  public @Nullable SectionRollup selectRows(ScanRequest request) {
    SectionRollup rows =
        new SectionRollup(columns, findPosition(request.fromMs()), findPosition(request.toMs()));
    return rows.fitsBuckets(request.bucketEnd()) ? rows : null;
  }

  /** Returns whether no row's quarter hour crosses a result of {@code bucketEnd}. */
  private boolean fitsBuckets(LongUnaryOperator bucketEnd) {
    for (int row = firstRow; row < endRow; ) {
      long endMs = bucketEnd.applyAsLong(columns.timesMs[row]);
      if (endMs != Long.MAX_VALUE && endMs % CELL_MS != 0) {
        return false;
      }
      row = findPosition(endMs);
    }
    return true;
  }

  @Override
  public StoreDictionary getDictionary() {
    return columns.dictionary;
  }

  @Override
  public long getAdvertiser() {
    return columns.advertiser;
  }

  @Override
  public int getRowCount() {
    return endRow - firstRow;
  }

  @Override
  public int getTypeMask() {
    return columns.typeMask;
  }

  @Override
  public boolean isRollup() {
    return true;
  }

  @Override
  public boolean isRetraction() {
    return false;
  }

  @Override
  public boolean isTimeOrdered() {
    return true;
  }

  @Override
  public long getMinTimeMs() {
    return columns.timesMs[firstRow];
  }

  @Override
  public long getMaxTimeMs() {
    return columns.timesMs[endRow - 1];
  }

  /** Each row has one event type, so this may be false, as for a cube. */
  @Override
  public boolean mayHaveNegativeAmounts(ReadBuffers buffers) {
    return columns.hasNegativeAmounts;
  }

  @Override
  public int findRow(ReadBuffers buffers, int startRow, int stopRow, long timeMs) {
    return Math.clamp(findPosition(timeMs) - firstRow, startRow, stopRow);
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int stopRow, LongUnaryOperator bucketEnd) {
    List<Scan> parts = new ArrayList<>();
    for (int row = startRow; row < stopRow; row += parts.getLast().getRowCount()) {
      int nextRow = findRow(buffers, row, stopRow, bucketEnd.applyAsLong(readTimeMs(buffers, row)));
      parts.add(new SectionRollup(columns, firstRow + row, firstRow + nextRow));
    }
    return parts;
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return columns.timesMs[firstRow + row];
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    System.arraycopy(columns.timesMs, firstRow + startRow, target, 0, rowCount);
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    for (int axis = 0; axis < columns.axes.size(); axis++) {
      if (columns.axes.get(axis).group().equals(group)) {
        System.arraycopy(columns.tuplesByAxis[axis], firstRow + startRow, target, 0, rowCount);
        return;
      }
    }
    throw new IllegalArgumentException("group=%s is not among %s".formatted(group, columns.axes));
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    System.arraycopy(columns.typeCodes, firstRow + startRow, target, 0, rowCount);
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    int column = measure.isCount() ? COUNT_COLUMN : COUNT_COLUMN + 1 + measure.getAmountNumber();
    if (column >= columns.sumsByColumn.length) {
      Arrays.fill(target, 0, rowCount, 0);
      return 0;
    }
    int start = firstRow + startRow;
    System.arraycopy(columns.sumsByColumn[column], start, target, 0, rowCount);
    if (measure.isCount()) {
      for (int row = 0; row < rowCount; row++) {
        target[row] = columns.typeCodes[start + row] == measure.getTypeCode() ? target[row] : 0;
      }
    }
    return MemtableScan.countMagnitudeBits(target, rowCount);
  }

  /** Returns the first position in [firstRow, endRow] whose time is at least {@code timeMs}. */
  private int findPosition(long timeMs) {
    int low = firstRow;
    int high = endRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (columns.timesMs[middle] < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
