package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.sql.error.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.DoubleUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A value of type {@code interval}. Months and days count on the wall clock. */
public record Interval(int months, int days, long micros) {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_HOUR = 3_600 * MICROS_PER_SECOND;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
  private static final int DAYS_PER_MONTH = 30;
  private static final Pattern PART =
      Pattern.compile(
          "\\s*(?:([+-]?)(\\d{1,9}):(\\d{1,2})(?::(\\d{1,2}(?:\\.\\d{1,9})?))?|([+-]?\\s*\\d{0,18}\\.?\\d{1,18})\\s*([a-z]*))");
  private static final Pattern ISO_FORM =
      Pattern.compile(
          "p(?:(\\d+)y)?(?:(\\d+)m)?(?:(\\d+)w)?(?:(\\d+)d)?(?:t(?:(\\d+)h)?(?:(\\d+)m)?(?:([\\d.]+)s)?)?");
  private static final List<String> ISO_UNITS = List.of("y", "mon", "w", "d", "h", "min", "s");

  /** Parses forms such as {@code 1 day 02:00}, {@code 90 min ago} and {@code P1DT2H}. */
  public static Interval parse(String text) {
    String rest = expandIsoForm(text.strip().toLowerCase(Locale.ROOT)).replaceFirst("^@", "");
    boolean isNegated = rest.endsWith(" ago");
    rest = isNegated ? rest.substring(0, rest.length() - " ago".length()) : rest;
    Matcher part = PART.matcher(rest);
    Interval sum = new Interval(0, 0, 0);
    int offset = 0;
    do {
      Interval value = part.region(offset, rest.length()).lookingAt() ? parsePart(part) : null;
      if (value == null) {
        throw SqlState.INVALID_DATETIME_FORMAT.createError(
            "invalid input syntax for type interval: \"" + text + "\"",
            "Use a form such as '1 day 2 hours'.");
      }
      sum = sum.plus(value);
      offset = part.end();
    } while (offset < rest.length());
    return isNegated ? sum.negate() : sum;
  }

  /** Returns the difference of two times, whose whole periods of 24 hours are days. */
  public static Interval ofMicros(long micros) {
    return new Interval(0, Math.toIntExact(micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
  }

  /** Returns the length by which intervals are compared, in which a month has 30 days. */
  public long toTotalMicros() {
    return Math.addExact(
        Math.multiplyExact((long) months * DAYS_PER_MONTH + days, MICROS_PER_DAY), micros);
  }

  public Interval plus(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(micros, other.micros));
  }

  public Interval negate() {
    return new Interval(Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros));
  }

  /** Applies {@code scaling} to each field, and carries fractions to the next smaller one. */
  public Interval scale(DoubleUnaryOperator scaling) {
    double scaledMonths = scaling.applyAsDouble(months);
    double scaledDays = scaling.applyAsDouble(days);
    double carriedDays = Math.rint(scaledMonths % 1 * DAYS_PER_MONTH * 1e6) / 1e6;
    double carriedMicros = Math.rint((scaledDays % 1 + carriedDays % 1) * MICROS_PER_DAY);
    double scaledMicros =
        Math.rint(scaling.applyAsDouble((double) micros) + carriedMicros % MICROS_PER_DAY);
    if (!(Math.abs(scaledMicros) < 0x1p63)) {
      throw SqlState.DATETIME_FIELD_OVERFLOW.createError("interval out of range");
    }
    return new Interval(
        Math.toIntExact((long) scaledMonths),
        Math.toIntExact(
            (long) scaledDays + (long) carriedDays + (long) (carriedMicros / MICROS_PER_DAY)),
        (long) scaledMicros);
  }

  /** Returns the text in the interval style {@code postgres}. */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(" ");
    int[] counts = {months / 12, months % 12, days};
    List<String> units = List.of(" year", " mon", " day");
    boolean followsNegative = false;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      if (count != 0) {
        text.add(
            (followsNegative && count > 0 ? "+" : "")
                + count
                + units.get(index)
                + (count == 1 ? "" : "s"));
        followsNegative = count < 0;
      }
    }
    if (micros != 0 || text.length() == 0) {
      StringBuilder clock = new StringBuilder(micros < 0 ? "-" : followsNegative ? "+" : "");
      DateTimes.appendClock(clock, Math.absExact(micros));
      text.add(clock);
    }
    return text.toString();
  }

  private static String expandIsoForm(String text) {
    Matcher matcher = ISO_FORM.matcher(text);
    return matcher.matches()
        ? IntStream.range(0, ISO_UNITS.size())
            .filter(index -> matcher.group(index + 1) != null)
            .mapToObj(index -> matcher.group(index + 1) + ISO_UNITS.get(index))
            .collect(Collectors.joining(" "))
        : text;
  }

  private static @Nullable Interval parsePart(Matcher part) {
    if (part.group(2) != null) {
      long micros =
          (Long.parseLong(part.group(2)) * 60 + Long.parseLong(part.group(3)))
                  * 60
                  * MICROS_PER_SECOND
              + (part.group(4) == null
                  ? 0
                  : Math.round(Double.parseDouble(part.group(4)) * MICROS_PER_SECOND));
      return new Interval(0, 0, part.group(1).equals("-") ? -micros : micros);
    }
    double count = Double.parseDouble(part.group(5).replaceAll("\\s", ""));
    Interval unit =
        switch (part.group(6)) {
          case "y", "yr", "yrs", "year", "years" -> new Interval(12, 0, 0);
          case "mon", "mons", "month", "months" -> new Interval(1, 0, 0);
          case "w", "week", "weeks" -> new Interval(0, 7, 0);
          case "d", "day", "days" -> new Interval(0, 1, 0);
          case "h", "hr", "hrs", "hour", "hours" -> new Interval(0, 0, MICROS_PER_HOUR);
          case "m", "min", "mins", "minute", "minutes" ->
              new Interval(0, 0, 60 * MICROS_PER_SECOND);
          case "s", "sec", "secs", "second", "seconds" -> new Interval(0, 0, MICROS_PER_SECOND);
          case "" ->
              part.end() == part.regionEnd() && part.regionStart() == 0
                  ? new Interval(0, 0, MICROS_PER_SECOND)
                  : null;
          case "ms", "msec", "millisecond", "milliseconds" -> new Interval(0, 0, 1_000);
          case "us", "usec", "microsecond", "microseconds" -> new Interval(0, 0, 1);
          default -> null;
        };
    // A fraction of a year is rounded to months.
    return unit == null
        ? null
        : unit.scale(field -> field == 12 ? Math.rint(field * count) : field * count);
  }
}
