package com.caravel.adrollup.engine.result;

/** The values of one {@code group_by} key in a result. Immutable. */
public sealed interface KeyColumn permits LongColumn, TextColumn {
  /** Returns a column of the values at {@code rows}. */
  KeyColumn selectRows(int[] rows);

  /** Returns the value's term of {@link GroupHash}. */
  int hashValue(int row);

  /** Compares this column's value at {@code row} with that of a column of the same type. */
  int compareValues(int row, KeyColumn other, int otherRow);
}
