package com.caravel.adrollup.model.query;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;

/** The half-open range [{@code fromMs}, {@code toMs}) of epoch milliseconds. */
public record TimeRange(long fromMs, long toMs) {
  /**
   * Returns the range that ends at {@code fromMs} and has the same length: in months if this range
   * is whole months in {@code zone}, else in days if it is whole days, else in milliseconds.
   */
  public TimeRange getPreviousPeriod(ZoneId zone) {
    LocalDate fromDate = LocalDate.ofInstant(Instant.ofEpochMilli(fromMs), zone);
    LocalDate toDate = LocalDate.ofInstant(Instant.ofEpochMilli(toMs), zone);
    if (getStartMs(fromDate, zone) != fromMs || getStartMs(toDate, zone) != toMs) {
      return new TimeRange(fromMs - (toMs - fromMs), fromMs);
    }
    ChronoUnit unit =
        fromDate.getDayOfMonth() == 1 && toDate.getDayOfMonth() == 1
            ? ChronoUnit.MONTHS
            : ChronoUnit.DAYS;
    return new TimeRange(
        getStartMs(fromDate.minus(unit.between(fromDate, toDate), unit), zone), fromMs);
  }

  /** Returns the first instant of {@code date} in {@code zone}, in epoch milliseconds. */
  public static long getStartMs(LocalDate date, ZoneId zone) {
    return date.atStartOfDay(zone).toInstant().toEpochMilli();
  }
}
