package com.caravel.adrollup.ingest;

import com.caravel.adrollup.ingest.EventField.Kind;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses values as people, spreadsheets, data frames and databases write them, where only one
 * reading is possible. CSV, JSON and Parquet share these rules.
 */
final class ValueRules {
  private static final int MAX_VALUE_CHARS = 256;
  private static final Pattern WHITESPACE = Pattern.compile("[\\h\\v]+");
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile(" *-?\\d(?:[.,]\\d+[Ee]\\+?|[Ee]\\+)\\d+ *");
  private static final Pattern WHOLE_FLOATING_POINT = Pattern.compile(" *-?\\d+\\.0 *");
  private static final Pattern WHOLE_DECIMAL = Pattern.compile(" *-?\\d+\\.0+ *");
  private static final Pattern NUMBER_WITH_EXPONENT = Pattern.compile("[-.\\d]+[Ee].*");

  /** Spark's form of a double. Unlike a spreadsheet's 1.2E+17, it keeps every digit. */
  private static final Pattern UNSIGNED_EXPONENT = Pattern.compile("-?\\d(?:\\.\\d+)?[Ee]\\d+");

  /** A double represents every integer of this many decimal digits exactly. */
  private static final int MAX_EXACT_DIGITS = 15;

  /** These can also be a country, or the result of a failed calculation. */
  private static final Pattern POSSIBLE_NULL = Pattern.compile("(?i)NA|#?N/A|<NA>|NaN|None|null");

  /** A fraction of zeros. More than 15 digits before it have passed through a double. */
  private static final Pattern ZERO_FRACTION =
      Pattern.compile("([-+]?(?:\\d[., ']?){0,14}\\d)[.,]0+");

  /** A single period or comma could be a decimal separator, so these need two groups. */
  private static final Pattern GROUPED_INTEGER =
      Pattern.compile(
          "[-+]?(?:\\d+|\\d{1,3}(?:(?:[ ']\\d{3})+|(?:,\\d{3}){2,}|(?:\\.\\d{3}){2,}))");

  /** One digit group, followed by a fraction whose separator shows that it is one. */
  private static final Pattern GROUP_BEFORE_FRACTION =
      Pattern.compile("[-+]?\\d{1,3}(?:,\\d{3}\\.|\\.\\d{3},)0+");

  /** Zero is the same under both readings of its separator. */
  private static final Pattern AMBIGUOUS_NUMBER =
      Pattern.compile("[-+]?(?!0+[.,]000)\\d{1,3}[.,]\\d{3}");

  private static final Pattern NUMBER_PUNCTUATION = Pattern.compile("[+., ']");

  private ValueRules() {}

  /** Like {@link FieldValues#parseValue}, with further spellings. */
  static long parseValue(Kind kind, char[] text, int start, int end, ReadOptions options)
      throws InvalidValueException {
    TimeFormat timeFormat = kind == Kind.TIME ? options.conversions().getTimeFormat() : null;
    if (timeFormat != null) {
      return timeFormat.parseTime(new String(text, start, end - start).strip(), options);
    }
    try {
      return FieldValues.parseValue(kind, text, start, end, options);
    } catch (InvalidValueException e) {
      if (end - start > MAX_VALUE_CHARS) {
        throw e;
      }
      String value =
          WHITESPACE.matcher(new String(text, start, end - start)).replaceAll(" ").strip();
      return parseNonCanonicalValue(
          kind, value.replace('\u2212', '-').replace('\u2019', '\''), options);
    }
  }

  /**
   * Returns whether text[start, end) stands for null.
   *
   * @param isString whether the input marks the value as a string, by its type or by quotes
   */
  static boolean isNull(
      Kind kind, char[] text, int start, int end, boolean isString, ReadOptions options) {
    String nullText = options.nullText();
    if (start == end || (nullText != null && isEqual(nullText, text, start, end))) {
      return true;
    }
    if (kind == Kind.STRING) {
      return !isString && isDatabaseNull(text, start, end);
    }
    int position = start;
    while (position < end && text[position] <= ' ') {
      position++;
    }
    // nginx logs an absent variable as a hyphen.
    return position == end
        || isEqual("-", text, position, end)
        || isDatabaseNull(text, position, end);
  }

