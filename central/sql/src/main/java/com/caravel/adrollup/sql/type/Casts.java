package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;

/** Converts values between types. */
public final class Casts {
  private static final MathContext FLOAT_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Returns whether {@code CAST} converts {@code source} to {@code target}. */
  public static boolean isCastable(SqlType source, SqlType target) {
    if (source.isArray() && target.isArray()) {
      return isCastable(source.getElementType(), target.getElementType());
    }
    return source.convertsTo(target)
        || target.convertsTo(source)
        || source.getCategory() == SqlType.Category.STRING
        || target.getCategory() == SqlType.Category.STRING
        || (source == SqlType.BOOL && target == SqlType.INT4)
        || (source == SqlType.INT4 && target == SqlType.BOOL);
  }

  public static Object castValue(
      Object value, SqlType source, SqlType target, ConversionContext context) {
    if (value instanceof String text) {
      return TextFormat.parseValue(text, target, context);
    }
    return switch (target.getCategory()) {
      case STRING ->
          value instanceof Boolean
              ? value.toString()
              : TextFormat.formatValue(value, source, context.getZone());
      case BOOLEAN -> value instanceof Long number ? Boolean.valueOf(number != 0) : value;
      case NUMBER ->
          source == SqlType.FLOAT4 && target == SqlType.NUMERIC
              ? ((BigDecimal) castNumber(value, target))
                  .round(REAL_DIGITS)
                  .stripTrailingZeros()
                  .add(BigDecimal.ZERO)
              : castNumber(value, target);
      case DATETIME -> castTime(value, target, context.getZone());
      case OBJECT ->
          target == SqlType.OID
              ? castNumber(value, SqlType.INT8)
              : context.resolveObject(target, castNumber(value, SqlType.INT8));
      case ARRAY ->
          ((List<?>) value)
              .stream()
                  .map(
                      element ->
                          element == null
                              ? null
                              : castValue(
                                  element,
                                  source.getElementType(),
                                  target.getElementType(),
                                  context))
                  .toList();
      case TIMESPAN, PSEUDO -> value;
    };
  }

  private static Object castNumber(Object value, SqlType target) {
    Number number =
        switch (value) {
          case Boolean flag -> Long.valueOf(flag ? 1 : 0);
          case ObjectReference reference -> Long.valueOf(reference.oid());
          default -> (Number) value;
        };
    if (target.isFloat()) {
      return target == SqlType.FLOAT4 ? (double) number.floatValue() : number.doubleValue();
    }
    if (number instanceof Double real) {
      if (!Double.isFinite(real)) {
        throw SqlException.unsupported("the conversion of " + real + " to " + target);
      }
      return target == SqlType.NUMERIC
          ? Numerics.checkNumeric(new BigDecimal(real, FLOAT_DIGITS).stripTrailingZeros())
          : castNumber(new BigDecimal(Math.rint(real)), target);
    }
    if (target == SqlType.NUMERIC) {
      return Numerics.toDecimal(number);
    }
    return Numerics.checkInteger(
        number instanceof BigDecimal decimal
            ? decimal.setScale(0, RoundingMode.HALF_UP).longValueExact()
            : number.longValue(),
        target);
  }

  private static Object castTime(Object value, SqlType target, Zone zone) {
    if (value instanceof Instant && target == SqlType.TIMESTAMPTZ) {
      return value;
    }
    LocalDateTime time =
        switch (value) {
          case Instant instant -> TimeZones.toLocalTime(instant, zone);
          case LocalDate date -> date.atStartOfDay();
          default -> (LocalDateTime) value;
        };
    return target == SqlType.DATE
        ? time.toLocalDate()
        : target == SqlType.TIMESTAMP ? time : TimeZones.toInstant(time, zone);
  }
}
