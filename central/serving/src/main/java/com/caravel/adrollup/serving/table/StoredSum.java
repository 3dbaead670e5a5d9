package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;

/**
 * A column of sums in a table. All columns add modulo 2^64. An amount whose sums may not fit has a
 * second, <i>coarse</i> column, in which each row adds its value divided by 2^{@link #COARSE_SHIFT}
 * and rounded. The two give the exact sum while the rounding errors total less than 2^63.
 *
 * @param number 0 for the count of the entry's event type, and else 1 more than an amount's number
 */
public record StoredSum(int number, boolean coarse) {
  public static final int COARSE_SHIFT = 24;

  /** The total of absolute amounts from which an advertiser's coarse columns are filled. */
  public static final double MIN_COARSE_MAGNITUDE = 0x1p52;

  /** The total of absolute amounts up to which a coarse column cannot overflow. */
  public static final double MAX_MAGNITUDE = 0x1p86;

  /** Every table starts with the count, cost and revenue. It omits other amounts that are all 0. */
  public static final int BUILT_IN_COUNT = 1 + Measure.BUILT_IN_AMOUNT_COUNT;

  public static final int MAX_COUNT = 1 + Measure.MAX_AMOUNT_COUNT;
  public static final int COST_NUMBER = findNumber(Metric.COST_MICROS);

  /** Returns the number of the column that {@code sum} adds up. */
  public static int findNumber(Metric sum) {
    return sum.dependsOnAmounts() ? 1 + sum.getMeasure().getAmountNumber() : 0;
  }

  /** Returns what {@code value} of this sum adds to this column. */
  public long convertValue(long value) {
    return coarse ? (value >> COARSE_SHIFT) + ((value >>> (COARSE_SHIFT - 1)) & 1) : value;
  }
}
