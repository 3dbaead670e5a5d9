package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.time.Zone;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The local hours of the week that filters on {@code hour_of_day} and {@code day_of_week} select.
 *
 * @param hourMasks for Monday to Sunday, a bit for each hour of the day
 */
public record WeekHours(List<Integer> hourMasks) {
  static final int DAY_COUNT = 7;
  static final int HOUR_COUNT = 24;
  static final int ALL_HOURS_MASK = (1 << HOUR_COUNT) - 1;
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  public static final WeekHours ALL = new WeekHours(Collections.nCopies(DAY_COUNT, ALL_HOURS_MASK));

  public WeekHours {
    hourMasks = List.copyOf(hourMasks);
  }

  /** Creates the set whose mask for each day, from 1 (Monday) to 7, comes from masksByDay. */
  public static WeekHours fromMasks(IntUnaryOperator masksByDay) {
    return new WeekHours(IntStream.rangeClosed(1, DAY_COUNT).map(masksByDay).boxed().toList());
  }

  public boolean isAll() {
    return equals(ALL);
  }

  public WeekHours and(WeekHours other) {
    return combineWith(other, (left, right) -> left & right);
  }

  public WeekHours or(WeekHours other) {
    return combineWith(other, (left, right) -> left | right);
  }

  public WeekHours negate() {
    return combineWith(ALL, (left, right) -> left ^ right);
  }

  public boolean containsTime(long timeMs, Zone zone) {
    return isAll() || containsTime(zone.toOffsetTime(timeMs));
  }

  /** Returns the maximal parts of range whose hours in zone are selected, in order. */
  public List<TimeRange> listRanges(TimeRange range, Zone zone) {
    if (isAll()) {
      return List.of(range);
    }
    List<TimeRange> ranges = new ArrayList<>();
    for (long startMs = range.fromMs(); startMs < range.toMs(); ) {
      OffsetDateTime time = zone.toOffsetTime(startMs);
      long endMs =
          Math.min(
              range.toMs(),
              time.truncatedTo(ChronoUnit.HOURS).toInstant().toEpochMilli()
                  + HOUR_MS * countEqualHours(time));
      ZoneOffsetTransition transition = zone.rules().nextTransition(Instant.ofEpochMilli(startMs));
      if (transition != null) {
        endMs = Math.min(endMs, transition.getInstant().toEpochMilli());
      }
      if (containsTime(time)) {
        boolean continuesRange = !ranges.isEmpty() && ranges.getLast().toMs() == startMs;
        ranges.add(new TimeRange(continuesRange ? ranges.removeLast().fromMs() : startMs, endMs));
      }
      startMs = endMs;
    }
    return ranges;
  }

  int getHourMask(int dayOfWeek) {
    return hourMasks.get(dayOfWeek - 1);
  }

  private boolean containsTime(OffsetDateTime time) {
    return ((getHourMask(time.getDayOfWeek().getValue()) >>> time.getHour()) & 1) != 0;
  }

  /** Returns how many of the day's hours, from that of time on, are selected alike. */
  private int countEqualHours(OffsetDateTime time) {
    int bits = getHourMask(time.getDayOfWeek().getValue()) >>> time.getHour();
    return Math.min(
        HOUR_COUNT - time.getHour(), Integer.numberOfTrailingZeros((bits & 1) == 0 ? bits : ~bits));
  }

  private WeekHours combineWith(WeekHours other, IntBinaryOperator operator) {
    return fromMasks(day -> operator.applyAsInt(getHourMask(day), other.getHourMask(day)));
  }
}
