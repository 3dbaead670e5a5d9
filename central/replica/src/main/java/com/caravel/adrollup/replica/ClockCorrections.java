package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.BootTime;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.StateFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ranges of wall time by which the clocks of this replica and its peers have been set back. A
 * stored watermark in such a range may come from a clock that was ahead. Replicas store and
 * exchange the ranges, so one that was stopped during a correction learns of it.
 *
 * <p>A range is permanent only once a second replica's clock agrees with the {@link
 * SuspectedCorrection}, so one slow clock discards no watermark of its peers. Event loop only.
 */
final class ClockCorrections {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockCorrections.class);
  private static final StateFile<State> FILE = new StateFile<>("clock-corrections", 2, State.class);
  private static final int MAX_RANGE_COUNT = 32;
  private static final long BOOT_TIME_TOLERANCE_MS = 1_000;

  /**
   * The file's contents. Version 1 has only ranges. The clocks of suspected are read at the boot.
   */
  record State(
      List<TimeRange> ranges,
      @Nullable BootTime bootTime,
      @Nullable Map<String, Long> confirmedWatermarksMs,
      @Nullable List<SuspectedCorrection> suspected,
      @Nullable Map<String, List<TimeRange>> suspectedRangesByPeer) {
    static final State EMPTY = new State(List.of(), null, null, null, null);
  }

  private final StateFileWriter<State> writer;
  private final Clock clock;
  private List<TimeRange> ranges;
  private @Nullable BootTime bootTime;
  private Map<String, Long> confirmedWatermarksMs;
  // Their clocks are read at monotonic time 0.
  private final List<SuspectedCorrection> suspected = new ArrayList<>();
  // Permanent after a reboot, during which this replica's clock may have been corrected too.
  private final Map<String, List<TimeRange>> suspectedRangesByPeer = new TreeMap<>();

  ClockCorrections(NodeEnvironment environment, State stored) {
    writer = new StateFileWriter<>(environment, FILE);
    ranges = List.copyOf(stored.ranges());
    bootTime = stored.bootTime();
    confirmedWatermarksMs = Objects.requireNonNullElse(stored.confirmedWatermarksMs(), Map.of());
    clock = environment.clock();
    restoreSuspected(
        Objects.requireNonNullElse(stored.suspected(), List.of()),
        Objects.requireNonNullElse(stored.suspectedRangesByPeer(), Map.of()));
  }

  private void restoreSuspected(
      List<SuspectedCorrection> stored, Map<String, List<TimeRange>> storedRangesByPeer) {
    BootTime current = clock.getBootTime();
    if (bootTime != null && current != null && bootTime.bootId().equals(current.bootId())) {
      suspected.addAll(SuspectedCorrection.advanceClocks(stored, -getBootMonotonicMs()));
      suspectedRangesByPeer.putAll(storedRangesByPeer);
    } else {
      List<TimeRange> addedRanges = new ArrayList<>(listRangesSurvivingReboot(stored));
      storedRangesByPeer.values().forEach(addedRanges::addAll);
      addRanges(addedRanges);
    }
  }

  private static List<TimeRange> listRangesSurvivingReboot(List<SuspectedCorrection> corrections) {
    return corrections.stream()
        .filter(SuspectedCorrection::survivesReboot)
        .map(SuspectedCorrection::range)
        .toList();
  }

  /** Blocks. */
  static State readState(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(disk), State.EMPTY);
    } catch (CorruptFileException e) {
      LOGGER.warn("Copying the clock corrections from the peers: {}", e.getMessage());
      return State.EMPTY;
    }
  }

  /**
   * Returns how far the wall clock has been set back since the last {@link #recordBootState}, which
   * may be that of an earlier process. Returns 0 after a reboot.
   */
  long computeBackwardStepMs(@Nullable BootTime current) {
    return bootTime == null || current == null || !bootTime.bootId().equals(current.bootId())
        ? 0
        : Math.max(0, bootTime.wallTimeMs() - current.wallTimeMs());
  }

  /**
   * Returns the confirmed watermarks of the last {@link #recordBootState}, by group. Returns none
   * if the wall clock may have been corrected since, as after a reboot.
   */
  Map<String, Long> getConfirmedWatermarksMs(@Nullable BootTime current) {
    return current != null && matchesBootTime(current) ? confirmedWatermarksMs : Map.of();
  }

  /**
   * Stores current, and the watermarks of confirmedMsByGroup that are inside a range, if either has
   * changed. Call it after adding the ranges of that change.
   */
  void recordBootState(@Nullable BootTime current, Map<String, Long> confirmedMsByGroup) {
    if (current == null) {
      return;
    }
    Map<String, Long> watermarksMs = new TreeMap<>(confirmedMsByGroup);
    watermarksMs.values().removeIf(timeMs -> !containsTime(ranges, timeMs));
    if (!matchesBootTime(current) || !watermarksMs.equals(confirmedWatermarksMs)) {
      bootTime = current;
      confirmedWatermarksMs = watermarksMs;
      writeState();
    }
  }

  private boolean matchesBootTime(BootTime current) {
    return bootTime != null
        && bootTime.bootId().equals(current.bootId())
        && Math.abs(bootTime.wallTimeMs() - current.wallTimeMs()) <= BOOT_TIME_TOLERANCE_MS;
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
    writeState();
    return true;
  }

  /** Records a finding of this replica, whose former clock is read now. */
  void addSuspected(SuspectedCorrection added) {
    boolean isKnown =
        readSuspected().stream()
            .anyMatch(
                known ->
                    containsRange(known.range(), added.range())
                        && known.survivesReboot() == added.survivesReboot()
                        && !CommonSettings.isInFuture(
                            added.formerClockMs(), known.formerClockMs()));
    if (!isKnown && !isPermanent(added)) {
      suspected.add(added.advanceClock(-clock.getMonotonicMs()));
      writeState();
    }
  }

  /** Returns this replica's findings, with their former clocks read now. */
  List<SuspectedCorrection> readSuspected() {
    return SuspectedCorrection.advanceClocks(suspected, clock.getMonotonicMs());
  }

  List<TimeRange> listSuspectedRanges() {
    return suspected.stream().map(SuspectedCorrection::range).toList();
  }

  /** Replaces the stored findings of peerName, which may be unreachable after a reboot. */
  void recordPeerSuspected(String peerName, List<SuspectedCorrection> peerCorrections) {
    List<TimeRange> peerRanges = listRangesSurvivingReboot(peerCorrections);
    if (!peerRanges.equals(suspectedRangesByPeer.getOrDefault(peerName, List.of()))) {
      suspectedRangesByPeer.put(peerName, peerRanges);
      writeState();
    }
  }

  /** Passes to {@link #addRanges} those findings of a peer with which the wall clock agrees. */
  boolean confirmSuspected(List<SuspectedCorrection> peerCorrections) {
    return addRanges(
        peerCorrections.stream()
            .filter(this::isFormerClockAhead)
            .map(SuspectedCorrection::range)
            .toList());
  }

  /** Removes the findings that are permanent, or whose former clock the wall clock has reached. */
  void removeResolvedSuspected() {
    long monotonicMs = clock.getMonotonicMs();
    if (suspected.removeIf(
        correction ->
            isPermanent(correction) || !isFormerClockAhead(correction.advanceClock(monotonicMs)))) {
      writeState();
    }
  }

  private boolean isFormerClockAhead(SuspectedCorrection correction) {
    return CommonSettings.isInFuture(correction.formerClockMs(), clock.getWallTimeMs());
  }

  private boolean isPermanent(SuspectedCorrection correction) {
    return ranges.stream().anyMatch(range -> containsRange(range, correction.range()));
  }

  private void writeState() {
    writer.writeValue(
        new State(
            ranges,
            bootTime,
            confirmedWatermarksMs,
            SuspectedCorrection.advanceClocks(suspected, getBootMonotonicMs()),
            new TreeMap<>(suspectedRangesByPeer)));
  }

  /** Returns the monotonic time of the machine's boot, or 0 if it is unknown. */
  private long getBootMonotonicMs() {
    BootTime current = clock.getBootTime();
    return current == null
        ? 0
        : clock.getMonotonicMs() - (clock.getWallTimeMs() - current.wallTimeMs());
  }

  private static boolean containsRange(TimeRange outer, TimeRange inner) {
    return outer.fromMs() <= inner.fromMs() && inner.toMs() <= outer.toMs();
  }

  private static TimeRange mergeRanges(TimeRange earlier, TimeRange later) {
    return new TimeRange(earlier.fromMs(), Math.max(earlier.toMs(), later.toMs()));
  }
}
