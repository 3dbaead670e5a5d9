package com.caravel.adrollup.query.result;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** An instant whose text and JSON form is RFC 3339 in UTC, with three fractional digits. */
public record Timestamp(long epochMs) {
  private static final DateTimeFormatter FORMATTER =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Timestamp parse(String text) {
    return new Timestamp(Instant.parse(text).toEpochMilli());
  }

  @JsonValue
  @Override
  public String toString() {
    return FORMATTER.format(Instant.ofEpochMilli(epochMs));
  }
}
