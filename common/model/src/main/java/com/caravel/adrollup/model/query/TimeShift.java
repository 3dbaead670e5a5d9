package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.time.Zone;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;

/**
 * Moves the events of a comparison range onto the report's range, {@code target}. Months and days
 * are counted on the wall clock.
 *
 * @param unit {@code MONTHS}, {@code DAYS} or {@code MILLIS}
 */
public record TimeShift(ChronoUnit unit, long amount, TimeRange target) {
  private static final int MONTHS_PER_YEAR = 12;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /**
   * Returns the shift that moves the start of {@code source} to the first day of {@code target}.
   */
  public static TimeShift between(TimeRange source, TimeRange target, Zone zone) {
    LocalDateTime sourceFrom = toWallTime(source.fromMs(), zone);
    LocalDateTime sourceTo = toWallTime(source.toMs(), zone);
    LocalDateTime targetFrom = toWallTime(target.fromMs(), zone);
    LocalDateTime targetTo = toWallTime(target.toMs(), zone);
    // No number of days aligns the last six hours with the six hours before them. But times of day
    // that differ only by a change of the zone's offset are still whole days apart.
    if (!sourceFrom.toLocalTime().equals(targetFrom.toLocalTime())
        && source.toMs() - source.fromMs() == target.toMs() - target.fromMs()) {
      long distanceMs = target.fromMs() - source.fromMs();
      return distanceMs % DAY_MS == 0
          ? new TimeShift(ChronoUnit.DAYS, distanceMs / DAY_MS, target)
          : new TimeShift(ChronoUnit.MILLIS, distanceMs, target);
    }
    long monthCount =
        ChronoUnit.MONTHS.between(YearMonth.from(sourceFrom), YearMonth.from(targetFrom));
    boolean countsMonths =
        sourceFrom.getDayOfMonth() == targetFrom.getDayOfMonth()
            && (monthCount % MONTHS_PER_YEAR == 0
                || Stream.of(sourceFrom, sourceTo, targetTo)
                    .allMatch(time -> time.getDayOfMonth() == 1)
                || !Duration.between(sourceFrom, sourceTo)
                    .equals(Duration.between(targetFrom, targetTo)));
    return countsMonths
        ? new TimeShift(ChronoUnit.MONTHS, monthCount, target)
        : new TimeShift(
            ChronoUnit.DAYS,
            ChronoUnit.DAYS.between(sourceFrom.toLocalDate(), targetFrom.toLocalDate()),
            target);
  }

  /** The first instant of a day counts as its midnight, even if the clock skips that. */
  private static LocalDateTime toWallTime(long timeMs, Zone zone) {
    LocalDateTime time = zone.toOffsetTime(timeMs).toLocalDateTime();
    return zone.getStartMs(time.toLocalDate()) == timeMs ? time.toLocalDate().atStartOfDay() : time;
  }
}
