package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.BootTime;
import com.caravel.adrollup.transport.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Raises each group's watermark to its newest checkpoint that is folded. Event loop only. */
final class WatermarkTracker {
  /** Allows for a stopped peer whose watermark was later than this replica's. */
  private static final long CORRECTION_MARGIN_MS = 60_000;

  private final ReplicaContext context;
  private final ClockCorrections corrections;
  private final CheckpointClocks checkpointClocks;
  private final MeasuredWatermarks measuredWatermarks = new MeasuredWatermarks();
  // The watermarks from checkpoints that arrived after the boot and after the last clock
  // correction.
  private final Map<String, Long> confirmedMsByGroup = new HashMap<>();
  private final NavigableMap<String, PendingCheckpoints> pendingByGroup = new TreeMap<>();

  private CompletableFuture<?> lastDiscard = CompletableFuture.allOf();
  private long lastWallTimeMs;
  private long lastMonotonicMs;

  WatermarkTracker(ReplicaContext context, ClockCorrections corrections) {
    this.context = context;
    this.corrections = corrections;
    lastWallTimeMs = getWallTimeMs();
    lastMonotonicMs = context.getNowMs();
    Clock clock = context.environment().clock();
    checkpointClocks = new CheckpointClocks(clock);
    confirmedMsByGroup.putAll(corrections.getConfirmedWatermarksMs(clock.getBootTime()));
    confirmedMsByGroup.forEach(measuredWatermarks::addWatermark);
    long previousClockMs = lastWallTimeMs + corrections.computeBackwardStepMs(clock.getBootTime());
    context
        .store()
        .getWatermarksMs()
        .forEach(
            (group, timeMs) ->
                checkpointClocks.recordCheckpoint(
                    group,
                    timeMs,
                    Math.max(timeMs, previousClockMs),
                    timeMs <= confirmedMsByGroup.getOrDefault(group, Long.MIN_VALUE)));
  }

  /**
   * Stores checkpoint for later calls of {@link #advanceWatermarks}.
   *
   * @param checkpointClockMs the sender's reading of {@link CheckpointClocks}; null if it does not
   *     know the age of checkpoint
   */
  void addCheckpoint(String group, Checkpoint checkpoint, @Nullable Long checkpointClockMs) {
    long wallTimeMs = getWallTimeMs();
    long clockMs =
        Math.max(checkpoint.timeMs(), Objects.requireNonNullElse(checkpointClockMs, wallTimeMs));
    long watermarkMs = context.store().getWatermarksMs().getOrDefault(group, Long.MIN_VALUE);
    if (CommonSettings.isInFuture(clockMs, wallTimeMs) || checkpoint.timeMs() < watermarkMs) {
      return;
    }
    if (checkpointClockMs != null) {
      measuredWatermarks.addCheckpoint(group, checkpoint);
    } else if (ClockCorrections.containsTime(
        corrections.listSuspectedRanges(), checkpoint.timeMs())) {
      return;
    }
    checkpointClocks.recordCheckpoint(
        group, checkpoint.timeMs(), clockMs, checkpointClockMs != null);
    if (checkpoint.timeMs() > watermarkMs) {
      pendingByGroup
          .computeIfAbsent(group, _ -> new PendingCheckpoints())
          .addCheckpoint(checkpoint);
    }
  }

  /**
   * Returns the watermark that an answer states. One of unknown age must be older than {@code
   * max_lag}, because a slow wall clock can make it look recent. Thread-safe.
   */
  long limitWatermarkMs(String group, long watermarkMs) {
    long wallTimeMs = getWallTimeMs();
    if (isAgeKnown(group, watermarkMs) || CommonSettings.isInFuture(watermarkMs, wallTimeMs)) {
      return watermarkMs;
    }
    long maxLagMs = context.environment().settings().getMillis(CommonSettings.MAX_LAG);
    return Math.min(watermarkMs, wallTimeMs - maxLagMs - 1);
  }

  private boolean isAgeKnown(String group, long watermarkMs) {
    return checkpointClocks.isMeasured(group) && measuredWatermarks.isMeasured(group, watermarkMs);
  }

  /** Returns the checkpoint clocks of the groups whose watermark has a known age. */
  Map<String, Long> readMeasuredClocksMs() {
    Map<String, Long> watermarksMs = context.store().getWatermarksMs();
    Map<String, Long> clocksMs = checkpointClocks.readClocksMs();
    clocksMs
        .keySet()
        .removeIf(group -> !isAgeKnown(group, watermarksMs.getOrDefault(group, Long.MIN_VALUE)));
    return clocksMs;
  }

  /** Takes over the clock corrections of a peer, and its watermarks as checkpoints. */
  void addPeerState(String peerName, PeerMonitor.State peer) {
    corrections.recordPeerSuspected(peerName, peer.suspectedCorrections());
    boolean hasNewRange = corrections.addRanges(peer.clockCorrections());
    hasNewRange |= corrections.confirmSuspected(peer.suspectedCorrections());
    if (hasNewRange) {
      lastDiscard = context.store().discardWatermarks(createDiscardCondition());
    }
    peer.watermarksMs()
        .forEach(
            (group, timeMs) -> {
              // A peer reports a time inside a correction that it knows only after confirming it.
              if (!ClockCorrections.containsTime(corrections.getRanges(), timeMs)
                  || ClockCorrections.containsTime(peer.clockCorrections(), timeMs)) {
                addCheckpoint(
                    group,
                    new Checkpoint(timeMs, peer.coverage().filterByGroup(group)),
                    peer.checkpointClocksMs().get(group));
              }
            });
    advanceWatermarks();
  }

