package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.query.Metric;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** The sums of a group, each a 128-bit two's complement integer. */
public interface Sums {
  /** Returns the lower 64 bits of {@code sum}, which may be an integer formula. */
  long getLowBits(Metric sum);

  /** Returns the upper 64 bits of {@code sum}. */
  long getHighBits(Metric sum);

  /** Returns whether {@link #getLowBits} is the whole value of {@code sum}. */
  default boolean fitsInLong(Metric sum) {
    return getHighBits(sum) == getLowBits(sum) >> 63;
  }

  default BigInteger getExactSum(Metric sum) {
    return new BigInteger(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(getHighBits(sum))
            .putLong(getLowBits(sum))
            .array());
  }

  /** Returns the value of {@code ratio}, or NaN if its divisor is zero. */
  default double getRatio(Metric ratio) {
    return ratio.isFormula()
        ? ratio.computeValue(this::getExactSum)
        : ratio.computeRatio(
            getRoundedSum(ratio.getNumerator()), getRoundedSum(ratio.getDenominator()));
  }

  private double getRoundedSum(Metric sum) {
    return fitsInLong(sum) ? (double) getLowBits(sum) : getExactSum(sum).doubleValue();
  }
}
