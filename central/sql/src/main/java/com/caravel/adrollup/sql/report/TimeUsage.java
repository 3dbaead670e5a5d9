package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.function.TimeFields;
import com.caravel.adrollup.sql.function.TimeTemplates;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.DateTimes;
import com.caravel.adrollup.sql.type.Interval;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TimeZones;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of time within which a set of expressions does not depend on {@code event_time}. Any
 * time of a bucket can then stand for all of its events.
 */
final class TimeUsage {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** The time keys of reports, from the shortest. */
  private static final List<TimeGrain> GRAINS =
      List.of(
          TimeGrain.MINUTE,
          TimeGrain.HOUR,
          TimeGrain.DAY,
          TimeGrain.WEEK,
          TimeGrain.MONTH,
          TimeGrain.QUARTER,
          TimeGrain.YEAR);

  /** The time keys that have one length in UTC, by that length. */
  private static final Map<Long, TimeGrain> FIXED_GRAINS =
      Map.of(
          DAY_MS,
          TimeGrain.DAY,
          HOUR_MS,
          TimeGrain.HOUR,
          HOUR_MS / 4,
          TimeGrain.QUARTER_HOUR,
          HOUR_MS / 60,
          TimeGrain.MINUTE);

  /** A report by minute has a limited range. */
  private static final long MINUTE_SLICE_MS = 90 * DAY_MS;

  /** The most reports into which a range is divided for buckets that no time key has. */
  private static final int MAX_SLICE_COUNT = 1_500;

  private final Plan.EventScan scan;
  private final Frame frame;
  private final Predicate<Expression> isFixed;
  private final TimeThresholds thresholds;
  private final Map<Zone, TimeGrain> grainsByZone = new HashMap<>();
  private final TreeSet<Long> changeTimesMs = new TreeSet<>();

  /** The length of buckets that are aligned with the epoch, or 0 if none are needed. */
  private long stepMs;

  /** One report for each of {@code slices}, with the time key {@code grain} in {@code zone}. */
  record Buckets(@Nullable TimeGrain grain, Zone zone, List<TimeRange> slices) {}

  /**
   * A value that differs for each event time: the time on the clock of {@code zone}, moved by a
   * multiple of {@code alignmentMs}, or if {@code unitMs} is not 0 a count of such units.
   */
  private record ExactTime(Zone zone, long alignmentMs, double unitMs) {}

  TimeUsage(Plan.EventScan scan, Frame frame, Predicate<Expression> isFixed) {
    this.scan = scan;
    this.frame = frame;
    this.isFixed = isFixed;
    thresholds = new TimeThresholds(scan, frame, isFixed);
  }

  void addExpression(Expression expression) {
    if (analyze(expression) != null) {
      requireStep(1);
    }
  }

  /** Returns the buckets that divide {@code range}, or null if there would be too many reports. */
  @Nullable Buckets createBuckets(TimeRange range) {
    TreeSet<Long> startsMs = new TreeSet<>(changeTimesMs.subSet(range.fromMs(), range.toMs()));
    startsMs.add(range.fromMs());
    Zone zone = Zone.UTC;
    TimeGrain grain = null;
    if (stepMs == 0 && grainsByZone.size() == 1) {
      zone = grainsByZone.keySet().iterator().next();
      grain = grainsByZone.get(zone);
    } else if (stepMs != 0 || !grainsByZone.isEmpty()) {
      grainsByZone.keySet().forEach(used -> requireZoneStep(used, range));
      grain =
          FIXED_GRAINS.keySet().stream()
              .filter(lengthMs -> stepMs % lengthMs == 0)
              .max(Comparator.naturalOrder())
              .map(FIXED_GRAINS::get)
              .orElse(null);
    }
    long sliceMs =
        grain == null
            ? stepMs
            : grain == TimeGrain.MINUTE && range.toMs() - range.fromMs() > MINUTE_SLICE_MS
                ? MINUTE_SLICE_MS
                : 0;
    for (long timeMs =
            sliceMs == 0 ? range.toMs() : Math.ceilDiv(range.fromMs(), sliceMs) * sliceMs;
        timeMs < range.toMs() && startsMs.size() <= MAX_SLICE_COUNT;
        timeMs += sliceMs) {
      startsMs.add(timeMs);
    }
    return startsMs.size() > MAX_SLICE_COUNT
        ? null
        : new Buckets(
            grain,
            zone,
            startsMs.stream()
                .map(
                    startMs ->
                        new TimeRange(
                            startMs,
                            Objects.requireNonNullElse(startsMs.higher(startMs), range.toMs())))
                .toList());
  }