  /** Returns the store's watermarks, without those that are about to be discarded. */
  Map<String, Long> getValidWatermarksMs() {
    BiPredicate<String, Long> isDiscarded = createDiscardCondition();
    Map<String, Long> watermarksMs = new TreeMap<>(context.store().getWatermarksMs());
    watermarksMs.entrySet().removeIf(entry -> isDiscarded.test(entry.getKey(), entry.getValue()));
    return watermarksMs;
  }

  List<TimeRange> getClockCorrections() {
    return corrections.getRanges();
  }

  List<SuspectedCorrection> readSuspectedCorrections() {
    return corrections.readSuspected();
  }

  /** Forgets the checkpoints and watermarks that were made while the clocks were ahead. */
  void discardFutureTimes() {
    BootTime bootTime = context.environment().clock().getBootTime();
    corrections.removeResolvedSuspected();
    detectCorrection();
    checkpointClocks.readClocksMs().forEach(this::detectFastCheckpointClock);
    // The next process reports these as measured, so that a peer with a corrected clock refuses
    // them.
    Map<String, Long> measuredMsByGroup = new HashMap<>(confirmedMsByGroup);
    measuredMsByGroup.entrySet().removeIf(entry -> !isAgeKnown(entry.getKey(), entry.getValue()));
    corrections.recordBootState(bootTime, measuredMsByGroup);
    pendingByGroup.values().forEach(pending -> pending.removeFutureCheckpoints(getWallTimeMs()));
    if (lastDiscard.isDone()) {
      lastDiscard = context.store().discardWatermarks(createDiscardCondition());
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
    if (!context.store().isReadable()) {
      return;
    }
    Coverage foldedOrLost = context.getFoldedOrLostCoverage();
    measuredWatermarks.recordCoverage(foldedOrLost);
    Map<String, Long> watermarksMs = new TreeMap<>();
    groups.forEach(
        (group, pending) -> {
          Long timeMs = pending.takeNewestContained(foldedOrLost);
          if (timeMs != null) {
            watermarksMs.put(group, timeMs);
          }
        });
    watermarksMs.forEach((group, timeMs) -> confirmedMsByGroup.merge(group, timeMs, Math::max));
    if (!watermarksMs.isEmpty()) {
      // After a failure, the next checkpoint supersedes this one.
      var _ = context.store().fold(List.of(), Coverage.EMPTY, watermarksMs);
    }
  }

  private void detectCorrection() {
    long monotonicMs = context.getNowMs();
    long wallTimeMs = getWallTimeMs();
    // The monotonic clock shows a correction even after a pause that was longer than the error.
    long lastCallMs = wallTimeMs - (monotonicMs - lastMonotonicMs);
    if (CommonSettings.isInFuture(lastWallTimeMs, lastCallMs)) {
      recordCorrection(lastCallMs, lastWallTimeMs);
    }
    lastWallTimeMs = wallTimeMs;
    lastMonotonicMs = context.getNowMs();
    for (long watermarkMs : context.store().getWatermarksMs().values()) {
      if (CommonSettings.isInFuture(watermarkMs, wallTimeMs)) {
        recordCorrection(wallTimeMs, watermarkMs);
      }
    }
  }

  /** Finds a watermark from fast clocks even if its time had passed before their correction. */
  private void detectFastCheckpointClock(String group, long clockMs) {
    long wallTimeMs = getWallTimeMs();
    if (!CommonSettings.isInFuture(clockMs, wallTimeMs)) {
      return;
    }
    // A confirmed watermark may still be on its way into the store.
    long watermarkMs =
        Math.max(
            context.store().getWatermarksMs().getOrDefault(group, Long.MIN_VALUE),
            confirmedMsByGroup.getOrDefault(group, Long.MIN_VALUE));
    checkpointClocks.removeGroup(group);
    measuredWatermarks.removeGroup(group);
    pendingByGroup.remove(group);
    confirmedMsByGroup.remove(group);
    if (watermarkMs != Long.MIN_VALUE) {
      TimeRange range = createCorrectionRange(watermarkMs - (clockMs - wallTimeMs), watermarkMs);
      corrections.addSuspected(new SuspectedCorrection(range, clockMs, false));
    }
  }

  private static TimeRange createCorrectionRange(long correctTimeMs, long wrongTimeMs) {
    return new TimeRange(correctTimeMs, wrongTimeMs + CORRECTION_MARGIN_MS);
  }

  private void recordCorrection(long correctTimeMs, long wrongTimeMs) {
    long formerClockMs = getWallTimeMs() + (wrongTimeMs - correctTimeMs);
    corrections.addSuspected(
        new SuspectedCorrection(
            createCorrectionRange(correctTimeMs, wrongTimeMs), formerClockMs, true));
    confirmedMsByGroup.clear();
    pendingByGroup.values().forEach(pending -> pending.removeFutureCheckpoints(correctTimeMs));
  }

  /** Returns a thread-safe condition on a group's name and its watermark. */
  private BiPredicate<String, Long> createDiscardCondition() {
    long wallTimeMs = getWallTimeMs();
    List<TimeRange> ranges = new ArrayList<>(corrections.getRanges());
    ranges.addAll(corrections.listSuspectedRanges());
    Map<String, Long> confirmedMs = Map.copyOf(confirmedMsByGroup);
    return (group, timeMs) ->
        CommonSettings.isInFuture(timeMs, wallTimeMs)
            || (ClockCorrections.containsTime(ranges, timeMs)
                && timeMs > confirmedMs.getOrDefault(group, Long.MIN_VALUE));
  }

  private long getWallTimeMs() {
    return context.environment().clock().getWallTimeMs();
  }
}
