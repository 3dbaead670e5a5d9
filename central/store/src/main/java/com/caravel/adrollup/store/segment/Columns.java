package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.column.Table;

/**
 * The column numbers of raw and rollup tables. Both start with time, four codes and two amounts.
 */
public final class Columns {
  public static final int TIME = Table.KEY_COLUMN;

  /** The first of the tuple codes, which are ordered by group index. */
  public static final int FIRST_CODE = Table.PALETTE_COLUMN;

  public static final int COST = 5;
  public static final int REVENUE = 6;

  /** The first of a rollup's event counts, which are ordered by type code. */
  public static final int FIRST_COUNT = 7;

  public static final int ROLLUP_COLUMN_COUNT = FIRST_COUNT + EventType.BUILT_IN_COUNT;

  static final int TYPE = 7;

  /** A raw row's {@link RowBuffer} header without the type. */
  static final int HEADER = 8;

  static final int FIRST_ID_WORD = 9;

  private Columns() {}

  /**
   * Returns the stored form of a time of saving: 0 if it is unknown, and otherwise the delay after
   * the event time, plus 1 unless it is negative. Delays need few bits.
   */
  static long encodeSavedTime(long savedAtMs, long eventTimeMs) {
    long delayMs = savedAtMs - eventTimeMs;
    return (delayMs + (~delayMs >>> 63)) & maskUnlessZero(savedAtMs);
  }

  static long decodeSavedTime(long value, long eventTimeMs) {
    return (eventTimeMs + value - (~value >>> 63)) & maskUnlessZero(value);
  }

  /**
   * {@link Event#UNKNOWN_SAVE_TIME} is 0 too. Without branches, loops over times are vectorized.
   */
  private static long maskUnlessZero(long value) {
    return (value | -value) >> 63;
  }
}
