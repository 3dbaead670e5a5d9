package com.caravel.adrollup.engine.result;

/** Ids or time keys. */
public final class LongColumn implements KeyColumn {
  final long[] values;

  /** Takes ownership of {@code values}. */
  public LongColumn(long[] values) {
    this.values = values;
  }

  @Override
  public LongColumn selectRows(int[] rows) {
    return new LongColumn(gatherValues(values, rows));
  }

  @Override
  public int hashValue(int row) {
    return GroupHash.hashLong(values[row]);
  }

  @Override
  public int compareValues(int row, KeyColumn other, int otherRow) {
    return Long.compare(values[row], ((LongColumn) other).values[otherRow]);
  }

  static long[] gatherValues(long[] values, int[] rows) {
    long[] selected = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      selected[index] = values[rows[index]];
    }
    return selected;
  }
}
