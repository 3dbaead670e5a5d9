package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * What a site node knows about releases.
 *
 * @param windows the parts of released that are still retained, oldest first
 */
record ReleaseState(Coverage released, List<RetentionWindow> windows, OutageTimes outageTimes) {
  static final ReleaseState EMPTY = new ReleaseState(Coverage.EMPTY, List.of(), OutageTimes.NONE);

  // Bounds the state's size. Data outlives log_retention by at most the length of one window.
  private static final int WINDOWS_PER_RETENTION = 24;

  /** The batches whose release the node learned of in a period that ends at a wall time. */
  record RetentionWindow(long endMs, Coverage coverage) {}

  /** Adds a release. The windows that have expired at nowMs are dropped only if timeConfirmed. */
  ReleaseState withReleased(
      Coverage additional, long nowMs, boolean timeConfirmed, long retentionMs) {
    Coverage added = additional.difference(released);
    if (added.isEmpty()) {
      return this;
    }
    List<RetentionWindow> newWindows =
        new ArrayList<>(timeConfirmed ? getRetainedWindows(nowMs, retentionMs) : windows);
    RetentionWindow current =
        !newWindows.isEmpty() && nowMs <= newWindows.getLast().endMs()
            ? newWindows.removeLast()
            : new RetentionWindow(nowMs + retentionMs / WINDOWS_PER_RETENTION, Coverage.EMPTY);
    newWindows.add(new RetentionWindow(current.endMs(), current.coverage().union(added)));
    return new ReleaseState(released.union(added), List.copyOf(newWindows), outageTimes);
  }

  /**
   * Dates the releases that were recorded while the clocks were ahead to nowMs. They happened
   * before nowMs, so no retention or outage period becomes too short.
   */
  ReleaseState correctFutureTimes(long nowMs, long retentionMs) {
    long maxEndMs = nowMs + retentionMs / WINDOWS_PER_RETENTION;
    return new ReleaseState(
        released,
        windows.stream()
            .map(
                window ->
                    CommonSettings.isInFuture(window.endMs(), maxEndMs)
                        ? new RetentionWindow(maxEndMs, window.coverage())
                        : window)
            .toList(),
        CommonSettings.isInFuture(outageTimes.lastReleaseMs(), nowMs)
            ? new OutageTimes(nowMs, outageTimes.extendedUntilMs())
            : outageTimes);
  }

  ReleaseState withOutageTimes(OutageTimes newOutageTimes) {
    return new ReleaseState(released, windows, newOutageTimes);
  }

  /** Returns the released batches whose retention has ended. */
  Coverage getExpired(long nowMs, long retentionMs) {
    return getRetainedWindows(nowMs, retentionMs).stream()
        .map(RetentionWindow::coverage)
        .reduce(released, Coverage::difference);
  }

  private List<RetentionWindow> getRetainedWindows(long nowMs, long retentionMs) {
    return windows.stream().filter(window -> nowMs - window.endMs() < retentionMs).toList();
  }
}
