package com.caravel.adrollup.ingest;

import com.caravel.adrollup.ingest.EventField.Kind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the date spellings of spreadsheets, databases and logs. It never guesses between readings.
 */
final class FormattedTimes {
  private static final String MONTH_NAME = "(?<month>[A-Z]{3,9})\\.?";
  private static final String DAY = "(?<day>\\d{1,2})(?:ST|ND|RD|TH)?";
  private static final String YEAR = "(?<year>\\d{4})";

  private static final Pattern NUMERIC_YEAR_LAST =
      compilePattern("(?<day>\\d{1,2})[-/.] ?(?<month>\\d{1,2})[-/.] ?" + YEAR);
  private static final List<Pattern> PATTERNS =
      List.of(
          compilePattern(YEAR + "[-/.](?<month>\\d{1,2}|[A-Z]{3,9})[-/.]" + DAY),
          NUMERIC_YEAR_LAST,
          compilePattern(DAY + "\\.?[-/ ]" + MONTH_NAME + ",?[-/ ]" + YEAR),
          compilePattern(MONTH_NAME + "[- ]" + DAY + ",?[- ]" + YEAR));

  private FormattedTimes() {}

  /** Returns the epoch milliseconds of text, which is stripped and has only single ASCII spaces. */
  static long parseTime(String text, ReadOptions options) throws InvalidValueException {
    String upperCaseText = text.toUpperCase(Locale.ROOT);
    for (Pattern pattern : PATTERNS) {
      Matcher match = pattern.matcher(upperCaseText);
      if (match.matches()) {
        try {
          LocalDateTime local = parseDate(match, options.dateOrder()).atTime(parseTimeOfDay(match));
          String zone = match.group("zone");
          return zone == null
              ? IsoTimes.resolveLocalTime(local, options)
              : local.atZone(ZoneId.of(zone)).toInstant().toEpochMilli();
        } catch (DateTimeException e) {
          throw new InvalidValueException(
              "invalid_event_time", "no such time exists: " + e.getMessage());
        }
      }
    }
    throw InvalidValueException.expecting(Kind.TIME);
  }

  private static Pattern compilePattern(String date) {
    return Pattern.compile(
        "(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? )?"
            + date
            + "(?:(?:[T:]|,? | AT )(?<hour>\\d{1,2}):(?<minute>\\d\\d)"
            + "(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d+))?)?(?: ?(?<meridiem>[AP])\\.?M\\.?)?"
            + "(?: ?(?<zone>Z|UTC|GMT|(?:UTC|GMT)?[-+]\\d{1,2}(?::?\\d\\d)?))?)?");
  }

  private static LocalDate parseDate(Matcher match, DateOrder order) throws InvalidValueException {
    int year = Integer.parseInt(match.group("year"));
    int month = parseMonth(match.group("month"));
    int day = Integer.parseInt(match.group("day"));
    boolean isMonthFirst =
        match.pattern().equals(NUMERIC_YEAR_LAST) && isMonthFirst(day, month, order);
    return LocalDate.of(year, isMonthFirst ? day : month, isMonthFirst ? month : day);
  }

  private static boolean isMonthFirst(int firstNumber, int secondNumber, DateOrder order)
      throws InvalidValueException {
    if (order != DateOrder.UNSPECIFIED) {
      return order == DateOrder.MDY;
    }
    if (firstNumber != secondNumber && firstNumber <= 12 && secondNumber <= 12) {
      throw new InvalidValueException(
          "ambiguous_time",
          "day and month could be in either order, so state date_order as dmy or mdy");
    }
    return secondNumber > 12;
  }

  private static int parseMonth(String text) throws InvalidValueException {
    if (Character.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(text))
        .findFirst()
        .orElseThrow(() -> InvalidValueException.expecting(Kind.TIME))
        .getValue();
  }

  private static LocalTime parseTimeOfDay(Matcher match) throws InvalidValueException {
    int hour = Integer.parseInt(getGroupOrZero(match, "hour"));
    String meridiem = match.group("meridiem");
    if (meridiem != null) {
      if (hour < 1 || hour > 12) {
        throw InvalidValueException.expecting(Kind.TIME);
      }
      hour = hour % 12 + (meridiem.equals("P") ? 12 : 0);
    }
    int millis = Integer.parseInt((getGroupOrZero(match, "fraction") + "00").substring(0, 3));
    return LocalTime.of(
        hour,
        Integer.parseInt(getGroupOrZero(match, "minute")),
        Integer.parseInt(getGroupOrZero(match, "second")),
        millis * 1_000_000);
  }

  private static String getGroupOrZero(Matcher match, String name) {
    return Objects.requireNonNullElse(match.group(name), "0");
  }
}
