package com.caravel.adrollup.model.query;

import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.Locale;

/**
 * Groups by time in the query's zone. A key value is a {@code long} that sorts numerically: the
 * bucket's first instant in epoch milliseconds, or a small number for a cyclic grain.
 */
public enum TimeGrain implements GroupKey {
  HOUR,
  DAY,
  /** Starts on {@link ReportQuery#weekStart}. */
  WEEK,
  MONTH,
  QUARTER,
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

  /** Returns the length of one bucket in local time. */
  public TemporalUnit getUnit() {
    return switch (this) {
      case HOUR, HOUR_OF_DAY -> ChronoUnit.HOURS;
      case DAY, DAY_OF_WEEK -> ChronoUnit.DAYS;
      case WEEK -> ChronoUnit.WEEKS;
      case MONTH -> ChronoUnit.MONTHS;
      case QUARTER -> IsoFields.QUARTER_YEARS;
    };
  }
}
