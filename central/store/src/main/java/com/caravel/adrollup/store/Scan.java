package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Raw or rollup rows of one advertiser, all inside the requested time range and none void. Rows are
 * numbered from 0. Immutable and thread-safe; valid while its snapshot is open.
 *
 * <p>Each read method decodes rows [startRow, startRow + rowCount) into target[0, rowCount), which
 * must lie within one {@linkplain #countBatchRows batch}. The calling thread passes its own {@link
 * ReadBuffers}.
 */
public interface Scan {
  int MAX_BATCH_ROW_COUNT = 1024;

  /** Returns the dictionary of this scan's codes. Nearly always, all scans share one instance. */
  StoreDictionary getDictionary();

  long getAdvertiser();

  int getRowCount();

  /** Returns a bit for the {@link EventType#getCode} of each type that the events may have. */
  int getTypeMask();

  /** Returns true if a row is a sum of events, and false if it is one event. */
  boolean isRollup();

  /** Returns whether the rows must be subtracted, such as events that a correction displaced. */
  boolean isRetraction();

  /** Returns whether times ascend with the row number, which holds for flushed raw rows. */
  boolean isTimeOrdered();

  /** Returns a lower bound of the rows' times, inside the requested range. */
  long getMinTimeMs();

  /** Returns an inclusive upper bound of the rows' times, inside the requested range. */
  long getMaxTimeMs();

  /** Returns about how many rows {@link #skipRows} leaves. */
  default int estimateReadRowCount() {
    return getRowCount();
  }

  /** Returns about how many bytes of files a query reads for this scan. */
  default long estimateReadBytes() {
    return 0;
  }

  /**
   * Returns whether these are rows of a cube, which all have one event type. Such a scan also has
   * rows outside the request's time range and condition, and the caller must leave out those that
   * {@link #skipRows} and {@link #selectRows} reject.
   */
  default boolean isClustered() {
    return false;
  }

  /** Returns the first row in [startRow, endRow) that may match, or else at least endRow. */
  default int skipRows(ReadBuffers buffers, int startRow, int endRow) {
    return startRow;
  }

  /** Returns how many rows from startRow one read may have, if the scan has that many. */
  default int countBatchRows(ReadBuffers buffers, int startRow) {
    return MAX_BATCH_ROW_COUNT;
  }

  /**
   * Returns how many of the rows match. If that is less than rowCount, it writes their distances
   * from startRow to positions, in ascending order.
   */
  default int selectRows(ReadBuffers buffers, int startRow, int rowCount, int[] positions) {
    return rowCount;
  }

  /** Returns the {@link EventType#getCode} of a clustered scan's rows. */
  default int getTypeCode() {
    throw new IllegalStateException("The scan is not clustered");
  }

  /**
   * Works like {@link #readTupleCodes}, except that it may read indexes into an array of tuple
   * codes, which it then returns. This saves translating the rows that the caller rejects.
   */
  default int @Nullable [] readTupleIndexes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    readTupleCodes(buffers, group, startRow, rowCount, target);
    return null;
  }

  /**
   * Works like {@link #readMeasure} for count of a clustered scan's rows, at positions from
   * startRow.
   */
  default int readSelectedMeasure(
      ReadBuffers buffers,
      Measure measure,
      int startRow,
      int[] positions,
      int count,
      long[] target) {
    throw new IllegalStateException("The scan is not clustered");
  }

  /** Reads the numbers, below 96, of a clustered scan's time cells. */
  default void readTimeCells(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    throw new IllegalStateException("The scan is not clustered");
  }

  /** Returns the start times of a clustered scan's cells, by their numbers. */
  default long[] getCellStartsMs() {
    throw new IllegalStateException("The scan is not clustered");
  }

  /** Returns false only if the batch that starts at row has no revenue. */
  default boolean mayHaveRevenue(ReadBuffers buffers, int row) {
    return true;
  }

  /** Returns false only if no event of this scan has a negative cost or revenue. */
  default boolean mayHaveNegativeAmounts(ReadBuffers buffers) {
    long[] amounts = new long[Math.min(getRowCount(), MAX_BATCH_ROW_COUNT)];
    long signBits = isRollup() ? -1 : 0;
    for (int row = 0, count; row < getRowCount() && signBits >= 0; row += count) {
      count = Math.min(getRowCount() - row, countBatchRows(buffers, row));
      for (Measure measure : List.of(Measure.COST_MICROS, Measure.REVENUE_MICROS)) {
        readMeasure(buffers, measure, row, count, amounts);
        for (int index = 0; index < count; index++) {
          signBits |= amounts[index];
        }
      }
    }
    return signBits < 0;
  }

  /**
   * Declares that buffers will read the non-empty range [startRow, endRow), so that disk reads can
   * start early.
   */
  default void announceRead(ReadBuffers buffers, int startRow, int endRow) {}

  /**
   * Returns the first row in [startRow, endRow) whose time is at least timeMs, or else endRow. Only
   * for a non-empty range of a scan that {@linkplain #isTimeOrdered is time-ordered}.
   */
  default int findRow(ReadBuffers buffers, int startRow, int endRow, long timeMs) {
    throw new IllegalStateException("The scan is not time-ordered");
  }

  /**
   * Divides the rows [startRow, endRow) into non-empty scans whose time bounds lie in one bucket.
   *
   * @param bucketEnd maps a row's time to the exclusive end of its bucket
   */
  List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd);

  /** Returns one row's value of {@link #readTimesMs}. */
  long readTimeMs(ReadBuffers buffers, int row);

  /** Reads event times, or the start times of rollup cells. */
  void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target);

  /**
   * Reads the tuple codes of a group that has a requested dimension. A rollup row has some tuple
   * with the row's values of the requested dimensions; the tuple's other values are meaningless. If
   * the advertiser is the only requested dimension, there may be none: see {@link #getAdvertiser}.
   */
  void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target);

  /** Reads each row's {@link EventType#getCode}. A rollup has them only if it is clustered. */
  void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target);

  /**
   * Reads a measure, which is 0 if it is not stored. For raw rows the counts are 0 or 1.
   *
   * @return a bit count b, at most 64, such that every value read has a magnitude below 2^b
   */
  int readMeasure(ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target);
}
