package com.caravel.adrollup.ingest;

import com.caravel.adrollup.ingest.EventField.Kind;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Parses RFC 3339 times by position. DateTimeFormatter would cost as much as the rest of the event.
 */
final class IsoTimes {
  private static final int DATE_TIME_CHARS = "2027-01-31T09:30:00".length();

  private IsoTimes() {}

  static boolean startsWithDate(char[] text, int start, int end) {
    return end - start >= DATE_TIME_CHARS && text[start + 4] == '-' && text[start + 7] == '-';
  }

  /**
   * Returns the epoch milliseconds of text[start, end), for which {@link #startsWithDate} holds.
   */
  static long parseTime(char[] text, int start, int end, ReadOptions options)
      throws InvalidValueException {
    checkSyntax(
        "Tt ".indexOf(text[start + 10]) >= 0 && text[start + 13] == ':' && text[start + 16] == ':');
    int position = start + DATE_TIME_CHARS;
    int millis = 0;
    if (position < end && text[position] == '.') {
      int fractionStart = ++position;
      for (int scale = 100; position < end && isDigit(text[position]); scale /= 10) {
        millis += scale * (text[position++] - '0');
      }
      checkSyntax(position > fractionStart);
    }
    try {
      int second = parseTwoDigits(text, start + 17);
      LocalDateTime local =
          LocalDateTime.of(
              100 * parseTwoDigits(text, start) + parseTwoDigits(text, start + 2),
              parseTwoDigits(text, start + 5),
              parseTwoDigits(text, start + 8),
              parseTwoDigits(text, start + 11),
              parseTwoDigits(text, start + 14),
              // Like Instant.parse, treat a leap second as the second before it.
              second == 60 ? 59 : second,
              millis * 1_000_000);
      return position == end
          ? resolveLocalTime(local, options)
          : (local.toEpochSecond(ZoneOffset.UTC) - parseOffsetSeconds(text, position, end)) * 1000
              + millis;
    } catch (DateTimeException e) {
      throw InvalidValueException.expecting(Kind.TIME);
    }
  }

  /** Returns the epoch milliseconds of a time without an offset, in the stated zone. */
  static long resolveLocalTime(LocalDateTime local, ReadOptions options)
      throws InvalidValueException {
    LocalTimeZone zone = options.timeZone();
    if (zone == null) {
      throw new InvalidValueException(
          "time_zone_required",
          "it has no UTC offset, so add one, or state time_zone, such as Europe/Berlin");
    }
    return zone.toEpochMillis(local);
  }

  private static int parseOffsetSeconds(char[] text, int start, int end)
      throws InvalidValueException {
    char sign = text[start];
    if (end - start == 1 && (sign == 'Z' || sign == 'z')) {
      return 0;
    }
    // ISO 8601 also has +0530, which strftime writes, and +05, which PostgreSQL writes.
    int length = end - start;
    boolean hasMinutes =
        length == "+0530".length() || (length == "+05:30".length() && text[start + 3] == ':');
    checkSyntax((sign == '+' || sign == '-') && (hasMinutes || length == "+05".length()));
    int hours = parseTwoDigits(text, start + 1);
    int minutes = hasMinutes ? parseTwoDigits(text, end - 2) : 0;
    checkSyntax(hours < 24 && minutes < 60);
    return (sign == '+' ? 60 : -60) * (60 * hours + minutes);
  }

  private static int parseTwoDigits(char[] text, int start) throws InvalidValueException {
    checkSyntax(isDigit(text[start]) && isDigit(text[start + 1]));
    return 10 * (text[start] - '0') + (text[start + 1] - '0');
  }

  private static boolean isDigit(char value) {
    return value >= '0' && value <= '9';
  }

  private static void checkSyntax(boolean isValid) throws InvalidValueException {
    if (!isValid) {
      throw InvalidValueException.expecting(Kind.TIME);
    }
  }
}
