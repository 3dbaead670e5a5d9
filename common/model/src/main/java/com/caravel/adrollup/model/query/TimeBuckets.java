package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.time.Zone;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Exceeds every {@code dayOfWeek * HOURS_PER_DAY + hourOfDay}. */
  private static final int CYCLIC_KEY_COUNT = 8 * HOURS_PER_DAY;

  private final long fromMs;
  private final long toMs;
  private final Zone zone;
  private final ZoneRules rules;
  private final DayOfWeek weekStart;
  private final List<TimeGrain> grains;
  private final @Nullable ShiftedRange shiftedRange;

  private TimeBuckets(ReportQuery query) {
    this.fromMs = query.fromMs();
    this.toMs = query.toMs();
    this.zone = query.timeZone();
    this.rules = zone.rules();
    this.weekStart = query.weekStart();
    this.grains =
        query.getTimeGrains().stream()
            .sorted(Comparator.comparing(TimeGrain::getDuration))
            .toList();
    this.shiftedRange = query.shift() == null ? null : new ShiftedRange(query);
  }

  public static TimeBuckets of(ReportQuery query) {
    return new TimeBuckets(query);
  }

  /**
   * Returns the bucket that contains {@code timeMs}, clipped to the query's range. Without a time
   * grain, the whole range is one bucket with key 0. If the query has a shift, {@code timeMs} must
   * have a counterpart, and the key is that of the counterpart.
   */
  public TimeBucket findBucket(long timeMs) {
    if (timeMs < fromMs || timeMs >= toMs) {
      throw new IllegalArgumentException(
          "timeMs=%d is outside the query range [%d, %d)".formatted(timeMs, fromMs, toMs));
    }
    if (grains.isEmpty()) {
      return new TimeBucket(fromMs, toMs, 0);
    }
    TimeBucket bucket =
        shiftedRange == null
            ? findWholeBucket(timeMs)
            : findShiftedBucket(shiftedRange.findSegment(timeMs), timeMs);
    return new TimeBucket(
        Math.max(bucket.startMs(), fromMs), Math.min(bucket.endMs(), toMs), bucket.key());
  }

  private TimeBucket findShiftedBucket(ShiftedRange.Segment segment, long timeMs) {
    return switch (segment.movement()) {
      case ShiftedRange.Translation(long distanceMs) -> {
        TimeBucket target = findWholeBucket(timeMs + distanceMs);
        yield new TimeBucket(
            Math.max(segment.startMs(), target.startMs() - distanceMs),
            Math.min(segment.endMs(), target.endMs() - distanceMs),
            target.key());
      }
      case ShiftedRange.Substitution(long targetMs) ->
          new TimeBucket(segment.startMs(), segment.endMs(), findWholeBucket(targetMs).key());
      case null ->
          throw new IllegalArgumentException(
              "timeMs=%d has no counterpart in the shifted range".formatted(timeMs));
    };
  }

  private TimeBucket findWholeBucket(long timeMs) {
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
    return new TimeBucket(startMs, endMs, interval.key());
  }

  /**
   * Returns the value of the column {@code grain} for a bucket's {@code key}. It is the key itself
   * unless the query has several time keys.
   */
  public long getKeyValue(TimeGrain grain, long key) {
    if (grains.size() == 1) {
      return key;
    }
    return switch (grain) {
      case HOUR_OF_DAY -> Math.floorMod(key, HOURS_PER_DAY);
      case DAY_OF_WEEK -> Math.floorMod(key, CYCLIC_KEY_COUNT) / HOURS_PER_DAY;
      case MINUTE, QUARTER_HOUR, HOUR, DAY, WEEK, MONTH, QUARTER, YEAR ->
          Math.floorDiv(key, CYCLIC_KEY_COUNT);
    };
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
    TimeGrain grain = grains.getFirst();
    LocalDateTime start = truncateTime(LocalDateTime.ofInstant(instant, offset), grain);
    long startMs = start.toInstant(offset).toEpochMilli();
    long endMs = grain.addLength(start).toInstant(offset).toEpochMilli();
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusMillis(1));
    if (previous != null) {
      startMs = Math.max(startMs, previous.getInstant().toEpochMilli());
    }
    ZoneOffsetTransition next = rules.nextTransition(instant);
    if (next != null) {
      endMs = Math.min(endMs, next.getInstant().toEpochMilli());
    }
    long key = 0;
    for (TimeGrain keyGrain : grains) {
      long value =
          switch (keyGrain) {
            case MINUTE, QUARTER_HOUR, HOUR -> startMs;
            case DAY, WEEK, MONTH, QUARTER, YEAR -> zone.getStartMs(truncateTime(start, keyGrain));
            case DAY_OF_WEEK -> start.getDayOfWeek().getValue();
            case HOUR_OF_DAY -> start.getHour();
          };
      key += value * getKeyMultiplier(keyGrain);
    }
    return new TimeBucket(startMs, endMs, key);
  }

  private int getKeyMultiplier(TimeGrain grain) {
    if (grains.size() == 1 || grain == TimeGrain.HOUR_OF_DAY) {
      return 1;
    }
    return grain == TimeGrain.DAY_OF_WEEK ? HOURS_PER_DAY : CYCLIC_KEY_COUNT;
  }

  private LocalDateTime truncateTime(LocalDateTime time, TimeGrain grain) {
    return switch (grain) {
      case MINUTE -> time.truncatedTo(ChronoUnit.MINUTES);
      case QUARTER_HOUR -> time.truncatedTo(ChronoUnit.MINUTES).minusMinutes(time.getMinute() % 15);
      case HOUR, HOUR_OF_DAY -> time.truncatedTo(ChronoUnit.HOURS);
      case DAY, DAY_OF_WEEK -> time.truncatedTo(ChronoUnit.DAYS);
      case WEEK ->
          time.toLocalDate().with(TemporalAdjusters.previousOrSame(weekStart)).atStartOfDay();
      case MONTH -> time.toLocalDate().withDayOfMonth(1).atStartOfDay();
      case QUARTER -> time.toLocalDate().with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay();
      case YEAR -> time.toLocalDate().withDayOfYear(1).atStartOfDay();
    };
  }
}
