package com.caravel.adrollup.export.changes;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The data that queries with a log position may have read, and that a copy may therefore have.
 *
 * @param dayStartsMs the starts of UTC days
 * @param listingCutoffsMsByDay by the start of a UTC day, the maximum cutoff of a cursor whose
 *     listing had an hour of that day outside the cursor's own {@link FetchedHours}
 */
public record ReadData(
    Set<Long> dayStartsMs, Set<Long> advertisers, Map<Long, Long> listingCutoffsMsByDay) {
  public static final ReadData NONE = new ReadData(Set.of(), Set.of(), Map.of());

  public ReadData union(ReadData other) {
    Map<Long, Long> cutoffsMsByDay = new HashMap<>(listingCutoffsMsByDay);
    other.listingCutoffsMsByDay.forEach(
        (dayStartMs, cutoffMs) -> cutoffsMsByDay.merge(dayStartMs, cutoffMs, Math::max));
    return new ReadData(
        ChangeOperations.unionSets(dayStartsMs, other.dayStartsMs),
        ChangeOperations.unionSets(advertisers, other.advertisers),
        cutoffsMsByDay);
  }

  /** Returns what this data adds to other. */
  public ReadData difference(ReadData other) {
    Set<Long> addedDays = new HashSet<>(dayStartsMs);
    addedDays.removeAll(other.dayStartsMs);
    Set<Long> addedAdvertisers = new HashSet<>(advertisers);
    addedAdvertisers.removeAll(other.advertisers);
    Map<Long, Long> raisedCutoffsMs = new HashMap<>(listingCutoffsMsByDay);
    raisedCutoffsMs
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue()
                    <= other.listingCutoffsMsByDay.getOrDefault(entry.getKey(), Long.MIN_VALUE));
    return new ReadData(addedDays, addedAdvertisers, raisedCutoffsMs);
  }

  public boolean hasSameDaysAndAdvertisers(ReadData other) {
    return dayStartsMs.equals(other.dayStartsMs) && advertisers.equals(other.advertisers);
  }

  /** Returns the starts of the days that were listed for a cursor with cutoffMs or a later one. */
  LongStream streamListedDays(long cutoffMs) {
    return listingCutoffsMsByDay.entrySet().stream()
        .filter(entry -> entry.getValue() >= cutoffMs)
        .mapToLong(Map.Entry::getKey);
  }
}
