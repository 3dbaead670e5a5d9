package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** PostgreSQL's text form of values. */
public final class TextFormat {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,9})?");
  private static final Pattern QUOTED_ELEMENT = Pattern.compile("^$|^(?i:null)$|[\\s{},\"\\\\]");

  private TextFormat() {}

  public static String formatValue(Object value, SqlType type, Zone zone) {
    return switch (value) {
      case String text -> text;
      case Boolean flag -> flag ? "t" : "f";
      case BigDecimal number -> number.toPlainString();
      case Double number -> formatFloat(number, type);
      case Instant time -> DateTimes.formatInstant(time, zone);
      case LocalDateTime time -> DateTimes.formatTimestamp(time).toString();
      case LocalDate date -> DateTimes.formatDate(date);
      case ObjectReference reference -> reference.name();
      case List<?> _ when type == SqlType.RECORD ->
          throw SqlException.unsupported("the output of a record");
      case List<?> elements ->
          elements.stream()
              .map(
                  element ->
                      element == null
                          ? "NULL"
                          : quoteElement(formatValue(element, type.getElementType(), zone)))
              .collect(Collectors.joining(",", "{", "}"));
      default -> value.toString();
    };
  }

  public static Object parseValue(String text, SqlType type, ConversionContext context) {
    String input = text.strip();
    return switch (type.getCategory()) {
      case STRING -> text;
      case BOOLEAN -> parseBoolean(input);
      case NUMBER -> parseNumber(input, type);
      case DATETIME ->
          DateTimes.parseValue(text, type, context.getZone(), context.getTransactionTime());
      case TIMESPAN -> Interval.parse(text);
      case OBJECT ->
          type == SqlType.OID
              ? parseNumber(input, SqlType.INT8)
              : context.resolveObject(
                  type,
                  INTEGER.matcher(input).matches() ? parseNumber(input, SqlType.INT8) : input);
      case ARRAY -> parseArray(input, type, context);
      case PSEUDO -> throw SqlException.unsupported("input of type " + type);
    };
  }

  public static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "on", "1" -> true;
      case "f", "false", "n", "no", "off", "0" -> false;
      default -> throw createSyntaxError(text, SqlType.BOOL);
    };
  }

  /** Parses a value of one of the integer, numeric and floating-point types. */
  public static Object parseNumber(String text, SqlType type) {
    String special =
        switch (text.toLowerCase(Locale.ROOT)) {
          case "nan" -> "NaN";
          case "inf", "infinity", "+infinity" -> "Infinity";
          case "-inf", "-infinity" -> "-Infinity";
          default -> null;
        };
    if (special != null && !type.isInteger()) {
      if (type == SqlType.NUMERIC) {
        throw SqlException.unsupported("the numeric value " + special);
      }
      return Double.valueOf(special);
    }
    if (text.length() > 2 * Numerics.MAX_DIGITS
        || !(type.isInteger() ? INTEGER : DECIMAL).matcher(text).matches()) {
      throw createSyntaxError(text, type);
    }
    if (type.isInteger()) {
      return Numerics.checkInteger(new BigInteger(text).longValueExact(), type);
    }
    return type.isFloat() ? Double.valueOf(text) : Numerics.checkNumeric(new BigDecimal(text));
  }

  /** Returns the shortest decimal that identifies {@code value}. */
  private static String formatFloat(double value, SqlType type) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    boolean isSingle = type == SqlType.FLOAT4;
    BigDecimal decimal =
        new BigDecimal(isSingle ? Float.toString((float) value) : Double.toString(value))
            .stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= -4 && exponent < (isSingle ? 6 : 15)
        ? decimal.toPlainString()
        : decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString()
            + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  private static String quoteElement(String text) {
    return QUOTED_ELEMENT.matcher(text).find()
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : text;
  }

  private static List<Object> parseArray(String text, SqlType type, ConversionContext context) {
    if (text.length() < 2 || !text.startsWith("{") || !text.endsWith("}")) {
      throw createSyntaxError(text, type);
    }
    String body = text.substring(1, text.length() - 1).strip();
    List<Object> elements = new ArrayList<>();
    StringBuilder element = new StringBuilder();
    int protectedLength = -1;
    boolean isInQuotes = false;
    for (int index = 0; !body.isEmpty() && index <= body.length(); index++) {
      char character = index == body.length() ? ',' : body.charAt(index);
      if (character == '"') {
        isInQuotes = !isInQuotes;
        protectedLength = element.length();
      } else if (character == '\\' && index + 1 < body.length()) {
        protectedLength = element.append(body.charAt(++index)).length();
      } else if (isInQuotes) {
        element.append(character);
      } else if (character == '{') {
        throw SqlException.unsupported("a multidimensional array");
      } else if (character == ',') {
        String value =
            element.substring(
                0, Math.max(protectedLength, element.toString().stripTrailing().length()));
        if (value.isEmpty() && protectedLength < 0) {
          throw createSyntaxError(text, type);
        }
        elements.add(
            protectedLength < 0 && value.equalsIgnoreCase("null")
                ? null
                : parseValue(value, type.getElementType(), context));
        element.setLength(0);
        protectedLength = -1;
      } else if (!element.isEmpty() || !Character.isWhitespace(character)) {
        element.append(character);
      }
    }
    if (isInQuotes) {
      throw createSyntaxError(text, type);
    }
    return elements;
  }

  private static SqlException createSyntaxError(String text, SqlType type) {
    return SqlState.INVALID_TEXT_REPRESENTATION.createError(
        "invalid input syntax for type %s: \"%s\"".formatted(type, text));
  }
}
