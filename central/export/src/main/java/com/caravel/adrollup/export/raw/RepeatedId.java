package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An event id that one advertiser has used for one type at {@code eventCount} different times. Each
 * of them counts as an event.
 *
 * @param eventTimes the earliest 20 of the times, ascending
 */
public record RepeatedId(
    long advertiser, EventType type, String eventId, long eventCount, List<Timestamp> eventTimes) {
  private static final int MAX_LISTED_TIMES = 20;

  /** Returns the identity of the id's events, with a time of zero. */
  EventIdentity getKey() {
    return new EventIdentity(advertiser, type, 0, eventId);
  }

  RepeatedId addOccurrences(RepeatedId other) {
    List<Timestamp> times =
        Stream.concat(eventTimes.stream(), other.eventTimes.stream())
            .sorted(Comparator.comparingLong(Timestamp::epochMs))
            .limit(MAX_LISTED_TIMES)
            .toList();
    return new RepeatedId(advertiser, type, eventId, eventCount + other.eventCount, times);
  }
}
