package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.time.Zone;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range of a query that has a {@link TimeShift}, divided into segments whose events move alike.
 * A time has no counterpart if it moves outside the target range, or to a date or time of day that
 * does not exist. But a missing date counts for its month if the query groups only by months or
 * quarters, and a skipped time counts for its day unless the query groups by hours. Immutable.
 */
public final class ShiftedRange {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final Zone zone;
  private final TimeShift shift;
  private final boolean groupsByHours;
  private final boolean groupsByMonthsOnly;

  /** Where the events of a segment move. */
  sealed interface Movement {}

  /** Each event moves by {@code distanceMs}. */
  record Translation(long distanceMs) implements Movement {}

  /** All events move to {@code timeMs}, which is in the bucket of their missing time. */
  record Substitution(long timeMs) implements Movement {}

  /**
   * The events of [{@code startMs}, {@code endMs}), whose movement is null without a counterpart.
   */
  record Segment(long startMs, long endMs, @Nullable Movement movement) {}

  public ShiftedRange(ReportQuery query) {
    zone = query.timeZone();
    shift = Objects.requireNonNull(query.shift());
    List<TimeGrain> grains = query.getTimeGrains();
    groupsByHours = grains.stream().anyMatch(TimeGrain::dividesDays);
    groupsByMonthsOnly =
        List.of(TimeGrain.MONTH, TimeGrain.QUARTER, TimeGrain.YEAR).containsAll(grains);
  }

  /** Returns the maximal parts of {@code range} that have a counterpart, in order. */
  public List<TimeRange> listMatchedRanges(TimeRange range) {
    return listRanges(range, segment -> segment.movement() != null);
  }

  /** Returns the maximal parts of {@code range} that have no counterpart, in order. */
  public List<TimeRange> listUnmatchedRanges(TimeRange range) {
    return listRanges(range, segment -> segment.movement() == null);
  }

  /** Returns a segment that contains {@code timeMs}. */
  Segment findSegment(long timeMs) {
    Segment segment =
        shift.unit() == ChronoUnit.MILLIS
            ? new Segment(Long.MIN_VALUE, Long.MAX_VALUE, new Translation(shift.amount()))
            : findWallClockSegment(timeMs);
    TimeRange target = shift.target();
    return switch (segment.movement()) {
      case Translation(long distanceMs) ->
          createSegment(
              timeMs,
              List.of(
                  segment.startMs(),
                  segment.endMs(),
                  target.fromMs() - distanceMs,
                  target.toMs() - distanceMs),
              target.containsTime(timeMs + distanceMs) ? segment.movement() : null);
      case Substitution(long targetMs) ->
          target.containsTime(targetMs)
              ? segment
              : new Segment(segment.startMs(), segment.endMs(), null);
      case null -> segment;
    };
  }

  private List<TimeRange> listRanges(TimeRange range, Predicate<Segment> isListed) {
    List<TimeRange> ranges = new ArrayList<>();
    long timeMs = range.fromMs();
    while (timeMs < range.toMs()) {
      Segment segment = findSegment(timeMs);
      if (isListed.test(segment)) {
        long fromMs =
            !ranges.isEmpty() && ranges.getLast().toMs() == timeMs
                ? ranges.removeLast().fromMs()
                : timeMs;
        ranges.add(new TimeRange(fromMs, Math.min(segment.endMs(), range.toMs())));
      }
      timeMs = segment.endMs();
    }
    return ranges;
  }

  /** Divides the local day wherever it or the day that it moves to changes its offset. */
  private Segment findWallClockSegment(long timeMs) {
    OffsetDateTime time = zone.toOffsetTime(timeMs);
    LocalDateTime midnight = time.toLocalDate().atStartOfDay();
    long midnightMs = midnight.toInstant(time.getOffset()).toEpochMilli();
    List<Long> boundsMs = new ArrayList<>(List.of(midnightMs, midnightMs + DAY_MS));
    for (LocalDateTime dayStart : List.of(midnight, midnight.plus(shift.amount(), shift.unit()))) {
      long dayStartMs = zone.getStartMs(dayStart);
      for (ZoneOffsetTransition transition :
          zone.listTransitions(dayStartMs - 2 * DAY_MS, dayStartMs + 2 * DAY_MS)) {
        boundsMs.add(
            midnightMs + Duration.between(dayStart, transition.getDateTimeBefore()).toMillis());
        boundsMs.add(
            midnightMs + Duration.between(dayStart, transition.getDateTimeAfter()).toMillis());
      }
    }
    return createSegment(timeMs, boundsMs, findMovement(time));
  }

  private @Nullable Movement findMovement(OffsetDateTime time) {
    LocalDateTime targetTime = time.toLocalDateTime().plus(shift.amount(), shift.unit());
    if (shift.unit() == ChronoUnit.MONTHS && targetTime.getDayOfMonth() != time.getDayOfMonth()) {
      return groupsByMonthsOnly
          ? new Substitution(zone.getStartMs(targetTime.toLocalDate().plusDays(1)) - 1)
          : null;
    }
    List<ZoneOffset> targetOffsets = zone.rules().getValidOffsets(targetTime);
    if (targetOffsets.isEmpty()) {
      long transitionMs = zone.getStartMs(targetTime);
      return groupsByHours
          ? null
          : Stream.of(transitionMs, transitionMs - 1)
              .filter(
                  targetMs ->
                      zone.toOffsetTime(targetMs).toLocalDate().equals(targetTime.toLocalDate()))
              .findFirst()
              .map(Substitution::new)
              .orElse(null);
    }
    // The second occurrence of a repeated time meets only a second occurrence.
    boolean isRepetition =
        zone.rules().getValidOffsets(time.toLocalDateTime()).indexOf(time.getOffset()) > 0;
    ZoneOffset targetOffset = isRepetition ? targetOffsets.getLast() : targetOffsets.getFirst();
    return new Translation(Duration.between(time, targetTime.atOffset(targetOffset)).toMillis());
  }

  /** Returns the segment between the elements of {@code boundsMs} that enclose {@code timeMs}. */
  private static Segment createSegment(
      long timeMs, List<Long> boundsMs, @Nullable Movement movement) {
    NavigableSet<Long> bounds = new TreeSet<>(boundsMs);
    return new Segment(
        Objects.requireNonNull(bounds.floor(timeMs)),
        Objects.requireNonNull(bounds.higher(timeMs)),
        movement);
  }
}
