package com.caravel.adrollup.client;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Combines log positions, the values of {@code min_watermark} in responses, into one that covers
 * them all. It omits the positions that others include. Thread-safe.
 */
public final class PositionUnion {
  private static final String EMPTY_POSITION = "log1:";
  private static final Pattern RANGE_ENTRY =
      Pattern.compile("(log1:[^:]+):(\\d{1,18}):(\\d{1,18})");

  private final Map<String, NavigableMap<Long, Long>> rangesByStream = new TreeMap<>();
  private final Set<String> otherEntries = new TreeSet<>();

  /** Adds a position that a response, a producer or another union returned. */
  public synchronized PositionUnion addPosition(String position) {
    for (String entry : position.split(",", -1)) {
      Matcher range = RANGE_ENTRY.matcher(entry);
      if (range.matches()) {
        addRange(range.group(1), Long.parseLong(range.group(2)), Long.parseLong(range.group(3)));
      } else if (!entry.isEmpty() && !entry.equals(EMPTY_POSITION)) {
        otherEntries.add(entry);
      }
    }
    return this;
  }

  /** Returns a position that covers all added ones. Without any, every answer satisfies it. */
  public synchronized String getPosition() {
    StringJoiner entries = new StringJoiner(",").setEmptyValue(EMPTY_POSITION);
    rangesByStream.forEach(
        (stream, ranges) ->
            ranges.forEach((start, end) -> entries.add(stream + ':' + start + ':' + end)));
    otherEntries.forEach(entries::add);
    return entries.toString();
  }

  private void addRange(String stream, long start, long end) {
    NavigableMap<Long, Long> endsByStart =
        rangesByStream.computeIfAbsent(stream, key -> new TreeMap<>());
    Map.Entry<Long, Long> previous = endsByStart.floorEntry(start);
    if (previous == null || previous.getValue() < end) {
      endsByStart.tailMap(start, true).values().removeIf(otherEnd -> otherEnd <= end);
      endsByStart.put(start, end);
    }
  }
}
