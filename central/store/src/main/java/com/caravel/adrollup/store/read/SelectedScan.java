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
import java.util.function.LongUnaryOperator;

/**
 * Some rows of a raw, time-ordered scan, which may count with the opposite sign. A read may
 * overwrite its target beyond the requested rows.
 *
 * @param firstPosition the position in {@code positions} of the source's row 0
 * @param firstIndex the number of selected positions before this scan's row 0
 */
record SelectedScan(
    Scan source,
    RankedBitSet positions,
    int firstPosition,
    int firstIndex,
    int rowCount,
    boolean isRetraction)
    implements Scan {
  /**
   * Adds a scan of the {@code selectedRows} of {@code source} to {@code target}, if there are any.
   */
  static void addScan(Scan source, BitSet selectedRows, boolean isRetraction, List<Scan> target) {
    int rowCount = selectedRows.cardinality();
    if (rowCount == source.getRowCount() && isRetraction == source.isRetraction()) {
      target.add(source);
    } else if (rowCount > 0) {
      target.add(
          new SelectedScan(source, new RankedBitSet(selectedRows), 0, 0, rowCount, isRetraction));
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
                part, positions, firstPosition + sourceRow, firstIndex + row, count, isRetraction));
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
    var _ =
        readLongs(
            startRow,
            count,
            target,
            (row, length, window) -> {
              source.readTimesMs(buffers, row, length, window);
              return Long.SIZE;
            });
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int count, int[] target) {
    readInts(
        startRow,
        count,
        target,
        (row, length, window) -> source.readTupleCodes(buffers, group, row, length, window));
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int count, int[] target) {
    readInts(
        startRow,
        count,
        target,
        (row, length, window) -> source.readTypeCodes(buffers, row, length, window));
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int count, long[] target) {
    return readLongs(
        startRow,
        count,
        target,
        (row, length, window) -> source.readMeasure(buffers, measure, row, length, window));
  }

  private interface IntReader {
    void readRows(int startRow, int count, int[] target);
  }

  private interface LongReader {
    /** Returns the bit count of {@link Scan#readMeasure}. */
    int readRows(int startRow, int count, long[] target);
  }

  private void readInts(int startRow, int count, int[] target, IntReader reader) {
    if (count > 0) {
      int sourceRow = toSourceRow(startRow);
      int length = toSourceRow(startRow + count - 1) + 1 - sourceRow;
      int[] window = length <= target.length ? target : new int[length];
      reader.readRows(sourceRow, length, window);
      if (length > count) {
        positions.compressInts(window, firstPosition + sourceRow, count, target);
      }
    }
  }

  private int readLongs(int startRow, int count, long[] target, LongReader reader) {
    if (count == 0) {
      return 0;
    }
    int sourceRow = toSourceRow(startRow);
    int length = toSourceRow(startRow + count - 1) + 1 - sourceRow;
    long[] window = length <= target.length ? target : new long[length];
    int magnitudeBits = reader.readRows(sourceRow, length, window);
    if (length > count && magnitudeBits == 0) {
      Arrays.fill(target, 0, count, 0);
    } else if (length > count) {
      positions.compressLongs(window, firstPosition + sourceRow, count, target);
    }
    return magnitudeBits;
  }

  private int countSourceRows(int startRow, int count) {
    return toSourceRow(startRow + count - 1) + 1 - toSourceRow(startRow);
  }

  private int toSourceRow(int row) {
    return positions.getPosition(firstIndex + row) - firstPosition;
  }

  private int countRowsBefore(int sourceRow) {
    return positions.countPositionsBefore(firstPosition + sourceRow) - firstIndex;
  }
}
