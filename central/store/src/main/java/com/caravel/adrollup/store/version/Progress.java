package com.caravel.adrollup.store.version;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.Retention;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The log batches that a set of rows includes, and the watermarks by site group that they support,
 * apart from what retention has dropped.
 */
public record Progress(Coverage coverage, Map<String, Long> watermarksMs, Retention retention) {
  public static final Progress EMPTY = new Progress(Coverage.EMPTY, Map.of(), Retention.KEEP_ALL);

  public Progress {
    watermarksMs = Collections.unmodifiableSortedMap(new TreeMap<>(watermarksMs));
  }

  /** Returns the union of the coverages and the later watermark of each group. */
  public Progress union(Progress other) {
    Map<String, Long> result = new TreeMap<>(watermarksMs);
    other.watermarksMs.forEach((group, timeMs) -> result.merge(group, timeMs, Math::max));
    return new Progress(coverage.union(other.coverage), result, retention.union(other.retention));
  }

  /** Returns a copy without batches, and without the watermarks of their groups. */
  public Progress removeBatches(Coverage batches) {
    return new Progress(coverage.difference(batches), watermarksMs, retention)
        .removeWatermarks((group, _) -> !batches.filterByGroup(group).isEmpty());
  }

  /** Returns a copy without the watermarks whose group and time satisfy condition. */
  public Progress removeWatermarks(BiPredicate<String, Long> condition) {
    Map<String, Long> result = new TreeMap<>(watermarksMs);
    return result.entrySet().removeIf(entry -> condition.test(entry.getKey(), entry.getValue()))
        ? new Progress(coverage, result, retention)
        : this;
  }
}
