package com.caravel.adrollup.serving.placement;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.serving.table.TableSpec;
import java.util.List;

/** The cluster settings of serving tables. */
public final class ServingSettings {
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean(
          "serving_tables",
          true,
          "Whether central nodes build serving tables, and reports read them.");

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

  public static final Setting<Integer> SPAN_DAYS =
      new Setting<>(
          "serving_span_days",
          "8",
          "Days of a large advertiser's multi-day serving tables, up to 32; 1 means none.",
          ServingSettings::parseDayCount);

  public static final List<Setting<?>> ALL =
      List.of(ENABLED, PARTITION_ROWS, RANGE_ROWS, SPAN_DAYS);

  private ServingSettings() {}

  private static int parseDayCount(String text) {
    int dayCount = Integer.parseInt(text);
    long maxDayCount = TableSpec.MAX_CELL_COUNT * TableSpec.CELL_MS / TableKey.DAY_MS;
    if (dayCount < 1 || dayCount > maxDayCount) {
      throw new IllegalArgumentException("expected 1 to " + maxDayCount);
    }
    return dayCount;
  }
}
