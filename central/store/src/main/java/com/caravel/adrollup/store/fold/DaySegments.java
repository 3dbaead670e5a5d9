package com.caravel.adrollup.store.fold;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Version;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The segments of a version that folds search, by UTC day. A day is listed once for all the folds
 * between two changes of the files. Thread-safe.
 */
public final class DaySegments {
  /**
   * A day's segments that are not archived, by their earliest times.
   *
   * @param maxTimeMs the latest of maxTimesMs, or Long.MIN_VALUE
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Day(
      List<Segment> segments, long[] minTimesMs, long[] maxTimesMs, long endMs, long maxTimeMs) {}

  private final Version version;
  private final Map<Long, Day> daysByStart = new ConcurrentHashMap<>();

  public DaySegments(Version version) {
    this.version = version;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean hasVersion(Version otherVersion) {
    return otherVersion == version;
  }

  Day getDay(long timeMs) {
    return daysByStart.computeIfAbsent(Grain.DAY.getCellStart(timeMs), this::listDay);
  }

  private Day listDay(long startMs) {
    long endMs = Grain.DAY.getCellEnd(startMs);
    List<Segment> segments =
        version.findSegments(startMs, endMs).stream()
            .filter(segment -> !segment.isArchived())
            .sorted(Comparator.comparingLong(segment -> segment.getMetadata().minTimeMs()))
            .toList();
    long[] maxTimesMs =
        segments.stream().mapToLong(segment -> segment.getMetadata().maxTimeMs()).toArray();
    return new Day(
        segments,
        segments.stream().mapToLong(segment -> segment.getMetadata().minTimeMs()).toArray(),
        maxTimesMs,
        endMs,
        Arrays.stream(maxTimesMs).max().orElse(Long.MIN_VALUE));
  }
}
