package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.Measures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A scan of consecutive rows of a raw or rollup table. */
public final class TableScan implements Scan {
  /** A report reads about five of the columns, and at least a page of each. */
  private static final long READ_BYTES_PER_ROW = 6;

  private static final long MIN_READ_BYTES = 5 * 4096;

  private final EventTable source;
  private final Table table;
  private final long advertiser;
  private final boolean retraction;
  private final int firstRow;
  private final int endRow;
  private final long minTimeMs;
  private final long maxTimeMs;

  /** Creates a scan of the rows [firstRow, endRow) of source. */
  public TableScan(
      EventTable source, long advertiser, boolean retraction, int firstRow, int endRow) {
    this(source, advertiser, retraction, firstRow, endRow, source.minTimeMs(), source.maxTimeMs());
  }

  private TableScan(
      EventTable source,
      long advertiser,
      boolean retraction,
      int firstRow,
      int endRow,
      long minTimeMs,
      long maxTimeMs) {
    this.source = source;
    this.advertiser = advertiser;
    this.retraction = retraction;
    this.firstRow = firstRow;
    this.endRow = endRow;
    this.minTimeMs = minTimeMs;
    this.maxTimeMs = maxTimeMs;
    table = source.table();
  }

  /** Returns the rows, possibly none, whose times are in [fromMs, toMs). */
  public TableScan sliceRows(ReadBuffers buffers, long fromMs, long toMs) {
    int start = table.findRowInBounds(buffers, firstRow, endRow, fromMs, minTimeMs, maxTimeMs);
    long startTimeMs = Math.max(minTimeMs, fromMs);
    int end = table.findRowInBounds(buffers, start, endRow, toMs, startTimeMs, maxTimeMs);
    return new TableScan(
        source, advertiser, retraction, start, end, startTimeMs, Math.min(maxTimeMs, toMs - 1));
  }

  /** Returns the rows after the first rowCount, whose times must all be at least fromMs. */
  public TableScan skipRows(int rowCount, long fromMs) {
    return new TableScan(
        source,
        advertiser,
        retraction,
        firstRow + rowCount,
        endRow,
        Math.max(minTimeMs, fromMs),
        maxTimeMs);
  }

  /** Returns the rows [startRow, stopRow) of this scan. */
  public TableScan selectRows(int startRow, int stopRow) {
    return new TableScan(
        source,
        advertiser,
        retraction,
        firstRow + startRow,
        firstRow + stopRow,
        minTimeMs,
        maxTimeMs);
  }

  /** Returns the number in the table of this scan's row 0. */
  public int getFirstRow() {
    return firstRow;
  }

  @Override
  public Dictionary getDictionary() {
    return source.dictionary();
  }

  @Override
  public long getAdvertiser() {
    return advertiser;
  }

  @Override
  public int getRowCount() {
    return endRow - firstRow;
  }

  @Override
  public int getTypeMask() {
    return EventType.BUILT_IN_MASK | source.declared().typeMask();
  }

  @Override
  public boolean isRollup() {
    return source.isRollup();
  }

  @Override
  public boolean isRetraction() {
    return retraction;
  }

  @Override
  public boolean isTimeOrdered() {
    return true;
  }

  @Override
  public long getMinTimeMs() {
    return minTimeMs;
  }

  @Override
  public long getMaxTimeMs() {
    return maxTimeMs;
  }

  @Override
  public int countBatchRows(ReadBuffers buffers, int startRow) {
    return MAX_BATCH_ROW_COUNT - (firstRow + startRow) % Table.BLOCK_ROW_COUNT;
  }

  @Override
  public long estimateReadBytes() {
    return Math.max(MIN_READ_BYTES, READ_BYTES_PER_ROW * getRowCount());
  }

  @Override
  public void announceRead(ReadBuffers buffers, int startRow, int stopRow) {
    buffers.getPrefetcher(isRollup()).addRange(table, firstRow + startRow, firstRow + stopRow);
  }

  @Override
  public int findRow(ReadBuffers buffers, int startRow, int stopRow, long timeMs) {
    return table.findRowInBounds(
            buffers,
            firstRow + startRow,
            firstRow + stopRow,
            timeMs,
            readTimeMs(buffers, startRow),
            readTimeMs(buffers, stopRow - 1))
        - firstRow;
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int stopRow, LongUnaryOperator bucketEnd) {
    List<Scan> parts = new ArrayList<>();
    for (int row = startRow; row < stopRow; row += parts.getLast().getRowCount()) {
      long timeMs = readTimeMs(buffers, row);
      parts.add(
          selectRows(0, stopRow)
              .skipRows(row, timeMs)
              .sliceRows(buffers, timeMs, bucketEnd.applyAsLong(timeMs)));
    }
    return parts;
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    buffers.getPrefetcher(isRollup()).prefetchColumn(Columns.TIME);
    return table.getValue(buffers, Columns.TIME, firstRow + row);
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    readLongs(buffers, Columns.TIME, startRow, rowCount, target);
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    int column = source.findCodeColumn(group);
    if (column < 0) {
      Arrays.fill(target, 0, rowCount, 0);
    } else {
      readInts(buffers, column, startRow, rowCount, target);
    }
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    if (isRollup()) {
      throw new IllegalStateException("A rollup scan has no type codes");
    }
    readInts(buffers, Columns.TYPE, startRow, rowCount, target);
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    int typeCode = measure.getTypeCode();
    if (typeCode >= 0 && !isRollup()) {
      readLongs(buffers, Columns.TYPE, startRow, rowCount, target);
      Measures.convertTypesToCounts(target, rowCount, typeCode);
      return 1;
    }
    int column = source.findMeasureColumn(measure);
    if (column < 0) {
      Arrays.fill(target, 0, rowCount, 0);
      return 0;
    }
    return readLongs(buffers, column, startRow, rowCount, target);
  }

  private void readInts(ReadBuffers buffers, int column, int startRow, int rowCount, int[] target) {
    buffers.getPrefetcher(isRollup()).prefetchColumn(column);
    table.readInts(buffers, column, firstRow + startRow, rowCount, target);
  }

  private int readLongs(
      ReadBuffers buffers, int column, int startRow, int rowCount, long[] target) {
    buffers.getPrefetcher(isRollup()).prefetchColumn(column);
    return table.readLongs(buffers, column, firstRow + startRow, rowCount, target);
  }
}
