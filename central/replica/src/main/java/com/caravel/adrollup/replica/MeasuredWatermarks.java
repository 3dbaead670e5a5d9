package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.model.coverage.Coverage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each site group, the earliest folded checkpoint of known age. Slow clocks can make a
 * watermark before it look recent, however old it is. Event loop only, except for {@link
 * #isMeasured}.
 */
final class MeasuredWatermarks {
  private final Map<String, Long> earliestMsByGroup = new ConcurrentHashMap<>();
  private final Map<String, PendingCheckpoints> pendingByGroup = new HashMap<>();

  /** Stores a checkpoint of known age for later calls of {@link #recordCoverage}. */
  void addCheckpoint(String group, Checkpoint checkpoint) {
    if (!isMeasured(group, checkpoint.timeMs())) {
      pendingByGroup
          .computeIfAbsent(group, _ -> new PendingCheckpoints())
          .addCheckpoint(checkpoint);
    }
  }

  /** Records that the batches of foldedOrLost are folded. */
  void recordCoverage(Coverage foldedOrLost) {
    pendingByGroup.forEach(
        (group, pending) -> {
          Long timeMs = pending.takeNewestContained(foldedOrLost);
          if (timeMs != null) {
            addWatermark(group, timeMs);
          }
        });
  }

  void addWatermark(String group, long watermarkMs) {
    earliestMsByGroup.merge(group, watermarkMs, Math::min);
  }

  void removeGroup(String group) {
    earliestMsByGroup.remove(group);
    pendingByGroup.remove(group);
  }

  /** Thread-safe. */
  boolean isMeasured(String group, long watermarkMs) {
    return watermarkMs >= earliestMsByGroup.getOrDefault(group, Long.MAX_VALUE);
  }
}
