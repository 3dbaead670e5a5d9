package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Counts complete groups by their first {@code keyCount} keys. Thread-safe. */
final class GroupCounter {
  /** Merging the parts copies them. */
  private static final int COPY_COUNT = 3;

  private final int keyCount;
  private final MemoryQuota.Account memory;
  private final List<PartialResult> parts = new ArrayList<>();
  private long partBytes;
  private long reservedBytes;

  GroupCounter(int keyCount, MemoryQuota.Account memory) {
    this.keyCount = keyCount;
    this.memory = memory;
  }

  void addGroups(GroupRows groups) {
    addKeys(groups.size(), groups.materializeKeys(keyCount));
  }

  void addGroups(PartialResult groups) {
    addKeys(
        groups.getRowCount(), IntStream.range(0, keyCount).mapToObj(groups::getKeyColumn).toList());
  }

  /** Returns the counts as {@code events}, after at least one call of {@link #addGroups}. */
  synchronized PartialResult buildResult() {
    return ResultMerger.mergeResults(parts);
  }

  private void addKeys(int rowCount, List<KeyColumn> keys) {
    long[] ones = new long[rowCount];
    Arrays.fill(ones, 1);
    addPart(
        ResultMerger.mergeResults(
            List.of(
                new PartialResult(rowCount, keys, Map.of(Metric.EVENTS, new SumColumn(ones))))));
  }

  private synchronized void addPart(PartialResult counts) {
    parts.add(counts);
    partBytes += counts.estimateByteSize();
    memory.reserve(Math.max(0, COPY_COUNT * partBytes - reservedBytes));
    reservedBytes = Math.max(reservedBytes, COPY_COUNT * partBytes);
    if (partBytes > 2 * parts.getFirst().estimateByteSize()) {
      PartialResult total = buildResult();
      parts.clear();
      parts.add(total);
      partBytes = total.estimateByteSize();
    }
  }
}
