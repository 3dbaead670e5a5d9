package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.time.Zone;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the times of a request. */
final class RequestTimes {
  static final long MIN_TIME_MS = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_TIME_MS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
  private static final String FORMS =
      "an RFC 3339 time such as 2027-01-01T00:00:00Z, a date or epoch milliseconds, in the years 1 to 9999";
  private static final int DATE_LENGTH = "2027-01-01".length();
  private static final Pattern RELATIVE_DATE = Pattern.compile("today(?:([-+]\\d{1,5})d)?");

  private static final Pattern RELATIVE_TIME = Pattern.compile("now(?:([-+]\\d{1,5})([smhd]))?");
  private static final Map<String, TimeUnit> UNITS =
      Map.of("s", TimeUnit.SECONDS, "m", TimeUnit.MINUTES, "h", TimeUnit.HOURS, "d", TimeUnit.DAYS);
  private static final Pattern LOCAL_TIME = Pattern.compile("[-\\d]{10}[Tt ][:.\\d]+");

  private RequestTimes() {}

  /** Throws if {@code value} is a time of day without an offset. */
  static void checkNotLocalTime(RequestValue value) {
    if (LOCAL_TIME.matcher(value.node().asText()).matches()) {
      throw value.createMismatchError(
          "an RFC 3339 time with an offset, or 'time_zone' in the request");
    }
  }

  /**
   * Returns a bound of a half-open range. It is rounded up, so that it has the same whole
   * milliseconds on each side as the exact time.
   */
  static long parseBoundMs(RequestValue value, Zone zone, @Nullable Long nowMs) {
    Matcher relativeDate = RELATIVE_DATE.matcher(value.node().asText());
    if (nowMs != null && relativeDate.matches()) {
      int dayCount = relativeDate.group(1) == null ? 0 : Integer.parseInt(relativeDate.group(1));
      return zone.getStartMs(zone.toOffsetTime(nowMs).toLocalDate().plusDays(dayCount));
    }
    Matcher relativeTime = RELATIVE_TIME.matcher(value.node().asText());
    if (nowMs != null && relativeTime.matches()) {
      return relativeTime.group(1) == null
          ? nowMs
          : nowMs
              + Objects.requireNonNull(UNITS.get(relativeTime.group(2)))
                  .toMillis(Long.parseLong(relativeTime.group(1)));
    }
    return Math.min(MAX_TIME_MS, parseInstant(value, zone).minusNanos(1).toEpochMilli() + 1);
  }

  static Instant parseInstant(RequestValue value, Zone zone) {
    if (!value.node().isIntegralNumber() && !value.node().isTextual()) {
      throw value.createMismatchError(FORMS);
    }
    try {
      String text = value.node().asText();
      Instant time = text.indexOf('-', 1) < 0 ? parseNumber(value) : parseText(text, zone);
      if (time.toEpochMilli() < MIN_TIME_MS || time.toEpochMilli() > MAX_TIME_MS) {
        throw value.createMismatchError(FORMS);
      }
      return time;
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      throw value.createMismatchError(FORMS);
    }
  }

  /**
   * Returns whether {@code number} probably is something other than epoch milliseconds. As those,
   * the first interval lies in the 1970s and the second in the 27th century, when no event can be.
   * The first has years, spreadsheet day numbers, epoch seconds and compact dates up to
   * YYYYMMDDhhmm; the second has YYYYMMDDhhmmss.
   */
  static boolean isAmbiguous(long number) {
    return (number > 2000 && number < 2200_00_00_00_00L)
        || (number > 2000_00_00_00_00_00L && number < 2100_00_00_00_00_00L);
  }

  private static Instant parseNumber(RequestValue value) {
    long number = Long.parseLong(value.node().asText());
    if (isAmbiguous(number)) {
      throw value.createMismatchError(
          "epoch milliseconds, not epoch seconds or a date without hyphens; write a date as 2027-01-01");
    }
    return Instant.ofEpochMilli(number);
  }

  private static Instant parseText(String text, Zone zone) {
    if (text.length() == DATE_LENGTH) {
      return Instant.ofEpochMilli(zone.getStartMs(LocalDate.parse(text)));
    }
    TemporalAccessor time = DateTimeFormatter.ISO_DATE_TIME.parse(text.replace(' ', 'T'));
    return time.isSupported(ChronoField.OFFSET_SECONDS)
        ? OffsetDateTime.from(time).toInstant()
        : Instant.ofEpochMilli(zone.getStartMs(LocalDateTime.from(time)));
  }
}
