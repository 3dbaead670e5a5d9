package com.caravel.adrollup.model.settings;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The history of {@code max_lateness}, with which no change of it changes a closed period. A
 * topology stores it as {@link LatenessSettings}, in which site nodes of release 0.3.0 read it.
 *
 * <table>
 *   <caption>Transitions, each of which is one topology version</caption>
 *   <tr><th>From<th>Method<th>To
 *   <tr><td>Any<td>{@link #changeTo} a higher value<td>Sites accept it only for open periods
 *   <tr><td>Any<td>{@link #changeTo} a lower value<td>Periods close by the previous value
 *   <tr><td>Pending lowering<td>{@link #confirmLowering}<td>Later watermarks use the lower value
 *   <tr><td>Any<td>{@link #withInitialBound}<td>New site nodes know the closed periods
 * </table>
 *
 * @param currentMs the value of max_lateness
 * @param previousMs its highest value before it was lowered, or 0
 * @param loweredAtMs the watermark from which a lowered value closes periods; 0 until every site
 *     has that value
 * @param changes those that still limit the lateness, oldest first
 * @param initialBoundMs the watermark that a new site node assumes if its clock is earlier
 */
public record LatenessState(
    long currentMs, long previousMs, long loweredAtMs, List<Change> changes, long initialBoundMs) {
  /** A change of max_lateness, and the lateness by which periods were closed at that time. */
  public record Change(long changedAtMs, long closingLatenessMs) {
    private static final Change NONE = new Change(0, 0);

    /** Returns the highest lateness at timeMs that reopens no period closed before this change. */
    long computeLimitMs(long timeMs) {
      return closingLatenessMs + Math.max(0, timeMs - changedAtMs);
    }
  }

  public static LatenessState read(Settings settings) {
    List<Change> changes = new ArrayList<>(settings.get(LatenessSettings.EARLIER_CHANGES));
    if (settings.get(LatenessSettings.CHANGED_AT) != 0) {
      changes.add(
          new Change(
              settings.get(LatenessSettings.CHANGED_AT),
              settings.getMillis(LatenessSettings.AT_CHANGE)));
    }
    return new LatenessState(
        settings.getMillis(CommonSettings.MAX_LATENESS),
        settings.getMillis(LatenessSettings.PREVIOUS),
        settings.get(LatenessSettings.LOWERED_AT),
        changes,
        settings.get(LatenessSettings.INITIAL_BOUND));
  }

  /** Returns settings after transition, which must keep {@link #currentMs}. */
  public static Settings applyTransition(
      Settings settings, UnaryOperator<LatenessState> transition) {
    LatenessState current = read(settings);
    return settings.withChangedValues(
        current.encodeValues(), transition.apply(current).encodeValues());
  }

  /** Returns next, which replaces current at nowMs, with a record of a changed max_lateness. */
  public static Settings recordChange(Settings current, Settings next, long nowMs) {
    LatenessState state = read(current);
    return next.withChangedValues(
        state.encodeValues(),
        state.changeTo(next.getMillis(CommonSettings.MAX_LATENESS), nowMs).encodeValues());
  }

  /** Returns the highest max_lateness under which a site can save events after watermarkMs. */
  public long getMaxLatenessMs(long watermarkMs) {
    return loweredAtMs > 0 && watermarkMs >= loweredAtMs
        ? currentMs
        : Math.max(currentMs, previousMs);
  }

  /** Returns the lateness by which watermarkMs closes periods. A raise leaves them closed. */
  public long getClosingLatenessMs(long watermarkMs) {
    long latenessMs = getMaxLatenessMs(watermarkMs);
    return watermarkMs < getLastChange().changedAtMs()
        ? latenessMs
        : limitToOpenPeriods(latenessMs, watermarkMs);
  }

  /** Returns the max_lateness that sites apply at timeMs. A raised one reopens no period. */
  public long getAcceptedLatenessMs(long timeMs) {
    return limitToOpenPeriods(currentMs, timeMs);
  }

  /** Returns whether a site may not have a lowered value yet. */
  public boolean isLoweringPending() {
    return previousMs != 0 && loweredAtMs <= 0;
  }

  public LatenessState confirmLowering(long watermarkMs) {
    if (!isLoweringPending()) {
      throw new IllegalStateException("%s has no pending lowering".formatted(this));
    }
    return new LatenessState(currentMs, previousMs, watermarkMs, changes, initialBoundMs);
  }

  public LatenessState withInitialBound(long boundMs) {
    return new LatenessState(currentMs, previousMs, loweredAtMs, changes, boundMs);
  }

  LatenessState changeTo(long nextMs, long nowMs) {
    if (nextMs == currentMs) {
      return this;
    }
    long closingMs = limitToOpenPeriods(getMaxLatenessMs(nowMs), nowMs);
    // nowMs may be from a fast clock, so lower limits of earlier changes must stay in effect.
    List<Change> nextChanges = new ArrayList<>(changes);
    nextChanges.removeIf(change -> change.closingLatenessMs() >= closingMs);
    nextChanges.add(new Change(nowMs, closingMs));
    // A lagging or restored replica can have a watermark from before any earlier lowering.
    return nextMs > currentMs
        ? new LatenessState(nextMs, previousMs, loweredAtMs, nextChanges, initialBoundMs)
        : new LatenessState(nextMs, getMaxLatenessMs(0), 0, nextChanges, initialBoundMs);
  }

  private long limitToOpenPeriods(long latenessMs, long timeMs) {
    return changes.stream()
        .mapToLong(change -> change.computeLimitMs(timeMs))
        .reduce(latenessMs, Math::min);
  }

  private Change getLastChange() {
    return changes.isEmpty() ? Change.NONE : changes.getLast();
  }

  /** Omits max_lateness itself, whose text is the operator's. */
  private Map<String, String> encodeValues() {
    return Map.of(
        LatenessSettings.PREVIOUS.key(), previousMs + "ms",
        LatenessSettings.LOWERED_AT.key(), Long.toString(loweredAtMs),
        LatenessSettings.CHANGED_AT.key(), Long.toString(getLastChange().changedAtMs()),
        LatenessSettings.AT_CHANGE.key(), getLastChange().closingLatenessMs() + "ms",
        LatenessSettings.EARLIER_CHANGES.key(),
            LatenessSettings.formatChanges(changes.subList(0, Math.max(0, changes.size() - 1))),
        LatenessSettings.INITIAL_BOUND.key(), Long.toString(initialBoundMs));
  }
}
