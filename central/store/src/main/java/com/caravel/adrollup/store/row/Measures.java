package com.caravel.adrollup.store.row;

/** Relates the count measures to event types. */
public final class Measures {
  private Measures() {}

  /** Replaces each of values[0, count), which are type codes, by 1 if it is typeCode, else 0. */
  public static void convertTypesToCounts(long[] values, int count, int typeCode) {
    for (int index = 0; index < count; index++) {
      values[index] = ((values[index] ^ typeCode) - 1) >>> (Long.SIZE - 1);
    }
  }
}
