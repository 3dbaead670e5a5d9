package com.caravel.adrollup.store.row;

/** Relates the count measures to event types. */
public final class Measures {
  private Measures() {}

  /**
   * Replaces each of values[0, count), whose low bits are a type, by 1 if it is typeCode, else 0.
   */
  public static void convertTypesToCounts(long[] values, int count, int typeCode) {
    for (int index = 0; index < count; index++) {
      values[index] = (((values[index] & RowBuffer.TYPE_MASK) ^ typeCode) - 1) >>> (Long.SIZE - 1);
    }
  }
}
