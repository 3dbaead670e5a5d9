package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Raises each group's watermark to its newest checkpoint that is folded. Event loop only. */
final class WatermarkTracker {
  private final ReplicaContext context;
  private final NavigableMap<String, PendingCheckpoints> pendingByGroup = new TreeMap<>();

  private CompletableFuture<?> lastDiscard = CompletableFuture.allOf();

  WatermarkTracker(ReplicaContext context) {
    this.context = context;
  }

  /** Stores checkpoint for later calls of {@link #advanceWatermarks}. */
  void addCheckpoint(String group, Checkpoint checkpoint) {
    if (!CommonSettings.isInFuture(checkpoint.timeMs(), getWallTimeMs())
        && checkpoint.timeMs()
            > context.store().getWatermarksMs().getOrDefault(group, Long.MIN_VALUE)) {
      pendingByGroup
          .computeIfAbsent(group, _ -> new PendingCheckpoints())
          .addCheckpoint(checkpoint);
    }
  }

  /** Forgets the checkpoints and watermarks that were made while the clocks were ahead. */
  void discardFutureTimes() {
    pendingByGroup.values().forEach(pending -> pending.removeFutureCheckpoints(getWallTimeMs()));
    if (lastDiscard.isDone()) {
      lastDiscard = context.store().discardFutureWatermarks();
    }
  }

  void advanceWatermarks() {
    advanceGroups(pendingByGroup);
  }

  /** Like {@link #advanceWatermarks}, when only group has new checkpoints or folded batches. */
  void advanceWatermark(String group) {
    advanceGroups(pendingByGroup.subMap(group, true, group, true));
  }

  /** Only completed folds count, so no snapshot or manifest has a watermark without its events. */
  private void advanceGroups(Map<String, PendingCheckpoints> groups) {
    if (context.isCorrupt()) {
      return;
    }
    Coverage settled = context.getSettledCoverage();
    Map<String, Long> watermarksMs = new TreeMap<>();
    groups.forEach(
        (group, pending) -> {
          Long timeMs = pending.takeNewestContained(settled);
          if (timeMs != null) {
            watermarksMs.put(group, timeMs);
          }
        });
    if (!watermarksMs.isEmpty()) {
      // After a failure, the next checkpoint supersedes this one.
      var _ = context.store().fold(List.of(), Coverage.EMPTY, watermarksMs);
    }
  }

  private long getWallTimeMs() {
    return context.environment().clock().getWallTimeMs();
  }
}
