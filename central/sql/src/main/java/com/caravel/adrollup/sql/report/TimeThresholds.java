package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.function.TimeFields;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TimeZones;
import com.caravel.adrollup.sql.type.Values;
import java.time.Duration;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the event times at which a comparison with a growing function of the time changes. */
final class TimeThresholds {
  /** No event is outside this range. */
  static final TimeRange ALL_TIME =
      new TimeRange(0, Instant.parse("2100-01-01T00:00:00Z").toEpochMilli());

  private static final long MAX_OFFSET_CHANGE_MS = Duration.ofHours(26).toMillis();
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=", "=", "=", "<>", "<>");

  private final Plan.EventScan scan;
  private final Frame frame;
  private final Predicate<Expression> isFixed;

  /**
   * A comparison whose function is below its bound before {@code equalFromMs}, and above it from
   * {@code aboveFromMs}.
   */
  record Comparison(String operator, long equalFromMs, long aboveFromMs) {
    /** Returns the times at which the comparison holds, or null if they are not one range. */
    @Nullable TimeRange findRange() {
      return switch (operator) {
        case "<" -> new TimeRange(ALL_TIME.fromMs(), equalFromMs);
        case "<=" -> new TimeRange(ALL_TIME.fromMs(), aboveFromMs);
        case "=" -> new TimeRange(equalFromMs, aboveFromMs);
        case ">=" -> new TimeRange(equalFromMs, ALL_TIME.toMs());
        case ">" -> new TimeRange(aboveFromMs, ALL_TIME.toMs());
        default -> null;
      };
    }

    List<Long> listChanges() {
      return switch (operator) {
        case "<", ">=" -> List.of(equalFromMs);
        case "<=", ">" -> List.of(aboveFromMs);
        default -> List.of(equalFromMs, aboveFromMs);
      };
    }
  }

  /** {@code isFixed} tells whether an expression has one value, which is known, during the scan. */
  TimeThresholds(Plan.EventScan scan, Frame frame, Predicate<Expression> isFixed) {
    this.scan = scan;
    this.frame = frame;
    this.isFixed = isFixed;
  }

  /**
   * Returns the operator that compares the operands of {@code operator} in the other order, or
   * null.
   */
  static @Nullable String mirrorOperator(String operator) {
    return MIRRORED_OPERATORS.get(operator);
  }

  /** Returns the thresholds of {@code condition}, or null if it is not such a comparison. */
  @Nullable Comparison findComparison(Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || !MIRRORED_OPERATORS.containsKey(call.function().name())) {
      return null;
    }
    int boundIndex = isFixed.test(call.getArgument(1)) ? 1 : 0;
    Expression function = call.getArgument(1 - boundIndex);
    List<Zone> zones = new ArrayList<>();
    if (!isFixed.test(call.getArgument(boundIndex)) || !isGrowing(function, zones)) {
      return null;
    }
    Object bound = frame.evaluate(call.getArgument(boundIndex));
    if (bound == null) {
      return new Comparison("=", ALL_TIME.fromMs(), ALL_TIME.fromMs());
    }
    int timeId = scan.getId();
    LongToIntFunction order =
        timeMs -> {
          frame.setColumn(timeId, Instant.ofEpochMilli(timeMs));
          return Values.compareValues(frame.evaluate(function), bound);
        };
    long equalFromMs = findFirstTime(timeMs -> order.applyAsInt(timeMs) >= 0, zones);
    long aboveFromMs = findFirstTime(timeMs -> order.applyAsInt(timeMs) > 0, zones);
    String operator = call.function().name();
    return equalFromMs < 0 || aboveFromMs < 0
        ? null
        : new Comparison(
            boundIndex == 1 ? operator : MIRRORED_OPERATORS.getOrDefault(operator, operator),
            equalFromMs,
            aboveFromMs);
  }

  /**
   * Returns -1 if {@code holds} becomes false again when the clock of one of {@code zones} goes
   * back.
   */
  private static long findFirstTime(LongPredicate holds, List<Zone> zones) {
    long lowMs = ALL_TIME.fromMs();
    long highMs = ALL_TIME.toMs();
    while (lowMs < highMs) {
      long middleMs = (lowMs + highMs) >>> 1;
      if (holds.test(middleMs)) {
        highMs = middleMs;
      } else {
        lowMs = middleMs + 1;
      }
    }
    for (Zone zone : zones) {
      for (ZoneOffsetTransition transition :
          zone.listTransitions(lowMs - MAX_OFFSET_CHANGE_MS, lowMs + MAX_OFFSET_CHANGE_MS)) {
        long transitionMs = transition.getInstant().toEpochMilli();
        if (holds.test(transitionMs - 1) && !holds.test(transitionMs)) {
          return -1;
        }
      }
    }
    return lowMs;
  }

  /**
   * Returns whether {@code value} grows with the event's time, except at transitions of {@code
   * zones}.
   */
  private boolean isGrowing(Expression value, List<Zone> zones) {
    if (!(value instanceof Expression.Call call)) {
      return value instanceof Expression.Column column && column.id() == scan.getId();
    }
    List<Expression> varying = call.arguments().stream().filter(isFixed.negate()).toList();
    if (varying.size() != 1
        || call.arguments().stream()
            .anyMatch(argument -> isFixed.test(argument) && frame.evaluate(argument) == null)) {
      return false;
    }
    int index = call.arguments().indexOf(varying.getFirst());
    Object first = index == 0 ? null : frame.evaluate(call.getArgument(0));
    Object last =
        index == call.arguments().size() - 1 ? null : frame.evaluate(call.arguments().getLast());
    zones.add(frame.getContext().getZone());
    boolean preservesOrder =
        switch (call.function().name()) {
          case Functions.CAST ->
              call.type().getCategory() == varying.getFirst().type().getCategory()
                  && call.type() != SqlType.INT4
                  && call.type() != SqlType.INT2
                  && !(call.type() == SqlType.TIMESTAMPTZ
                      && varying.getFirst().type() == SqlType.TIMESTAMP);
          case "date", "floor" -> true;
          case "date_trunc" ->
              index == 1
                  && (!(last instanceof String zone)
                      || zones.add(TimeZones.parseZoneOrAbbreviation(zone)));
          case "timezone" ->
              call.type() == SqlType.TIMESTAMP
                  && first instanceof String zone
                  && zones.add(TimeZones.parseZoneOrAbbreviation(zone));
          case "extract", "date_part" ->
              first instanceof String field
                  && List.of("epoch", "year").contains(TimeFields.normalizeField(field));
          case "*", "/" ->
              last instanceof Number factor && factor.doubleValue() > 0 && !call.type().isInteger();
          default -> false;
        };
    return preservesOrder && isGrowing(varying.getFirst(), zones);
  }
}
