package com.caravel.adrollup.ingest;

import com.caravel.adrollup.ingest.EventField.Kind;
import java.nio.CharBuffer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses values as people and spreadsheets write them, where only one reading is possible. */
final class CsvValues {
  private static final int MAX_VALUE_CHARS = 256;
  private static final Pattern WHITESPACE = Pattern.compile("[\\h\\v]+");
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile(" *-?\\d([.,]\\d+)?[Ee]\\+\\d+ *");

  /**
   * A fraction of zeros. Three zeros could be a digit group, and more than 15 digits before the
   * fraction have passed through a double.
   */
  private static final Pattern ZERO_FRACTION =
      Pattern.compile("([-+]?(?:\\d[., ']?){0,14}\\d)[.,](?:00?|0{4,})");

  /** A single period or comma could be a decimal separator, so these need two groups. */
  private static final Pattern GROUPED_INTEGER =
      Pattern.compile(
          "[-+]?(?:\\d+|\\d{1,3}(?:(?:[ ']\\d{3})+|(?:,\\d{3}){2,}|(?:\\.\\d{3}){2,}))");

  /** One digit group, followed by a fraction whose separator shows that it is one. */
  private static final Pattern GROUP_BEFORE_FRACTION =
      Pattern.compile("[-+]?\\d{1,3}(?:,\\d{3}\\.|\\.\\d{3},)0+");

  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?\\d{1,3}[.,]\\d{3}");
  private static final Pattern NUMBER_PUNCTUATION = Pattern.compile("[+., ']");

  private CsvValues() {}

  /** Like {@link FieldValues#parseValue}, with further spellings. */
  static long parseValue(Kind kind, char[] text, int start, int end, ReadOptions options)
      throws InvalidValueException {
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

  /** Rejects an identifier that a spreadsheet has rounded. Other strings may hold any text. */
  static void checkString(EventField field, char[] text, int start, int end)
      throws InvalidValueException {
    if (field != EventField.EVENT_ID
        && field != EventField.PUBLISHER
        && field != EventField.PLACEMENT) {
      return;
    }
    // The exponent's sign is near the end, so most values need no regular expression.
    for (int position = Math.max(start, end - 6); position < end; position++) {
      if (text[position] == '+') {
        checkNotScientific(CharBuffer.wrap(text, start, end - start));
      }
    }
  }

  private static long parseNonCanonicalValue(Kind kind, String value, ReadOptions options)
      throws InvalidValueException {
    String canonical =
        kind == Kind.TYPE || kind == Kind.BOOLEAN
            ? value.toLowerCase(Locale.ROOT)
            : normalizeInteger(value);
    if (canonical != null) {
      return FieldValues.parseValue(kind, canonical.toCharArray(), 0, canonical.length(), options);
    }
    if (kind == Kind.TIME) {
      return CsvTimes.parseTime(value, options);
    }
    throw InvalidValueException.expecting(kind);
  }

  /** Returns value without digit grouping and a zero fraction, or null if it is not an integer. */
  private static @Nullable String normalizeInteger(String value) throws InvalidValueException {
    if (value.indexOf(':') >= 0) {
      return null;
    }
    Matcher fraction = ZERO_FRACTION.matcher(value);
    String integerPart = fraction.matches() ? fraction.group(1) : value;
    if (GROUPED_INTEGER.matcher(integerPart).matches()
        || (fraction.matches() && GROUP_BEFORE_FRACTION.matcher(value).matches())) {
      return NUMBER_PUNCTUATION.matcher(integerPart).replaceAll("");
    }
    checkNotScientific(value);
    if (AMBIGUOUS_NUMBER.matcher(value).matches()) {
      throw new InvalidValueException(
          "ambiguous_number",
          "its separator could mark thousands or decimals, so write an integer without it");
    }
    return null;
  }

  private static void checkNotScientific(CharSequence value) throws InvalidValueException {
    if (SCIENTIFIC_NOTATION.matcher(value).matches()) {
      throw new InvalidValueException(
          "scientific_notation",
          "a spreadsheet has converted it to scientific notation, which loses digits."
              + " Import the original data with this column formatted as text");
    }
  }
}
