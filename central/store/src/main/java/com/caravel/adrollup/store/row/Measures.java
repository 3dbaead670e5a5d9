package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Measure;

/** Relates the count measures to event types. */
public final class Measures {
  private Measures() {}

  /** Returns the code of the event type that measure counts, or -1 if measure is an amount. */
  public static int getCountedTypeCode(Measure measure) {
    return switch (measure) {
      case IMPRESSIONS -> EventType.IMPRESSION.getCode();
      case CLICKS -> EventType.CLICK.getCode();
      case CONVERSIONS -> EventType.CONVERSION.getCode();
      case COST_MICROS, REVENUE_MICROS -> -1;
    };
  }

  /**
   * Replaces each of values[0, count), whose low bits are a type, by 1 if it is typeCode, else 0.
   */
  public static void convertTypesToCounts(long[] values, int count, int typeCode) {
    for (int index = 0; index < count; index++) {
      values[index] = (((values[index] & RowBuffer.TYPE_MASK) ^ typeCode) - 1) >>> (Long.SIZE - 1);
    }
  }
}
