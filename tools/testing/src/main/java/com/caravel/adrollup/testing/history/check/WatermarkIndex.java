package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.HistoryEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The watermarks of each node's answers, by the time of their requests. */
final class WatermarkIndex {
  private final Map<String, NavigableMap<Long, Map<String, Long>>> watermarksByNode =
      new HashMap<>();

  void addAnswer(Answer answer) {
    watermarksByNode
        .computeIfAbsent(answer.read().node(), _ -> new TreeMap<>())
        .put(answer.read().timeMs(), answer.watermarks());
  }

  /**
   * Returns the watermarks with which read's node would at most have answered without waiting:
   * those of the next request that it has answered before read, or else read's own.
   */
  Map<String, Long> findWatermarksAtRequest(HistoryEntry.Read read) {
    var watermarksByTime = Objects.requireNonNull(watermarksByNode.get(read.node()));
    var next = watermarksByTime.higherEntry(read.timeMs());
    return Objects.requireNonNull(
        next == null ? watermarksByTime.get(read.timeMs()) : next.getValue());
  }
}
