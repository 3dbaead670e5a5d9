package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checkpoints of one group that a replica's coverage does not contain yet. Not thread-safe. */
final class PendingCheckpoints {
  static final int MAX_COUNT = 32;

  private final NavigableMap<Long, Coverage> coveragesByTimeMs = new TreeMap<>();

  void addCheckpoint(Checkpoint checkpoint) {
    // The same batches at a later time make the earlier checkpoint useless.
    var previous = coveragesByTimeMs.lowerEntry(checkpoint.timeMs());
    if (previous != null && previous.getValue().equals(checkpoint.coverage())) {
      coveragesByTimeMs.remove(previous.getKey());
    }
    // Each coverage contains everything acknowledged before the time, so their intersection does.
    coveragesByTimeMs.merge(checkpoint.timeMs(), checkpoint.coverage(), Coverage::intersection);
    if (coveragesByTimeMs.size() > MAX_COUNT) {
      removeDensest();
    }
  }

  void removeFutureCheckpoints(long nowMs) {
    coveragesByTimeMs.keySet().removeIf(timeMs -> CommonSettings.isInFuture(timeMs, nowMs));
  }

  /** Returns the time of the newest checkpoint that coverage contains, and drops those up to it. */
  @Nullable Long takeNewestContained(Coverage coverage) {
    for (var entry : coveragesByTimeMs.descendingMap().entrySet()) {
      if (coverage.containsAll(entry.getValue())) {
        Long timeMs = entry.getKey();
        coveragesByTimeMs.headMap(timeMs, true).clear();
        return timeMs;
      }
    }
    return null;
  }

  /** Keeps the oldest, the newest and an even spread, so that a lagging replica still advances. */
  private void removeDensest() {
    List<Long> timesMs = List.copyOf(coveragesByTimeMs.keySet());
    int densestIndex =
        IntStream.range(1, timesMs.size() - 1)
            .boxed()
            .min(Comparator.comparingLong(index -> timesMs.get(index + 1) - timesMs.get(index - 1)))
            .orElseThrow();
    coveragesByTimeMs.remove(timesMs.get(densestIndex));
  }
}
