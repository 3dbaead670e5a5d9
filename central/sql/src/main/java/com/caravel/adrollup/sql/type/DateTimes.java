package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of dates and timestamps, in the date style {@code ISO}. Years are 1 to 9999. */
public final class DateTimes {
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(\\d{4})(?:[-/](\\d{1,2})[-/](\\d{1,2})|(\\d\\d)(\\d\\d))"
              + "(?:[ Tt]\\s*(\\d{1,2}):(\\d\\d)(?::(\\d\\d(?:\\.\\d{1,30})?))?)?"
              + "\\s*(?:([+-])(\\d{1,2})(?::?(\\d\\d))?(?::(\\d\\d))?|([A-Za-z][\\w/+:-]*))?");
  private static final int MAX_YEAR = 9999;

  private DateTimes() {}

  /** Parses a value of type date, timestamp or timestamptz. Only the last applies an offset. */
  public static Object parseValue(String text, SqlType type, Zone sessionZone, Instant now) {
    String input = text.strip();
    LocalDateTime today = TimeZones.toLocalTime(now, sessionZone).truncatedTo(ChronoUnit.DAYS);
    Matcher matcher = TIMESTAMP.matcher(input);
    boolean isMatch = matcher.matches();
    if (!isMatch
        && type == SqlType.TIMESTAMPTZ
        && (input.equalsIgnoreCase("now") || input.equalsIgnoreCase("epoch"))) {
      return input.equalsIgnoreCase("now") ? now : Instant.EPOCH;
    }
    LocalDateTime time =
        isMatch
            ? parseLocalTime(matcher)
            : switch (input.toLowerCase(Locale.ROOT)) {
              case "now" -> TimeZones.toLocalTime(now, sessionZone);
              case "epoch" -> LocalDate.EPOCH.atStartOfDay();
              case "today" -> today;
              case "yesterday" -> today.minusDays(1);
              case "tomorrow" -> today.plusDays(1);
              case "infinity", "-infinity" -> throw SqlException.unsupported("an infinite " + type);
              default ->
                  throw SqlState.INVALID_DATETIME_FORMAT.createError(
                      "invalid input syntax for type %s: \"%s\"".formatted(type, text),
                      "Use the ISO form, such as '2027-01-31 09:00:00+01'.");
            };
    if (type != SqlType.TIMESTAMPTZ) {
      return type == SqlType.DATE ? time.toLocalDate() : time;
    }
    if (isMatch && matcher.group(9) != null) {
      int seconds =
          parseGroup(matcher, 10) * 3600 + parseGroup(matcher, 11) * 60 + parseGroup(matcher, 12);
      return time.toInstant(
          ZoneOffset.ofTotalSeconds(matcher.group(9).equals("-") ? -seconds : seconds));
    }
    return TimeZones.toInstant(
        time,
        isMatch && matcher.group(13) != null
            ? TimeZones.parseZoneOrAbbreviation(matcher.group(13))
            : sessionZone);
  }

  public static long toEpochMicros(Instant time) {
    return Math.addExact(
        Math.multiplyExact(time.getEpochSecond(), Interval.MICROS_PER_SECOND),
        time.getNano() / 1_000);
  }

  public static Instant ofEpochMicros(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  static String formatDate(LocalDate date) {
    if (date.getYear() < 1 || date.getYear() > MAX_YEAR) {
      throw SqlException.unsupported("a date in the year " + date.getYear());
    }
    return date.toString();
  }

  static StringBuilder formatTimestamp(LocalDateTime time) {
    StringBuilder text = new StringBuilder(32).append(formatDate(time.toLocalDate())).append(' ');
    appendClock(text, time.toLocalTime().toNanoOfDay() / 1_000);
    return text;
  }

  static String formatInstant(Instant time, Zone zone) {
    ZoneOffset offset = zone.rules().getOffset(time);
    return formatTimestamp(LocalDateTime.ofInstant(time, offset))
        .append(formatOffset(offset))
        .toString();
  }

  /** Returns a form such as {@code +00} or {@code +05:30}. */
  public static String formatOffset(ZoneOffset offset) {
    return offset.getTotalSeconds() == 0
        ? "+00"
        : offset.getTotalSeconds() % 3600 == 0 ? offset.getId().substring(0, 3) : offset.getId();
  }

  /** Appends {@code HH:MM:SS}, and a fraction without trailing zeros. */
  static void appendClock(StringBuilder text, long micros) {
    long seconds = micros / Interval.MICROS_PER_SECOND;
    appendTwoDigits(text, seconds / 3600).append(':');
    appendTwoDigits(text, seconds / 60 % 60).append(':');
    appendTwoDigits(text, seconds % 60);
    long fraction = micros % Interval.MICROS_PER_SECOND;
    if (fraction != 0) {
      text.append('.');
      for (long unit = Interval.MICROS_PER_SECOND / 10; fraction != 0; unit /= 10) {
        text.append(fraction / unit);
        fraction %= unit;
      }
    }
  }

  private static StringBuilder appendTwoDigits(StringBuilder text, long value) {
    return text.append(value < 10 ? "0" : "").append(value);
  }

  private static LocalDateTime parseLocalTime(Matcher matcher) {
    LocalDate date =
        LocalDate.of(
            parseGroup(matcher, 1),
            parseGroup(matcher, 2) + parseGroup(matcher, 4),
            parseGroup(matcher, 3) + parseGroup(matcher, 5));
    long micros =
        matcher.group(8) == null
            ? 0
            : (long) Math.rint(Double.parseDouble(matcher.group(8)) * Interval.MICROS_PER_SECOND);
    int hour = parseGroup(matcher, 6);
    int minute = parseGroup(matcher, 7);
    if (micros > 60 * Interval.MICROS_PER_SECOND) {
      throw new DateTimeException("seconds=" + matcher.group(8));
    }
    return hour == 24 && minute == 0 && micros == 0
        ? date.plusDays(1).atStartOfDay()
        : date.atTime(hour, minute).plus(micros, ChronoUnit.MICROS);
  }

  private static int parseGroup(Matcher matcher, int group) {
    return matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group));
  }
}
