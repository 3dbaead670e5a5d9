package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.OffsetRange;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest runs of consecutive acknowledged offsets of one stream. A log position names the whole
 * run up to its batch, so the union of a sender's positions stays small. It cannot name every
 * earlier offset, because an unacknowledged batch may never reach a replica. Thread-safe.
 */
final class AcknowledgedRuns {
  private static final int MAX_RUN_COUNT = 1_024;

  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  synchronized void addOffset(long offset) {
    var previous = endsByStart.floorEntry(offset);
    Long nextEnd = endsByStart.remove(offset + 1);
    endsByStart.put(
        previous != null && previous.getValue() == offset ? previous.getKey() : offset,
        nextEnd == null ? offset + 1 : nextEnd);
    if (endsByStart.size() > MAX_RUN_COUNT) {
      endsByStart.pollFirstEntry();
    }
  }

  /** Returns acknowledged offsets that end with offset, which must be acknowledged. */
  synchronized OffsetRange getRunEndingWith(long offset) {
    var run = endsByStart.floorEntry(offset);
    return new OffsetRange(
        run != null && offset < run.getValue() ? run.getKey() : offset, offset + 1);
  }
}
