package com.caravel.adrollup.model.settings;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records the changes of {@code max_lateness}, so that none of them changes a closed period. */
public final class LatenessSettings {
  public static final Setting<Duration> PREVIOUS =
      Setting.ofDuration(
          "max_lateness_previous",
          "0s",
          "Highest value of max_lateness before it was lowered. Set automatically.");

  public static final Setting<Long> LOWERED_AT =
      Setting.ofLong(
          "max_lateness_lowered_at",
          0,
          "Watermark, in epoch milliseconds, from which a lowered max_lateness closes periods; 0 until every site has it. Set automatically.");

  public static final Setting<Long> CHANGED_AT =
      Setting.ofLong(
          "max_lateness_changed_at",
          0,
          "Time of the last change of max_lateness, in epoch milliseconds. Set automatically.");

  public static final Setting<Duration> AT_CHANGE =
      Setting.ofDuration(
          "max_lateness_at_change",
          "0s",
          "Lateness by which periods were closed at the last change of max_lateness. Set automatically.");

  private static final Setting<List<Change>> EARLIER_CHANGES =
      new Setting<>(
          "max_lateness_earlier_changes",
          "",
          "Earlier values of max_lateness_changed_at and max_lateness_at_change, in milliseconds. Set automatically.",
          Change::parseList);

  public static final Setting<Long> INITIAL_BOUND =
      Setting.ofLong(
          "max_lateness_initial_bound",
          0,
          "Watermark, in epoch milliseconds, that a new site node assumes if its clock is earlier. Set automatically.");

  public static final List<Setting<?>> ALL =
      List.of(PREVIOUS, LOWERED_AT, CHANGED_AT, AT_CHANGE, EARLIER_CHANGES, INITIAL_BOUND);

  /** A value of {@link #CHANGED_AT} with its {@link #AT_CHANGE}. */
  private record Change(long changedAtMs, long closingLatenessMs) {
    static List<Change> parseList(String text) {
      return Stream.of(text.split(",", -1))
          .filter(entry -> !entry.isEmpty())
          .map(entry -> entry.split(":", 2))
          .map(fields -> new Change(Long.parseLong(fields[0]), Long.parseLong(fields[1])))
          .toList();
    }

    static String formatList(List<Change> changes) {
      return changes.stream()
          .map(change -> change.changedAtMs + ":" + change.closingLatenessMs)
          .collect(Collectors.joining(","));
    }

    /** Returns the highest lateness at timeMs that reopens no period closed before this change. */
    long computeLimitMs(long timeMs) {
      return closingLatenessMs + Math.max(0, timeMs - changedAtMs);
    }
  }

  private LatenessSettings() {}

  /** Returns the highest max_lateness under which a site can save events after watermarkMs. */
  public static long getMaxLatenessMs(Settings settings, long watermarkMs) {
    long currentMs = settings.getMillis(CommonSettings.MAX_LATENESS);
    long loweredAtMs = settings.get(LOWERED_AT);
    return loweredAtMs > 0 && watermarkMs >= loweredAtMs
        ? currentMs
        : Math.max(currentMs, settings.getMillis(PREVIOUS));
  }

  /** Returns the lateness by which watermarkMs closes periods. A raise leaves them closed. */
  public static long getClosingLatenessMs(Settings settings, long watermarkMs) {
    long latenessMs = getMaxLatenessMs(settings, watermarkMs);
    return watermarkMs < settings.get(CHANGED_AT)
        ? latenessMs
        : limitToOpenPeriods(settings, latenessMs, watermarkMs);
  }

  /** Returns the max_lateness that sites apply at timeMs. A raised one reopens no period. */
  public static long getAcceptedLatenessMs(Settings settings, long timeMs) {
    return limitToOpenPeriods(settings, settings.getMillis(CommonSettings.MAX_LATENESS), timeMs);
  }

  /** Returns next, which replaces current at nowMs, with a record of a changed max_lateness. */
  public static Settings recordChange(Settings current, Settings next, long nowMs) {
    long currentMs = current.getMillis(CommonSettings.MAX_LATENESS);
    long nextMs = next.getMillis(CommonSettings.MAX_LATENESS);
    if (nextMs == currentMs) {
      return next;
    }
    long closingMs = limitToOpenPeriods(current, getMaxLatenessMs(current, nowMs), nowMs);
    Settings recorded =
        next.with(CHANGED_AT.key(), Long.toString(nowMs)).with(AT_CHANGE.key(), closingMs + "ms");
    // nowMs may be from a fast clock, so lower limits of earlier changes must stay in effect.
    List<Change> earlierChanges =
        listChanges(current).stream()
            .filter(change -> change.closingLatenessMs() < closingMs)
            .toList();
    if (!earlierChanges.equals(recorded.get(EARLIER_CHANGES))) {
      recorded = recorded.with(EARLIER_CHANGES.key(), Change.formatList(earlierChanges));
    }
    // A lagging or restored replica can have a watermark from before any earlier lowering.
    return nextMs > currentMs
        ? recorded
        : recorded
            .with(PREVIOUS.key(), getMaxLatenessMs(current, 0) + "ms")
            .with(LOWERED_AT.key(), "0");
  }

  private static long limitToOpenPeriods(Settings settings, long latenessMs, long timeMs) {
    return listChanges(settings).stream()
        .mapToLong(change -> change.computeLimitMs(timeMs))
        .reduce(latenessMs, Math::min);
  }

  private static List<Change> listChanges(Settings settings) {
    List<Change> changes = new ArrayList<>(settings.get(EARLIER_CHANGES));
    if (settings.get(CHANGED_AT) != 0) {
      changes.add(new Change(settings.get(CHANGED_AT), settings.getMillis(AT_CHANGE)));
    }
    return changes;
  }
}
