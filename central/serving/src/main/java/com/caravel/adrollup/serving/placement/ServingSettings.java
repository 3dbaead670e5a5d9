package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.Topology;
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

  /** Read it with {@link #getMinDayRows}. */
  public static final Setting<Long> MIN_DAY_ROWS =
      Setting.ofLong(
          "serving_min_day_rows",
          0,
          "Fewest events of all advertisers in a UTC day that has serving tables; 0 means 1 million, or 100 million with one shard.");

  public static final Setting<Long> RANGE_ROWS =
      Setting.ofLong(
          "serving_range_rows",
          8_000_000,
          "Fewest newly saved events of an open day that get serving tables.");

  public static final List<Setting<?>> ALL =
      List.of(ENABLED, PARTITION_ROWS, MIN_DAY_ROWS, RANGE_ROWS);

  private static final long DEFAULT_MIN_DAY_ROWS = 1_000_000;

  /** One shard's cubes have each group once too, so tables gain only where keys repeat often. */
  private static final long SINGLE_SHARD_MIN_DAY_ROWS = 100_000_000;

  private ServingSettings() {}

  /** Returns the fewest events of a day that has tables; see journal/serving-builds.md. */
  public static long getMinDayRows(Topology topology) {
    long configured = topology.settings().get(MIN_DAY_ROWS);
    return configured > 0
        ? configured
        : topology.getActiveShards().size() > 1 ? DEFAULT_MIN_DAY_ROWS : SINGLE_SHARD_MIN_DAY_ROWS;
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
