package com.caravel.adrollup.workload.reference;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.Set;

/** Computes the value of a time key in group_by. Not thread-safe. */
final class TimeKey {
  /** The keys whose value is the first instant of a bucket. */
  static final Set<String> BUCKET_NAMES =
      Set.of("minute", "quarter_hour", "hour", "day", "week", "month", "quarter", "year");

  private final String name;
  private final ZoneId zone;
  private final DayOfWeek weekStart;
  private long cachedMinute;
  private Object cachedValue;

  TimeKey(String name, ZoneId zone, DayOfWeek weekStart) {
    this.weekStart = weekStart;
    this.name = name;
    this.zone = zone;
    cachedValue = computeValue(Instant.EPOCH);
  }

  static boolean isTimeKey(String name) {
    return BUCKET_NAMES.contains(name) || name.equals("hour_of_day") || name.equals("day_of_week");
  }

  Object getValue(long timeMs) {
    // Since 2000, the earliest valid event time, offsets and transitions are whole minutes.
    long minute = Math.floorDiv(timeMs, 60_000);
    if (minute != cachedMinute) {
      cachedMinute = minute;
      cachedValue = computeValue(Instant.ofEpochMilli(timeMs));
    }
    return cachedValue;
  }

  private Object computeValue(Instant instant) {
    OffsetDateTime time = OffsetDateTime.ofInstant(instant, zone);
    LocalDate date = time.toLocalDate();
    return switch (name) {
      case "minute" -> time.truncatedTo(ChronoUnit.MINUTES);
      case "quarter_hour" ->
          time.truncatedTo(ChronoUnit.HOURS).plusMinutes(time.getMinute() / 15 * 15L);
      case "year" -> LocalDate.of(date.getYear(), 1, 1).atStartOfDay(zone).toOffsetDateTime();
      case "hour" -> getHourStart(time);
      case "day" -> date.atStartOfDay(zone).toOffsetDateTime();
      case "week" ->
          date.minusDays(Math.floorMod(date.getDayOfWeek().getValue() - weekStart.getValue(), 7))
              .atStartOfDay(zone)
              .toOffsetDateTime();
      case "month" -> date.withDayOfMonth(1).atStartOfDay(zone).toOffsetDateTime();
      case "quarter" ->
          LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1)
              .atStartOfDay(zone)
              .toOffsetDateTime();
      case "hour_of_day" -> Long.valueOf(time.getHour());
      case "day_of_week" -> Long.valueOf(time.getDayOfWeek().getValue());
      default -> throw new IllegalArgumentException("Unknown time key name=" + name);
    };
  }

  /** An hour bucket starts at each full local hour and at each change of the zone's offset. */
  private OffsetDateTime getHourStart(OffsetDateTime time) {
    OffsetDateTime fullHour = time.truncatedTo(ChronoUnit.HOURS);
    ZoneOffsetTransition transition =
        zone.getRules().previousTransition(time.toInstant().plusMillis(1));
    return transition != null && transition.getInstant().isAfter(fullHour.toInstant())
        ? OffsetDateTime.ofInstant(transition.getInstant(), zone)
        : fullHour;
  }
}
