package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The range and scale rules of PostgreSQL's numbers. */
public final class Numerics {
  /** The limit on the digits before the decimal point, and on those after it. */
  public static final int MAX_DIGITS = 1_000;

  private static final int MIN_QUOTIENT_DIGITS = 16;
  private static final int DIGITS_PER_GROUP = 4;

  private Numerics() {}

  /** Returns {@code value} with a scale of at least 0, or throws if it has too many digits. */
  public static BigDecimal checkNumeric(BigDecimal value) {
    if (value.scale() > MAX_DIGITS || (long) value.precision() - value.scale() > MAX_DIGITS) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "value overflows numeric format, whose limit is %d digits".formatted(MAX_DIGITS));
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Returns {@code value}, or throws if it is outside the range of the integer {@code type}. */
  public static long checkInteger(long value, SqlType type) {
    if ((type == SqlType.INT4 && value != (int) value)
        || (type == SqlType.INT2 && value != (short) value)) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(type + " out of range");
    }
    return value;
  }

  /** Converts an integer or numeric value. */
  public static BigDecimal toDecimal(Object value) {
    return value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
  }

  /** Returns a quotient with at least 16 significant digits, and at least each operand's scale. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor.signum() != 0);
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      weight--;
    }
    int scale =
        Math.max(
            MIN_QUOTIENT_DIGITS - weight * DIGITS_PER_GROUP,
            Math.max(dividend.scale(), divisor.scale()));
    return checkNumeric(
        dividend.divide(divisor, Math.clamp(scale, 0, MAX_DIGITS), RoundingMode.HALF_UP));
  }

  public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
    return checkNumeric(value.setScale(Math.clamp(scale, -MAX_DIGITS, MAX_DIGITS), mode));
  }

  public static void checkDivisor(boolean isNonZero) {
    if (!isNonZero) {
      throw SqlState.DIVISION_BY_ZERO.createError("division by zero");
    }
  }

  /** Returns the exponent of the leading digit in base 10,000. */
  static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value.abs().movePointLeft(getWeight(value) * DIGITS_PER_GROUP).intValue();
  }
}
