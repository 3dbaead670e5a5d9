package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.sql.error.SqlState;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Order, equality and size of the values of {@link SqlType}. Operands have the same type. */
public final class Values {
  /** The longest string that an expression may produce. */
  public static final int MAX_TEXT_CHARS = 1 << 20;

  private Values() {}

  /** Compares two values. Null is the greatest, and strings are in code point order. */
  public static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long value -> value.compareTo((Long) right);
      case String value -> compareText(value, (String) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      // Adding zero removes the sign of a negative zero.
      case Double value -> Double.compare(value + 0.0, (Double) right + 0.0);
      case Instant value -> value.compareTo((Instant) right);
      case Boolean value -> value.compareTo((Boolean) right);
      case LocalDate value -> value.compareTo((LocalDate) right);
      case LocalDateTime value -> value.compareTo((LocalDateTime) right);
      case Interval value ->
          Long.compare(value.toTotalMicros(), ((Interval) right).toTotalMicros());
      case ObjectReference value -> Long.compare(value.oid(), ((ObjectReference) right).oid());
      case List<?> value ->
          Arrays.compare(value.toArray(), ((List<?>) right).toArray(), Values::compareValues);
      default -> throw new IllegalArgumentException("Not an SQL value: " + left.getClass());
    };
  }

  /** Returns an object that equals that of another value if the values are not distinct. */
  public static @Nullable Object toHashKey(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case BigDecimal number -> number.stripTrailingZeros();
      case Double number -> number + 0.0;
      case Interval interval -> interval.toTotalMicros();
      case List<?> list -> list.stream().map(Values::toHashKey).toList();
      default -> value;
    };
  }

  /** Returns the approximate heap size of {@code value}, with one reference to it. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 4;
      case String text -> 44 + 2L * text.length();
      case BigDecimal number -> 44 + number.precision();
      case List<?> list -> 44 + list.stream().mapToLong(Values::estimateBytes).sum();
      case LocalDateTime _ -> 76;
      default -> 28;
    };
  }

  /** Throws unless a string or array of {@code length} characters or bytes may be produced. */
  public static void checkLength(long length) {
    if (length > MAX_TEXT_CHARS) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a value of length %d exceeds the limit of %d".formatted(length, MAX_TEXT_CHARS));
    }
  }

  private static int compareText(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
