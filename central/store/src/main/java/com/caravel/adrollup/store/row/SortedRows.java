package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.store.dictionary.Dictionary;

/** Random access to rows whose sort keys ascend within each section. Not thread-safe. */
public interface SortedRows {
  Dictionary getDictionary();

  int getIdWordCount();

  /** Returns the declared columns in which any row may have a value. */
  DeclaredColumns getDeclaredColumns();

  long readTimeMs(int row);

  /** Copies the event times of count rows from startRow to the start of target. */
  default void readEventTimes(int startRow, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = readTimeMs(startRow + row);
    }
  }

  /** Returns true only if the superseded rows of each sort key ascend by their body hashes. */
  default boolean hasBodyOrder() {
    return false;
  }

  /** Returns the first row in [startRow, endRow) whose time is at least timeMs, or else endRow. */
  int findRow(int startRow, int endRow, long timeMs);

  /** Replaces the contents of target by count rows from startRow. */
  void readRows(int startRow, int count, RowBuffer target);

  /** Copies the event times and the times of saving of count rows from startRow. */
  default void readTimes(int startRow, int count, long[] eventTimesMs, long[] savedTimesMs) {
    RowBuffer rows = new RowBuffer(getIdWordCount(), count);
    readRows(startRow, count, rows);
    rows.readColumn(RowBuffer.TIME_WORD, 0, count, eventTimesMs, 0);
    rows.readColumn(RowBuffer.SAVED_TIME_WORD, 0, count, savedTimesMs, 0);
  }
}