  /**
   * Returns whether {@code key} has one value for each bucket of {@code buckets}, in their order.
   */
  boolean identifiesBuckets(Expression key, Buckets buckets) {
    if (!(key instanceof Expression.Call call) || stepMs != 0 || grainsByZone.size() != 1) {
      return false;
    }
    Expression time =
        call.arguments().isEmpty() ? key : call.getArgument(call.hasName("date_trunc") ? 1 : 0);
    if (!(time instanceof Expression.Column column) || column.id() != scan.getId()) {
      return call.hasName(Functions.CAST)
          && call.type() == SqlType.DATE
          && buckets.grain() != TimeGrain.HOUR
          && buckets.grain() != TimeGrain.MINUTE
          && identifiesBuckets(time, buckets);
    }
    return call.hasName("date_trunc")
        ? buckets.grain() != null
            && TimeFields.normalizeField(Objects.requireNonNullElse(findText(call, 0), ""))
                .equals(buckets.grain().getFieldName())
        : call.hasName(Functions.CAST, "date")
            && call.type() == SqlType.DATE
            && buckets.grain() == TimeGrain.DAY;
  }

  /** Records what {@code expression} needs, and returns null if its buckets then determine it. */
  private @Nullable ExactTime analyze(Expression expression) {
    if (!expression.readsAny(List.of(scan.getId()))) {
      return null;
    }
    if (expression instanceof Expression.Column) {
      return new ExactTime(frame.getContext().getZone(), 0, 0);
    }
    if (expression instanceof Expression.Subquery) {
      requireStep(1);
      return null;
    }
    TimeThresholds.Comparison comparison = thresholds.findComparison(expression);
    if (comparison != null) {
      changeTimesMs.addAll(comparison.listChanges());
      return null;
    }
    List<Expression> operands = expression.listOperands();
    ExactTime result = null;
    for (int index = 0; index < operands.size(); index++) {
      ExactTime time = analyze(operands.get(index));
      if (time != null
          && expression instanceof Expression.Call call
          && operands.stream().filter(isFixed.negate()).count() == 1) {
        result =
            time.unitMs() == 0 ? applyToTime(call, index, time) : applyToNumber(call, index, time);
      } else if (time != null) {
        requireStep(1);
      }
    }
    return result;
  }

  private @Nullable ExactTime applyToTime(Expression.Call call, int index, ExactTime time) {
    boolean isInstant = call.getArgument(index).type() == SqlType.TIMESTAMPTZ;
    Object other =
        call.arguments().size() < 2 ? null : frame.evaluate(call.getArgument(index == 0 ? 1 : 0));
    if (call.hasName(Functions.CAST) && call.type() == SqlType.TIMESTAMP) {
      return time;
    } else if (call.hasName(Functions.CAST, "date") && call.type() == SqlType.DATE) {
      requireField("day", time);
    } else if (call.hasName("timezone")
        && isInstant
        && time.alignmentMs() == 0
        && other instanceof String zone) {
      return new ExactTime(TimeZones.parseZoneOrAbbreviation(zone), 0, 0);
    } else if (call.hasName("+", "-")
        && other instanceof Interval shift
        && shift.months() == 0
        && shift.micros() % Interval.MICROS_PER_HOUR == 0
        && (!isInstant || shift.micros() == 0 || time.zone().rules().isFixedOffset())) {
      return new ExactTime(
          time.zone(), shift.micros() != 0 || time.alignmentMs() == HOUR_MS ? HOUR_MS : DAY_MS, 0);
    } else if (call.hasName("extract", "date_part")
        && other instanceof String field
        && TimeFields.normalizeField(field).equals("epoch")
        && isInstant
        && time.alignmentMs() == 0) {
      return new ExactTime(time.zone(), 0, 1_000);
    } else if (call.hasName("date_trunc", "extract", "date_part")
        && other instanceof String field
        && (call.arguments().size() == 2 || time.alignmentMs() == 0)) {
      String zone = call.arguments().size() == 3 ? findText(call, 2) : null;
      requireField(
          field,
          zone == null ? time : new ExactTime(TimeZones.parseZoneOrAbbreviation(zone), 0, 0));
    } else if (call.hasName("to_char") && other instanceof String template) {
      TimeTemplates.listFields(template).forEach(field -> requireField(field, time));
    } else if (call.hasName("date_bin")
        && index == 1
        && isInstant
        && time.alignmentMs() == 0
        && other instanceof Interval stride
        && frame.evaluate(call.getArgument(2)) instanceof Instant origin) {
      long stepMicros = computeDivisor(stride.toTotalMicros(), DateTimes.toEpochMicros(origin));
      requireStep(stepMicros % 1_000 == 0 ? stepMicros / 1_000 : 1);
    } else if (!call.hasName("IS NULL")) {
      requireStep(1);
    }
    return null;
  }

