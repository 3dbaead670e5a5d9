package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Some rows of a raw, time-ordered scan, which may count with the opposite sign. It stores ranges
 * of rows, so a selection of nearly all rows takes little memory.
 *
 * @param firstPosition the position in {@code ranges} of the source's row 0
 * @param firstIndex the number of selected positions before this scan's row 0
 */
record SelectedScan(
    Scan source,
    Ranges ranges,
    int firstPosition,
    int firstIndex,
    int rowCount,
    boolean isRetraction)
    implements Scan {
  /** Ascending positions, as ranges of consecutive ones. */
  static final class Ranges {
    private final int[] startPositions;

    /** The number of positions before each range, and then that of all. */
    private final int[] startIndexes;

    private Ranges(BitSet positions) {
      IntStream.Builder starts = IntStream.builder();
      IntStream.Builder indexes = IntStream.builder().add(0);
      int count = 0;
      for (int start = positions.nextSetBit(0); start >= 0; ) {
        int end = positions.nextClearBit(start);
        count += end - start;
        starts.add(start);
        indexes.add(count);
        start = positions.nextSetBit(end);
      }
      startPositions = starts.build().toArray();
      startIndexes = indexes.build().toArray();
    }

    private int getPosition(int index) {
      int range = findFloor(startIndexes, index);
      return startPositions[range] + index - startIndexes[range];
    }

    private int countPositionsBefore(int position) {
      int range = findFloor(startPositions, position);
      return range < 0
          ? 0
          : Math.min(
              startIndexes[range + 1], startIndexes[range] + position - startPositions[range]);
    }

    /** Copies count elements from the array window, which starts at the position of startIndex. */
    private void gatherElements(Object window, int startIndex, int count, Object target) {
      int range = findFloor(startIndexes, startIndex);
      int windowStart = getPosition(startIndex);
      for (int index = startIndex; index < startIndex + count; range++) {
        int length = Math.min(startIndexes[range + 1], startIndex + count) - index;
        int position = startPositions[range] + index - startIndexes[range];
        System.arraycopy(window, position - windowStart, target, index - startIndex, length);
        index += length;
      }
    }

    private static int findFloor(int[] ascending, int value) {
      int index = Arrays.binarySearch(ascending, value);
      return index >= 0 ? index : -index - 2;
    }
  }

  /**
   * Adds a scan of the {@code selectedRows} of {@code source} to {@code target}, if there are any.
   */
  static void addScan(Scan source, BitSet selectedRows, boolean isRetraction, List<Scan> target) {
    int rowCount = selectedRows.cardinality();
    if (rowCount == source.getRowCount() && isRetraction == source.isRetraction()) {
      target.add(source);
    } else if (rowCount > 0) {
      target.add(new SelectedScan(source, new Ranges(selectedRows), 0, 0, rowCount, isRetraction));
    }
  }

  @Override
  public StoreDictionary getDictionary() {
    return source.getDictionary();
  }

  @Override
  public long getAdvertiser() {
    return source.getAdvertiser();
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public int getTypeMask() {
    return source.getTypeMask();
  }

  @Override
  public boolean isRollup() {
    return false;
  }

  @Override
  public boolean isTimeOrdered() {
    return true;
  }

  @Override
  public long getMinTimeMs() {
    return source.getMinTimeMs();
  }

  @Override
  public long getMaxTimeMs() {
    return source.getMaxTimeMs();
  }

  @Override
  public long estimateReadBytes() {
    return source.estimateReadBytes() * countSourceRows(0, rowCount) / source.getRowCount();
  }

  @Override
  public int countBatchRows(ReadBuffers buffers, int startRow) {
    int sourceRow = toSourceRow(startRow);
    return countRowsBefore(sourceRow + source.countBatchRows(buffers, sourceRow)) - startRow;
  }

  @Override
  public void announceRead(ReadBuffers buffers, int startRow, int endRow) {
    source.announceRead(buffers, toSourceRow(startRow), toSourceRow(endRow - 1) + 1);
  }

  @Override
  public int findRow(ReadBuffers buffers, int startRow, int endRow, long timeMs) {
    return countRowsBefore(
        source.findRow(buffers, toSourceRow(startRow), toSourceRow(endRow - 1) + 1, timeMs));
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    List<Scan> parts = new ArrayList<>();
    int sourceRow = toSourceRow(startRow);
    for (Scan part :
        source.splitByBucket(buffers, sourceRow, toSourceRow(endRow - 1) + 1, bucketEnd)) {
      int row = countRowsBefore(sourceRow);
      int count = countRowsBefore(sourceRow + part.getRowCount()) - row;
      if (count > 0) {
        parts.add(
            new SelectedScan(
                part, ranges, firstPosition + sourceRow, firstIndex + row, count, isRetraction));
      }
      sourceRow += part.getRowCount();
    }
    return parts;
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return source.readTimeMs(buffers, toSourceRow(row));
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int count, long[] target) {
    readColumn(
        startRow,
        count,
        target,
        long[]::new,
        (row, length, window) -> source.readTimesMs(buffers, row, length, window));
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int count, int[] target) {
    readColumn(
        startRow,
        count,
        target,
        int[]::new,
        (row, length, window) -> source.readTupleCodes(buffers, group, row, length, window));
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int count, int[] target) {
    readColumn(
        startRow,
        count,
        target,
        int[]::new,
        (row, length, window) -> source.readTypeCodes(buffers, row, length, window));
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int count, long[] target) {
    int[] magnitudeBits = {0};
    readColumn(
        startRow,
        count,
        target,
        long[]::new,
        (row, length, window) ->
            magnitudeBits[0] = source.readMeasure(buffers, measure, row, length, window));
    return magnitudeBits[0];
  }

  /** One of the source's read methods, for the array type A. */
  private interface ColumnReader<A> {
    void readRows(int startRow, int count, A target);
  }

  private <A> void readColumn(
      int startRow, int count, A target, IntFunction<A> allocator, ColumnReader<A> reader) {
    if (count == 0) {
      return;
    }
    int length = countSourceRows(startRow, count);
    A window = length == count ? target : allocator.apply(length);
    reader.readRows(toSourceRow(startRow), length, window);
    if (length != count) {
      ranges.gatherElements(window, firstIndex + startRow, count, target);
    }
  }

  private int countSourceRows(int startRow, int count) {
    return toSourceRow(startRow + count - 1) + 1 - toSourceRow(startRow);
  }

  private int toSourceRow(int row) {
    return ranges.getPosition(firstIndex + row) - firstPosition;
  }

  private int countRowsBefore(int sourceRow) {
    return ranges.countPositionsBefore(firstPosition + sourceRow) - firstIndex;
  }
}
