package com.caravel.adrollup.model.settings;

import java.util.List;

/**
 * Records the latest consecutive expiries that checked for unbilled amounts. Any other expiry, also
 * one by an earlier release, invalidates the record, because the floors then differ from its end.
 */
public final class CheckedExpiries {
  private CheckedExpiries() {}

  /** Returns target with the record of a checked expiry from the floors of current. */
  public static Settings recordExpiry(Settings current, Settings target) {
    return target.with(
        RetentionSettings.CHECKED_EXPIRIES.key(),
        String.join(",", listFloors(revertFloors(current)))
            + ","
            + String.join(",", listFloors(target)));
  }

  /** Returns settings with the floors that the last unchecked expiry left, if there was one. */
  public static Settings revertFloors(Settings settings) {
    List<String> dates = settings.get(RetentionSettings.CHECKED_EXPIRIES);
    return dates.isEmpty() || !dates.subList(2, 4).equals(listFloors(settings))
        ? settings
        : settings
            .with(RetentionSettings.RAW_FLOOR.key(), dates.get(0))
            .with(RetentionSettings.ROLLUP_FLOOR.key(), dates.get(1));
  }

  static List<String> parseDates(String text) {
    List<String> dates = text.isEmpty() ? List.of() : List.of(text.split(",", -1));
    if (!dates.isEmpty() && dates.size() != 4) {
      throw new IllegalArgumentException("expected four comma-separated dates");
    }
    return dates;
  }

  private static List<String> listFloors(Settings settings) {
    return List.of(
        settings.asMap().getOrDefault(RetentionSettings.RAW_FLOOR.key(), ""),
        settings.asMap().getOrDefault(RetentionSettings.ROLLUP_FLOOR.key(), ""));
  }
}
