package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Defines which events are probable re-stamped copies of each other. */
final class RepeatRule {
  static final long SECOND_MS = 1_000;
  static final long MINUTE_MS = 60_000;

  /** Conversions that are further apart are not compared. */
  static final long CONVERSION_WINDOW_MS = Duration.ofDays(100).toMillis();

  private static final Comparator<SavedEvent> ORIGINAL_FIRST =
      Comparator.comparingLong(SavedEvent::firstSavedAtMs)
          .thenComparingLong(saved -> getRoundingUnitMs(saved.event()))
          .thenComparingLong(saved -> saved.event().eventTimeMs());

  private record Id(long advertiser, EventType type, String eventId) {}

  private RepeatRule() {}

  /** Returns the other times that cutting or rounding timeMs to a second or a minute gives. */
  static long[] listRoundedTimesMs(long timeMs) {
    return LongStream.of(SECOND_MS, MINUTE_MS)
        .flatMap(
            unitMs ->
                LongStream.of(timeMs, timeMs + unitMs / 2)
                    .map(shiftedMs -> shiftedMs - Math.floorMod(shiftedMs, unitMs)))
        .filter(roundedMs -> roundedMs != timeMs)
        .toArray();
  }

  /** Returns those of the distinct events that repeat one which was saved earlier. */
  static List<SavedEvent> selectCopies(Collection<SavedEvent> events) {
    Map<Id, NavigableSet<Long>> earlierTimesById = new HashMap<>();
    Map<Id, Set<Long>> roundedTimesById = new HashMap<>();
    List<SavedEvent> copies = new ArrayList<>();
    for (SavedEvent saved : events.stream().sorted(ORIGINAL_FIRST).toList()) {
      Event event = saved.event();
      Id id = new Id(event.advertiser(), event.type(), event.eventId());
      NavigableSet<Long> earlierTimesMs =
          earlierTimesById.computeIfAbsent(id, _ -> new TreeSet<>());
      Set<Long> earlierRoundedTimesMs = roundedTimesById.computeIfAbsent(id, _ -> new HashSet<>());
      long timeMs = event.eventTimeMs();
      long[] roundedTimesMs = listRoundedTimesMs(timeMs);
      boolean isCopy =
          event.type() == EventType.CONVERSION
              ? !earlierTimesMs
                  .subSet(timeMs - CONVERSION_WINDOW_MS, true, timeMs + CONVERSION_WINDOW_MS, true)
                  .isEmpty()
              : earlierRoundedTimesMs.contains(timeMs)
                  || Arrays.stream(roundedTimesMs).anyMatch(earlierTimesMs::contains);
      if (isCopy) {
        copies.add(saved);
      }
      earlierTimesMs.add(timeMs);
      Arrays.stream(roundedTimesMs).forEach(earlierRoundedTimesMs::add);
    }
    return copies;
  }

  private static long getRoundingUnitMs(Event event) {
    if (event.type() == EventType.CONVERSION || event.eventTimeMs() % SECOND_MS != 0) {
      return 1;
    }
    return event.eventTimeMs() % MINUTE_MS == 0 ? MINUTE_MS : SECOND_MS;
  }
}
