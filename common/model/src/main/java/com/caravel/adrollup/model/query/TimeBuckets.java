package com.caravel.adrollup.model.query;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;

/**
 * Partitions a query's range into time buckets. Buckets are computed on demand, so empty ones cost
 * nothing: call {@link #findBucket} with a time that has data, then with that bucket's end.
 * Immutable and thread-safe.
 *
 * <p>An event belongs to the day, week or month of its local date. An hour bucket also ends at a
 * change of the zone's offset, so a repeated hour is two buckets.
 */
public final class TimeBuckets {
  private static final int HOURS_PER_DAY = 24;

  private final long fromMs;
  private final long toMs;
  private final ZoneId zone;
  private final ZoneRules rules;
  private final List<TimeGrain> grains;

  private TimeBuckets(ReportQuery query) {
    this.fromMs = query.fromMs();
    this.toMs = query.toMs();
    this.zone = query.timeZone();
    this.rules = zone.getRules();
    this.grains = query.getTimeGrains();
  }

  public static TimeBuckets of(ReportQuery query) {
    return new TimeBuckets(query);
  }

  /**
   * Returns the bucket that contains {@code timeMs}, clipped to the query's range. Without a time
   * grain, the whole range is one bucket with key 0.
   */
  public TimeBucket findBucket(long timeMs) {
    if (timeMs < fromMs || timeMs >= toMs) {
      throw new IllegalArgumentException(
          "timeMs=%d is outside the query range [%d, %d)".formatted(timeMs, fromMs, toMs));
    }
    if (grains.isEmpty()) {
      return new TimeBucket(fromMs, toMs, 0);
    }
    TimeBucket interval = findFixedOffsetInterval(timeMs);
    long startMs = interval.startMs();
    long endMs = interval.endMs();
    // Join the intervals on both sides of an offset transition if they share the key.
    while (isTransition(startMs) && findFixedOffsetInterval(startMs - 1).key() == interval.key()) {
      startMs = findFixedOffsetInterval(startMs - 1).startMs();
    }
    while (isTransition(endMs) && findFixedOffsetInterval(endMs).key() == interval.key()) {
      endMs = findFixedOffsetInterval(endMs).endMs();
    }
    return new TimeBucket(Math.max(startMs, fromMs), Math.min(endMs, toMs), interval.key());
  }

  /**
   * Returns the value of the column {@code grain} for a bucket's {@code key}. It is the key itself
   * unless the query combines {@code day_of_week} with {@code hour_of_day}.
   */
  public long getKeyValue(TimeGrain grain, long key) {
    if (grains.size() == 1) {
      return key;
    }
    return grain == TimeGrain.HOUR_OF_DAY ? key % HOURS_PER_DAY : key / HOURS_PER_DAY;
  }

  private boolean isTransition(long timeMs) {
    return !rules
        .getOffset(Instant.ofEpochMilli(timeMs - 1))
        .equals(rules.getOffset(Instant.ofEpochMilli(timeMs)));
  }

  /** Returns the part of the local period around {@code timeMs} that has the same UTC offset. */
  private TimeBucket findFixedOffsetInterval(long timeMs) {
    Instant instant = Instant.ofEpochMilli(timeMs);
    ZoneOffset offset = rules.getOffset(instant);
    TimeGrain grain = grains.size() == 1 ? grains.getFirst() : TimeGrain.HOUR_OF_DAY;
    LocalDateTime start = truncateTime(LocalDateTime.ofInstant(instant, offset), grain);
    long startMs = start.toInstant(offset).toEpochMilli();
    long endMs = start.plus(1, grain.getUnit()).toInstant(offset).toEpochMilli();
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusMillis(1));
    if (previous != null) {
      startMs = Math.max(startMs, previous.getInstant().toEpochMilli());
    }
    ZoneOffsetTransition next = rules.nextTransition(instant);
    if (next != null) {
      endMs = Math.min(endMs, next.getInstant().toEpochMilli());
    }
    long key =
        switch (grain) {
          case HOUR -> startMs;
          case DAY, WEEK, MONTH -> TimeRange.getStartMs(start.toLocalDate(), zone);
          case DAY_OF_WEEK -> start.getDayOfWeek().getValue();
          case HOUR_OF_DAY ->
              grains.size() == 1
                  ? start.getHour()
                  : (long) start.getDayOfWeek().getValue() * HOURS_PER_DAY + start.getHour();
        };
    return new TimeBucket(startMs, endMs, key);
  }

  private static LocalDateTime truncateTime(LocalDateTime time, TimeGrain grain) {
    return switch (grain) {
      case HOUR, HOUR_OF_DAY -> time.truncatedTo(ChronoUnit.HOURS);
      case DAY, DAY_OF_WEEK -> time.truncatedTo(ChronoUnit.DAYS);
      case WEEK -> time.toLocalDate().with(DayOfWeek.MONDAY).atStartOfDay();
      case MONTH -> time.toLocalDate().withDayOfMonth(1).atStartOfDay();
    };
  }
}