  /** Follows {@code floor(extract(epoch FROM event_time) / 300)}. */
  private @Nullable ExactTime applyToNumber(Expression.Call call, int index, ExactTime count) {
    if (call.hasName("/")
        && index == 0
        && frame.evaluate(call.getArgument(1)) instanceof Number divisor
        && divisor.doubleValue() > 0) {
      return new ExactTime(count.zone(), 0, count.unitMs() * divisor.doubleValue());
    }
    requireStep(
        call.hasName("floor", "trunc") && call.arguments().size() == 1 && count.unitMs() % 1 == 0
            ? (long) count.unitMs()
            : 1);
    return null;
  }

  private void requireField(String field, ExactTime time) {
    String name = TimeFields.normalizeField(field);
    TimeGrain grain =
        switch (name) {
          case "decade", "year" -> TimeGrain.YEAR;
          case "quarter" -> TimeGrain.QUARTER;
          case "minute" -> TimeGrain.MINUTE;
          case "month" -> TimeGrain.MONTH;
          case "week", "isoyear" -> TimeGrain.WEEK;
          case "day", "dow", "isodow", "doy" -> TimeGrain.DAY;
          case "hour", "timezone" -> TimeGrain.HOUR;
          default -> {
            requireStep(1);
            yield TimeGrain.HOUR;
          }
        };
    grainsByZone.merge(time.zone(), grain, TimeUsage::findCommonGrain);
    if (time.alignmentMs() != 0) {
      grainsByZone.merge(
          time.zone(),
          time.alignmentMs() == HOUR_MS ? TimeGrain.HOUR : TimeGrain.DAY,
          TimeUsage::findCommonGrain);
    }
  }

  private static TimeGrain findCommonGrain(TimeGrain first, TimeGrain second) {
    TimeGrain shorter = GRAINS.get(Math.min(GRAINS.indexOf(first), GRAINS.indexOf(second)));
    return shorter == TimeGrain.WEEK && first != second ? TimeGrain.DAY : shorter;
  }

  /**
   * Requires a step that never crosses an hour or a transition of {@code zone} within {@code
   * range}.
   */
  private void requireZoneStep(Zone zone, TimeRange range) {
    requireStep(
        computeDivisor(
            grainsByZone.get(zone) == TimeGrain.MINUTE ? Duration.ofMinutes(1).toMillis() : HOUR_MS,
            1_000L * zone.toOffsetTime(range.fromMs()).getOffset().getTotalSeconds()));
    for (ZoneOffsetTransition transition : zone.listTransitions(range.fromMs(), range.toMs())) {
      requireStep(
          computeDivisor(
              transition.getInstant().toEpochMilli(),
              1_000L * transition.getOffsetAfter().getTotalSeconds()));
    }
  }

  private void requireStep(long newStepMs) {
    stepMs = computeDivisor(stepMs, Math.max(1, newStepMs));
  }

  private @Nullable String findText(Expression.Call call, int index) {
    return isFixed.test(call.getArgument(index))
            && frame.evaluate(call.getArgument(index)) instanceof String text
        ? text
        : null;
  }

  private static long computeDivisor(long first, long second) {
    return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).longValue();
  }
}
