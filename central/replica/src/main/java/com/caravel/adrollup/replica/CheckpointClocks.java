package com.caravel.adrollup.replica;

import com.caravel.adrollup.transport.Clock;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * For each site group, the time of its newest checkpoint plus that checkpoint's age by monotonic
 * clocks. This <em>checkpoint clock</em> is ahead of the wall clock if the checkpoint's clocks were
 * fast or the wall clock is slow, however old the checkpoint is. Event loop only, except for {@link
 * #isMeasured}.
 */
final class CheckpointClocks {
  /** The checkpoint clock is the monotonic time plus offsetMs. */
  private record Entry(long checkpointTimeMs, long offsetMs, boolean measured) {}

  private final Clock clock;
  private final Map<String, Entry> entriesByGroup = new ConcurrentSkipListMap<>();

  CheckpointClocks(Clock clock) {
    this.clock = clock;
  }

  /**
   * Records that the clock of the checkpoint at checkpointTimeMs now shows clockMs.
   *
   * @param measured false if clockMs is only assumed, because the checkpoint was read from a disk
   */
  void recordCheckpoint(String group, long checkpointTimeMs, long clockMs, boolean measured) {
    entriesByGroup.merge(
        group,
        new Entry(checkpointTimeMs, clockMs - clock.getMonotonicMs(), measured),
        (known, added) ->
            checkpointTimeMs > known.checkpointTimeMs()
                    || (checkpointTimeMs == known.checkpointTimeMs()
                        && measured
                        && !known.measured())
                ? added
                : known);
  }

  void removeGroup(String group) {
    entriesByGroup.remove(group);
  }

  /** Returns whether the age of the group's newest checkpoint is known. Thread-safe. */
  boolean isMeasured(String group) {
    Entry entry = entriesByGroup.get(group);
    return entry != null && entry.measured();
  }

  /** Returns the checkpoint clocks by group, in a new map. */
  Map<String, Long> readClocksMs() {
    long monotonicMs = clock.getMonotonicMs();
    Map<String, Long> clocksMs = new TreeMap<>();
    entriesByGroup.forEach((group, entry) -> clocksMs.put(group, monotonicMs + entry.offsetMs()));
    return clocksMs;
  }
}
