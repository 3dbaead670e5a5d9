package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.StateFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ranges of wall time by which the clocks of this replica and its peers have been set back. A
 * stored watermark in such a range may come from a clock that was ahead. Replicas store and
 * exchange the ranges, so one that was stopped during a correction learns of it. Event loop only.
 */
final class ClockCorrections {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockCorrections.class);
  private static final StateFile<Ranges> FILE =
      new StateFile<>("clock-corrections", 1, Ranges.class);
  private static final int MAX_RANGE_COUNT = 32;

  private record Ranges(List<TimeRange> ranges) {}

  private final StateFileWriter<Ranges> writer;
  private List<TimeRange> ranges;

  ClockCorrections(NodeEnvironment environment, List<TimeRange> storedRanges) {
    writer = new StateFileWriter<>(environment, FILE);
    ranges = storedRanges;
  }

  /** Returns the stored ranges. Blocks. */
  static List<TimeRange> readRanges(Disk disk) throws IOException {
    try {
      Ranges stored = FILE.read(disk);
      return stored == null ? List.of() : List.copyOf(stored.ranges());
    } catch (CorruptFileException e) {
      LOGGER.warn("Copying the clock corrections from the peers: {}", e.getMessage());
      return List.of();
    }
  }

  static boolean containsTime(List<TimeRange> ranges, long timeMs) {
    return ranges.stream().anyMatch(range -> range.containsTime(timeMs));
  }

  /** Returns an immutable list of disjoint ranges, in ascending order. */
  List<TimeRange> getRanges() {
    return ranges;
  }

  /** Returns whether addedRanges had a new time. Above the limit, the oldest ranges are merged. */
  boolean addRanges(List<TimeRange> addedRanges) {
    List<TimeRange> sorted = new ArrayList<>(ranges);
    sorted.addAll(addedRanges);
    sorted.sort(Comparator.comparingLong(TimeRange::fromMs));
    List<TimeRange> merged = new ArrayList<>();
    for (TimeRange range : sorted) {
      boolean overlaps = !merged.isEmpty() && range.fromMs() <= merged.getLast().toMs();
      merged.add(overlaps ? mergeRanges(merged.removeLast(), range) : range);
    }
    while (merged.size() > MAX_RANGE_COUNT) {
      merged.addFirst(mergeRanges(merged.removeFirst(), merged.removeFirst()));
    }
    if (merged.equals(ranges)) {
      writer.writePending();
      return false;
    }
    ranges = List.copyOf(merged);
    writer.writeValue(new Ranges(ranges));
    return true;
  }

  private static TimeRange mergeRanges(TimeRange earlier, TimeRange later) {
    return new TimeRange(earlier.fromMs(), Math.max(earlier.toMs(), later.toMs()));
  }
}
