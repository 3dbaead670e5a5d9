package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.settings.Setting;
import java.util.List;

/** The cluster settings of serving tables. */
public final class ServingSettings {
  public static final Setting<Boolean> ENABLED =
      new Setting<>(
          "serving_tables",
          "true",
          "Whether central nodes build serving tables, and reports read them.",
          ServingSettings::parseBoolean);

  public static final Setting<Long> PARTITION_ROWS =
      Setting.ofLong(
          "serving_partition_rows",
          250_000,
          "Fewest events in an average partition of a large advertiser's day.");

  public static final Setting<Long> RANGE_ROWS =
      Setting.ofLong(
          "serving_range_rows",
          8_000_000,
          "Fewest newly saved events of an open day that get serving tables.");

  public static final List<Setting<?>> ALL = List.of(ENABLED, PARTITION_ROWS, RANGE_ROWS);

  private ServingSettings() {}

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
