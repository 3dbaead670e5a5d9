package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.type.DateTimes;
import com.caravel.adrollup.sql.type.Interval;
import com.caravel.adrollup.sql.type.TimeZones;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.Locale;
import java.util.Map;

/** Truncates times, and extracts their fields. */
public final class TimeFields {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "min",
          "minute",
          "sec",
          "second",
          "mon",
          "month",
          "millennia",
          "millennium",
          "centuries",
          "century");

  private TimeFields() {}

  /** Returns the singular, lower-case name of a field. */
  public static String normalizeField(String field) {
    String name = field.toLowerCase(Locale.ROOT);
    name =
        SYNONYMS.containsKey(name) || !name.endsWith("s")
            ? name
            : name.substring(0, name.length() - 1);
    return SYNONYMS.getOrDefault(name, name);
  }

  static LocalDateTime truncateTime(String field, LocalDateTime time) {
    LocalDate date = time.toLocalDate();
    return switch (normalizeField(field)) {
      case "microsecond" -> time;
      case "millisecond" -> time.truncatedTo(ChronoUnit.MILLIS);
      case "second" -> time.truncatedTo(ChronoUnit.SECONDS);
      case "minute" -> time.truncatedTo(ChronoUnit.MINUTES);
      case "hour" -> time.truncatedTo(ChronoUnit.HOURS);
      case "day" -> date.atStartOfDay();
      case "week" -> date.with(DayOfWeek.MONDAY).atStartOfDay();
      case "month" -> date.withDayOfMonth(1).atStartOfDay();
      case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay();
      case "year" -> date.withDayOfYear(1).atStartOfDay();
      case "decade" -> LocalDate.of(date.getYear() / 10 * 10, 1, 1).atStartOfDay();
      default -> throw SqlException.unsupported("the unit \"" + field + "\"");
    };
  }

  /** Units below a day keep the offset of {@code time}, so a repeated hour has two results. */
  static Instant truncateInstant(String field, Instant time, Zone zone) {
    LocalDateTime truncated = truncateTime(field, TimeZones.toLocalTime(time, zone));
    String name = normalizeField(field);
    return name.endsWith("second") || name.equals("minute") || name.equals("hour")
        ? truncated.toInstant(zone.rules().getOffset(time))
        : TimeZones.toInstant(truncated, zone);
  }

  static BigDecimal extractField(String field, OffsetDateTime time) {
    long secondMicros =
        time.getSecond() * Interval.MICROS_PER_SECOND + time.get(ChronoField.MICRO_OF_SECOND);
    String name = normalizeField(field);
    return switch (name) {
      case "epoch" -> BigDecimal.valueOf(DateTimes.toEpochMicros(time.toInstant()), 6);
      case "second" -> BigDecimal.valueOf(secondMicros, 6);
      case "millisecond" -> BigDecimal.valueOf(secondMicros, 3);
      case "microsecond" -> BigDecimal.valueOf(secondMicros);
      default ->
          BigDecimal.valueOf(
              switch (name) {
                case "minute" -> time.getMinute();
                case "hour" -> time.getHour();
                case "day" -> time.getDayOfMonth();
                case "dow" -> time.get(ChronoField.DAY_OF_WEEK) % 7;
                case "isodow" -> time.get(ChronoField.DAY_OF_WEEK);
                case "doy" -> time.getDayOfYear();
                case "week" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
                case "isoyear" -> time.get(IsoFields.WEEK_BASED_YEAR);
                case "month" -> time.getMonthValue();
                case "quarter" -> time.get(IsoFields.QUARTER_OF_YEAR);
                case "year" -> time.getYear();
                case "decade" -> time.getYear() / 10;
                case "timezone" -> time.getOffset().getTotalSeconds();
                default -> throw SqlException.unsupported("the field \"" + field + "\"");
              });
    };
  }

  static BigDecimal extractField(String field, Interval interval) {
    return switch (normalizeField(field)) {
      // A year has 365.25 days, and each remaining month 30.
      case "epoch" ->
          BigDecimal.valueOf(
              Math.addExact(
                  interval.toTotalMicros(),
                  Math.multiplyExact(interval.months() / 12 * 21L, Interval.MICROS_PER_DAY / 4)),
              6);
      case "second" -> BigDecimal.valueOf(interval.micros() % (60 * Interval.MICROS_PER_SECOND), 6);
      case "minute" ->
          BigDecimal.valueOf(interval.micros() / (60 * Interval.MICROS_PER_SECOND) % 60);
      case "hour" -> BigDecimal.valueOf(interval.micros() / Interval.MICROS_PER_HOUR);
      case "day" -> BigDecimal.valueOf(interval.days());
      case "month" -> BigDecimal.valueOf(interval.months() % 12);
      case "year" -> BigDecimal.valueOf(interval.months() / 12);
      default -> throw SqlException.unsupported("the field \"" + field + "\" of an interval");
    };
  }
}
