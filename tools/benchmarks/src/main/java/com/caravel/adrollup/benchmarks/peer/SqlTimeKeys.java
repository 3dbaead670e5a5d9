package com.caravel.adrollup.benchmarks.peer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneOffsetTransition;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes time keys in SQL by integer arithmetic on {@code event_time}, in epoch milliseconds. The
 * zone's offsets within [from, to) are constants, so no peer pays for a time zone library.
 */
record SqlTimeKeys(ZoneId zone, Instant from, Instant to) {
  static final Set<String> NAMES =
      Set.of("hour", "day", "week", "month", "hour_of_day", "day_of_week");
  static final long DAY_MS = 86_400_000;
  static final long HOUR_MS = 3_600_000;

  /** Returns an expression that sorts as the key does, and that {@link #convertValue} decodes. */
  String createExpression(String name) {
    if (name.equals("month")) {
      return createMonthExpression();
    }
    String expression = createFixedOffsetExpression(name, zone.getRules().getOffset(from));
    for (ZoneOffsetTransition transition =
            zone.getRules().nextTransition(from.minusMillis(HOUR_MS));
        transition != null && transition.getInstant().isBefore(to);
        transition = zone.getRules().nextTransition(transition.getInstant())) {
      long transitionMs = transition.getInstant().toEpochMilli();
      String after = createFixedOffsetExpression(name, transition.getOffsetAfter());
      expression =
          createCase(
              transitionMs,
              name.equals("hour") ? "greatest(%d, %s)".formatted(transitionMs, after) : after,
              expression);
    }
    return expression;
  }

  /** Returns whether each UTC bucket of grainMs, at most an hour, lies within one local hour. */
  boolean isAlignedTo(long grainMs) {
    return Stream.concat(
            Stream.of(to), Stream.iterate(from, to::isAfter, time -> time.plusMillis(DAY_MS)))
        .allMatch(
            time -> zone.getRules().getOffset(time).getTotalSeconds() * 1_000L % grainMs == 0);
  }

  JsonNode convertValue(String name, long value) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    DateTimeFormatter format = DateTimeFormatter.ISO_OFFSET_DATE_TIME;
    return switch (name) {
      case "hour_of_day" -> nodes.numberNode(value / HOUR_MS);
      case "day_of_week" -> nodes.numberNode(value / DAY_MS + 1);
      case "day", "week" ->
          nodes.textNode(format.format(LocalDate.ofEpochDay(value / DAY_MS).atStartOfDay(zone)));
      default -> nodes.textNode(format.format(Instant.ofEpochMilli(value).atZone(zone)));
    };
  }

  private static String createFixedOffsetExpression(String name, ZoneOffset offset) {
    String localTime = "(event_time + %d)".formatted(offset.getTotalSeconds() * 1_000L);
    String timeOfHour = localTime + " % " + HOUR_MS;
    String timeOfDay = localTime + " % " + DAY_MS;
    // The epoch is three days after a Monday.
    String timeOfWeek = "(%s + %d) %% %d".formatted(localTime, 3 * DAY_MS, 7 * DAY_MS);
    return switch (name) {
      case "hour" -> "event_time - " + timeOfHour;
      case "day" -> localTime + " - " + timeOfDay;
      case "week" -> localTime + " - " + timeOfWeek;
      case "hour_of_day" -> timeOfDay + " - " + timeOfHour;
      case "day_of_week" -> timeOfWeek + " - " + timeOfDay;
      default -> throw new IllegalArgumentException("Unknown time key name=" + name);
    };
  }

  private String createMonthExpression() {
    LocalDate month = LocalDate.ofInstant(from, zone).withDayOfMonth(1);
    String expression = "0";
    for (; month.atStartOfDay(zone).toInstant().isBefore(to); month = month.plusMonths(1)) {
      long startMs = month.atStartOfDay(zone).toInstant().toEpochMilli();
      expression = createCase(startMs, Long.toString(startMs), expression);
    }
    return expression;
  }

  private static String createCase(long boundaryMs, String after, String before) {
    return "CASE WHEN event_time >= %d THEN CAST(%s AS BIGINT) ELSE %s END"
        .formatted(boundaryMs, after, before);
  }
}
