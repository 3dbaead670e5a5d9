package com.caravel.adrollup.model.query;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Locale;

/**
 * Groups by time in the query's zone. A key value is a {@code long} that sorts numerically: the
 * bucket's first instant in epoch milliseconds, or a small number for a cyclic grain.
 */
public enum TimeGrain implements GroupKey {
  /** Only raw rows have minutes. */
  MINUTE,
  QUARTER_HOUR,
  HOUR,
  DAY,
  /** Starts on {@link ReportQuery#weekStart}. */
  WEEK,
  MONTH,
  QUARTER,
  YEAR,
  /** Cyclic, 0 to 23. */
  HOUR_OF_DAY,
  /** Cyclic, 1 (Monday) to 7 (Sunday). */
  DAY_OF_WEEK;

  private final String fieldName = name().toLowerCase(Locale.ROOT);

  @Override
  public String getFieldName() {
    return fieldName;
  }

  /** Returns true if key values are recurring numbers instead of instants. */
  public boolean isCyclic() {
    return this == HOUR_OF_DAY || this == DAY_OF_WEEK;
  }

  /** Returns true if a day has several buckets. */
  public boolean dividesDays() {
    return getDuration().compareTo(Duration.ofDays(1)) < 0;
  }

  /** Returns the usual length of one bucket. */
  Duration getDuration() {
    return Duration.between(
        LocalDate.EPOCH.atStartOfDay(), addLength(LocalDate.EPOCH.atStartOfDay()));
  }

  /** Returns the end of the bucket that starts at start, in local time. */
  LocalDateTime addLength(LocalDateTime start) {
    return switch (this) {
      case MINUTE -> start.plusMinutes(1);
      case QUARTER_HOUR -> start.plusMinutes(15);
      case HOUR, HOUR_OF_DAY -> start.plusHours(1);
      case DAY, DAY_OF_WEEK -> start.plusDays(1);
      case WEEK -> start.plusWeeks(1);
      case MONTH -> start.plusMonths(1);
      case QUARTER -> start.plusMonths(3);
      case YEAR -> start.plusYears(1);
    };
  }
}
