package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the events of a request's {@code compare} range to its report, shifting each on its own. The
 * caller states the shift. Not thread-safe.
 */
public final class ReferenceComparison {
  private final ReferenceReport report;
  private final long fromMs;
  private final long toMs;
  private final long previousFromMs;
  private final long previousToMs;
  private final ZoneId zone;
  private final List<String> timeKeys;
  private final long amount;
  private final ChronoUnit unit;
  private final List<Event> unmatchedEvents = new ArrayList<>();

  /**
   * Creates the comparison of {@code report}, whose {@code request} gives the other range's bounds.
   */
  public ReferenceComparison(
      JsonNode request, ReferenceReport report, long amount, ChronoUnit unit) {
    this.report = report;
    this.amount = amount;
    this.unit = unit;
    fromMs = ReferenceReport.parseTimeMs(request.required("from"));
    toMs = ReferenceReport.parseTimeMs(request.required("to"));
    previousFromMs = ReferenceReport.parseTimeMs(request.requiredAt("/compare/from"));
    previousToMs = ReferenceReport.parseTimeMs(request.requiredAt("/compare/to"));
    zone = ZoneId.of(request.path("time_zone").asText("UTC"));
    timeKeys = ReferenceReport.getKeyNames(request).stream().filter(TimeKey::isTimeKey).toList();
  }

  /** Counts event in each range that it matches. */
  public void addEvent(Event event) {
    report.addEvent(event);
    if (event.eventTimeMs() < previousFromMs
        || event.eventTimeMs() >= previousToMs
        || !report.matchesEvent(event)) {
      return;
    }
    ZonedDateTime time =
        timeKeys.isEmpty()
            ? Instant.ofEpochMilli(fromMs).atZone(zone)
            : shiftTime(Instant.ofEpochMilli(event.eventTimeMs()).atZone(zone));
    long timeMs = time == null ? Long.MIN_VALUE : time.toInstant().toEpochMilli();
    if (timeMs >= fromMs && timeMs < toMs) {
      report.addPreviousEvent(event, timeMs);
    } else {
      unmatchedEvents.add(event);
    }
  }

  /** Returns the matching events of the other range that have no counterpart. */
  public List<Event> getUnmatchedEvents() {
    return unmatchedEvents;
  }

  private @Nullable ZonedDateTime shiftTime(ZonedDateTime time) {
    if (unit == ChronoUnit.MILLIS) {
      return time.plus(amount, unit);
    }
    LocalDateTime wallTime = time.toLocalDateTime().plus(amount, unit);
    if (!wallTime.minus(amount, unit).equals(time.toLocalDateTime())) {
      return Set.of("month", "quarter", "year").containsAll(timeKeys)
          ? wallTime.with(LocalTime.MAX).atZone(zone)
          : null;
    }
    ZonedDateTime shifted = wallTime.atZone(zone);
    if (!shifted.toLocalDateTime().equals(wallTime)) {
      ZonedDateTime afterGap = zone.getRules().getTransition(wallTime).getInstant().atZone(zone);
      ZonedDateTime sameDay =
          afterGap.toLocalDate().equals(wallTime.toLocalDate()) ? afterGap : afterGap.minusNanos(1);
      return timeKeys.contains("hour")
              || timeKeys.contains("minute")
              || timeKeys.contains("quarter_hour")
              || timeKeys.contains("hour_of_day")
              || !sameDay.toLocalDate().equals(wallTime.toLocalDate())
          ? null
          : sameDay;
    }
    return time.equals(time.withEarlierOffsetAtOverlap())
        ? shifted
        : shifted.withLaterOffsetAtOverlap();
  }
}
