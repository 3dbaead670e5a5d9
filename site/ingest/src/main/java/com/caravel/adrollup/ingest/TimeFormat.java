package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The stated form of an input's times, which replaces every other spelling. */
sealed interface TimeFormat {
  /** Returns the format of the parameter time_format, or throws {@code invalid_parameter}. */
  static TimeFormat fromText(String text) {
    return switch (text) {
      case "epoch_seconds" -> new Epoch(text, 1_000, 1);
      case "epoch_millis" -> new Epoch(text, 1, 1);
      case "epoch_micros" -> new Epoch(text, 1, 1_000);
      case "epoch_nanos" -> new Epoch(text, 1, 1_000_000);
      default -> Calendar.fromPattern(text);
    };
  }

  /** Returns the epoch milliseconds of text. Digits after the millisecond are dropped. */
  long parseTime(String text, ReadOptions options) throws InvalidValueException;

  private static InvalidValueException createMismatch(String format) {
    return new InvalidValueException(
        "invalid_event_time", "expected a time of the stated format " + ErrorText.quote(format));
  }

  /** A count of units, each of which is multiplier / divisor milliseconds. */
  record Epoch(String name, long multiplier, long divisor) implements TimeFormat {
    // A time outside these years has another unit.
    private static final long MIN_TIME_MS = Instant.parse("1980-01-01T00:00:00Z").toEpochMilli();
    private static final long END_TIME_MS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

    /** A data frame appends .0 to a double, which is exact up to 16 digits of these times. */
    private static final Pattern COUNT = Pattern.compile("(\\d{1,19})(?:(?<!\\d{17})\\.0+)?");

    @Override
    public long parseTime(String text, ReadOptions options) throws InvalidValueException {
      if (multiplier > 1 && EpochSeconds.matchesSyntax(text)) {
        return EpochSeconds.parseTime(text);
      }
      Matcher count = COUNT.matcher(text);
      if (count.matches()) {
        long timeMs =
            new BigInteger(count.group(1))
                .multiply(BigInteger.valueOf(multiplier))
                .divide(BigInteger.valueOf(divisor))
                .min(BigInteger.valueOf(END_TIME_MS))
                .longValue();
        if (timeMs >= MIN_TIME_MS && timeMs < END_TIME_MS) {
          return timeMs;
        }
      }
      throw createMismatch(name);
    }
  }

  /** A pattern of {@link DateTimeFormatter}, with English names. */
  record Calendar(String pattern, DateTimeFormatter formatter) implements TimeFormat {
    /** Each field differs from the others, and the week-based year from the year. */
    private static final LocalDateTime SAMPLE =
        LocalDateTime.of(2024, 12, 30, 21, 47, 56, 789_000_000);

    static Calendar fromPattern(String pattern) {
      try {
        Calendar format =
            new Calendar(
                pattern,
                new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.US)
                    .withResolverStyle(ResolverStyle.STRICT));
        if (format.preservesSample()) {
          return format;
        }
      } catch (IllegalArgumentException | DateTimeException _) {
        throw createPatternError(pattern);
      }
      throw createPatternError(pattern);
    }

    @Override
    public long parseTime(String text, ReadOptions options) throws InvalidValueException {
      TemporalAccessor fields;
      LocalDateTime local;
      try {
        fields = formatter.parse(text);
        local = toLocalTime(fields);
      } catch (DateTimeException _) {
        throw createMismatch(pattern);
      }
      ZoneOffset offset = fields.query(TemporalQueries.offset());
      ZoneId zone = offset != null ? offset : fields.query(TemporalQueries.zone());
      if (zone == null) {
        return IsoTimes.resolveLocalTime(local, options);
      }
      if (zone.normalized() instanceof ZoneOffset fixedOffset) {
        return local.toInstant(fixedOffset).toEpochMilli();
      }
      throw new InvalidValueException(
          "ambiguous_time", "a zone's name or abbreviation can have several UTC offsets");
    }

    /** Finds patterns that lose a field, such as hh without a, or mm for the month. */
    private boolean preservesSample() {
      String text = formatTime(SAMPLE);
      LocalDateTime parsed = toLocalTime(formatter.parse(text));
      return formatTime(parsed).equals(text)
          && Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS)
              .map(SAMPLE::truncatedTo)
              .anyMatch(parsed.withNano(0)::equals);
    }

    private String formatTime(LocalDateTime time) {
      return formatter.format(time.atZone(ZoneId.of("UTC")));
    }

    private static LocalDateTime toLocalTime(TemporalAccessor fields) {
      return LocalDate.from(fields)
          .atTime(
              Objects.requireNonNullElse(
                  fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT));
    }

    private static ServiceException createPatternError(String pattern) {
      return ServiceException.invalidRequest(
          "invalid_parameter",
          "time_format is "
              + ErrorText.quote(pattern)
              + "; expected epoch_seconds, epoch_millis, epoch_micros, epoch_nanos, or a Java"
              + " pattern that determines the date and time, such as yyyyMMddHHmmssSSS");
    }
  }
}