  /**
   * Rejects a CSV cell or a number for a string field if it is an identifier that has passed
   * through floating point, because it would differ from the original identifier.
   */
  static void checkIdentifier(EventField field, char[] text, int start, int end, ValueForm form)
      throws InvalidValueException {
    if (field.holdsVersions()) {
      return;
    }
    boolean hasSeparator = false;
    for (int position = start; position < end; position++) {
      char value = text[position];
      if (value > '9' && value != 'e' && value != 'E') {
        return;
      }
      hasSeparator |= value < '0' || (value > '9' && form == ValueForm.NUMBER);
    }
    if (!hasSeparator) {
      return;
    }
    CharBuffer value = CharBuffer.wrap(text, start, end - start);
    checkNotScientific(
        value, form == ValueForm.NUMBER ? NUMBER_WITH_EXPONENT : SCIENTIFIC_NOTATION);
    // A cell such as 1.00 can be text. As an event_id, a wrong guess would count the event twice.
    Pattern wholeNumber =
        form == ValueForm.NUMBER || field == EventField.EVENT_ID
            ? WHOLE_DECIMAL
            : WHOLE_FLOATING_POINT;
    if (form != ValueForm.QUOTED_CELL && wholeNumber.matcher(value).matches()) {
      throw new InvalidValueException(
          "ambiguous_number",
          "it looks like an integer that was converted to floating point, as pandas does in a"
              + " column with nulls. Export the column as integers (Int64), or as text in"
              + " quotes if the fraction is part of it");
    }
  }

  /**
   * Returns a decimal such as 1340.0 or 1.34E3 as an integer if that is exact, or else unchanged.
   */
  static String normalizeDecimal(String text) {
    if (text.length() > MAX_VALUE_CHARS) {
      return text;
    }
    try {
      BigDecimal value = new BigDecimal(text).stripTrailingZeros();
      return value.scale() <= 0 && (long) value.precision() - value.scale() <= MAX_EXACT_DIGITS
          ? value.toPlainString()
          : text;
    } catch (NumberFormatException | ArithmeticException e) {
      return text;
    }
  }

  private static long parseNonCanonicalValue(Kind kind, String value, ReadOptions options)
      throws InvalidValueException {
    if (kind == Kind.TIME && EpochSeconds.matchesSyntax(value)) {
      return EpochSeconds.parseTime(value);
    }
    String canonical =
        switch (kind) {
          case TYPE -> value.toLowerCase(Locale.ROOT);
          case BOOLEAN -> normalizeBoolean(value);
          default -> normalizeInteger(value);
        };
    if (canonical != null) {
      return FieldValues.parseValue(kind, canonical.toCharArray(), 0, canonical.length(), options);
    }
    if (kind == Kind.TIME) {
      return FormattedTimes.parseTime(value, options);
    }
    if (POSSIBLE_NULL.matcher(value).matches()) {
      throw new InvalidValueException(
          "invalid_value",
          "expected " + kind.description + ". If it marks a null, state null_text as " + value);
    }
    throw InvalidValueException.expecting(kind);
  }

  private static @Nullable String normalizeBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1", "1.0" -> "true";
      case "false", "f", "no", "n", "0", "0.0" -> "false";
      default -> null;
    };
  }

  /** Returns value without digit grouping and a zero fraction, or null if it is not an integer. */
  private static @Nullable String normalizeInteger(String value) throws InvalidValueException {
    if (value.indexOf(':') >= 0) {
      return null;
    }
    if (GROUPED_INTEGER.matcher(value).matches()) {
      return NUMBER_PUNCTUATION.matcher(value).replaceAll("");
    }
    if (AMBIGUOUS_NUMBER.matcher(value).matches()) {
      throw new InvalidValueException(
          "ambiguous_number",
          "its separator could mark thousands or decimals, so write an integer without it");
    }
    Matcher fraction = ZERO_FRACTION.matcher(value);
    if (fraction.matches()
        && (GROUPED_INTEGER.matcher(fraction.group(1)).matches()
            || GROUP_BEFORE_FRACTION.matcher(value).matches())) {
      return NUMBER_PUNCTUATION.matcher(fraction.group(1)).replaceAll("");
    }
    if (UNSIGNED_EXPONENT.matcher(value).matches()) {
      return normalizeDecimal(value);
    }
    checkNotScientific(value, SCIENTIFIC_NOTATION);
    return null;
  }

  private static void checkNotScientific(CharSequence value, Pattern notation)
      throws InvalidValueException {
    if (notation.matcher(value).matches()) {
      throw new InvalidValueException(
          "scientific_notation",
          "a spreadsheet or a data frame has converted it to scientific notation, which loses digits."
              + " Import the original data with this column formatted as text");
    }
  }

  private static boolean isDatabaseNull(char[] text, int start, int end) {
    return isEqual("\\N", text, start, end) || isEqual("NULL", text, start, end);
  }

  private static boolean isEqual(String expected, char[] text, int start, int end) {
    return end - start == expected.length()
        && text[start] == expected.charAt(0)
        && expected.contentEquals(CharBuffer.wrap(text, start, end - start));
  }
}
