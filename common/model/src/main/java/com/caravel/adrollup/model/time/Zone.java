package com.caravel.adrollup.model.time;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * A time zone under one version of the IANA rules. Use it instead of {@link java.time.ZoneId},
 * whose rules are as old as the Java runtime.
 *
 * @param version the IANA release, such as {@code 2026f}
 */
public record Zone(String id, String version, ZoneRules rules) {
  /** Recurring transitions are applied up to the end of this year. */
  static final int LAST_YEAR = 2100;

  public static final Zone UTC = of("UTC");

  /**
   * Returns the zone {@code id} under the newest rules.
   *
   * @throws DateTimeException if {@code id} is neither an IANA name nor a fixed offset
   */
  public static Zone of(String id) {
    Map.Entry<String, ZoneRules> newest = listVersions(id).lastEntry();
    if (newest == null) {
      throw new DateTimeException("Unknown time zone id=" + id);
    }
    return new Zone(id, newest.getKey(), newest.getValue());
  }

  /** Returns the rules of {@code id} by version, oldest first. It is empty for an unknown id. */
  public static NavigableMap<String, ZoneRules> listVersions(String id) {
    return ZoneDatabase.getInstalled().listVersions(id);
  }

  public OffsetDateTime toOffsetTime(long timeMs) {
    Instant instant = Instant.ofEpochMilli(timeMs);
    return instant.atOffset(rules.getOffset(instant));
  }

  /** Returns the first instant of {@code date}, in epoch milliseconds. */
  public long getStartMs(LocalDate date) {
    return getStartMs(date.atStartOfDay());
  }

  /** Returns the first instant at which the wall clock shows {@code time} or skips it. */
  public long getStartMs(LocalDateTime time) {
    ZoneOffsetTransition transition = rules.getTransition(time);
    return transition != null && transition.isGap()
        ? transition.getInstant().toEpochMilli()
        : time.toInstant(rules.getOffset(time)).toEpochMilli();
  }

  /** Returns the offset transitions after {@code fromMs} and up to {@code toMs}, in order. */
  public List<ZoneOffsetTransition> listTransitions(long fromMs, long toMs) {
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffsetTransition next = rules.nextTransition(Instant.ofEpochMilli(fromMs));
    while (next != null
        && next.getInstant().toEpochMilli() <= toMs
        && next.getDateTimeBefore().getYear() <= LAST_YEAR) {
      transitions.add(next);
      next = rules.nextTransition(next.getInstant());
    }
    return transitions;
  }

  @Override
  public String toString() {
    return id;
  }
}
