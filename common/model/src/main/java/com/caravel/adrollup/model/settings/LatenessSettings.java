package com.caravel.adrollup.model.settings;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored form of {@link LatenessState}, whose transitions are the only writers. */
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

  static final Setting<List<LatenessState.Change>> EARLIER_CHANGES =
      new Setting<>(
          "max_lateness_earlier_changes",
          "",
          "Earlier values of max_lateness_changed_at and max_lateness_at_change, in milliseconds. Set automatically.",
          LatenessSettings::parseChanges);

  public static final Setting<Long> INITIAL_BOUND =
      Setting.ofLong(
          "max_lateness_initial_bound",
          0,
          "Watermark, in epoch milliseconds, that a new site node assumes if its clock is earlier. Set automatically.");

  public static final List<Setting<?>> ALL =
      List.of(PREVIOUS, LOWERED_AT, CHANGED_AT, AT_CHANGE, EARLIER_CHANGES, INITIAL_BOUND);

  private LatenessSettings() {}

  static String formatChanges(List<LatenessState.Change> changes) {
    return changes.stream()
        .map(change -> change.changedAtMs() + ":" + change.closingLatenessMs())
        .collect(Collectors.joining(","));
  }

  private static List<LatenessState.Change> parseChanges(String text) {
    return Stream.of(text.split(",", -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> entry.split(":", 2))
        .map(
            fields ->
                new LatenessState.Change(Long.parseLong(fields[0]), Long.parseLong(fields[1])))
        .toList();
  }
}
