package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Raw or rollup rows of one advertiser, all inside the requested time range and none void. Rows are
 * numbered from 0. Immutable and thread-safe; valid while its snapshot is open.
 *
 * <p>Each read method decodes rows [startRow, startRow + rowCount) into target[0, rowCount), for
 * any rowCount. The calling thread passes its own {@link ReadBuffers}.
 */
public interface Scan {
  /** Returns the dictionary of this scan's codes. Nearly always, all scans share one instance. */
  StoreDictionary getDictionary();

  long getAdvertiser();

  int getRowCount();

  /** Returns true if a row is a sum of events, and false if it is one event. */
  boolean isRollup();

  /** Returns whether the rows are displaced events, whose counts and amounts must be subtracted. */
  boolean isRetraction();

  /** Returns whether times ascend with the row number, which holds for all flushed rows. */
  boolean isTimeOrdered();

  /** Returns a lower bound of the rows' times, inside the requested range. */
  long getMinTimeMs();

  /** Returns an inclusive upper bound of the rows' times, inside the requested range. */
  long getMaxTimeMs();

  /** Returns the position of row in its storage block. A read that starts at 0 is the fastest. */
  default int getOffsetInBlock(int row) {
    return 0;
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
   * with the row's values of the requested dimensions; the tuple's other values are meaningless.
   */
  void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target);

  /** Reads each raw row's {@link EventType#getCode}. Not available for rollups. */
  void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target);

  /**
   * Reads a measure. For raw rows the three counts are 0 or 1.
   *
   * @return a bit count b, at most 64, such that every value read has a magnitude below 2^b
   */
  int readMeasure(ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target);
}
