package com.caravel.adrollup.store;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.Topology;
import java.time.Duration;
import java.util.List;

/** The cluster settings of the store. */
public final class StoreSettings {
  public static final Setting<Duration> FLUSH_INTERVAL =
      Setting.ofDuration(
          "store_flush_interval",
          "10s",
          "Longest time for which a replica holds folded events in memory only, unless they span over 256 days.");
  public static final Setting<Integer> MEMTABLE_ROWS =
      Setting.ofInt(
          "store_memtable_rows",
          0,
          "Number of unflushed rows at which a replica flushes; the heap size limits it, and 0 selects that limit.");
  public static final Setting<Integer> SEGMENT_ROWS =
      Setting.ofInt(
          "store_segment_rows",
          16_000_000,
          "Number of rows up to which compaction merges segment files.");
  public static final Setting<Long> DICTIONARY_SIZE =
      Setting.ofBytes(
          "store_dictionary_size",
          "0B",
          "Off-heap size at which a replica starts a new dictionary; 0 means the maximum, an eighth of the heap size.");
  public static final Setting<Integer> ROLLUP_MIN_ROWS =
      Setting.ofInt(
          "store_rollup_min_rows",
          256,
          "Number of an advertiser's rows in a partition below which no rollup is built.");

  public static final Setting<Integer> MAPPED_FILES =
      Setting.ofInt(
          "store_mapped_files",
          4096,
          "Number of segments and cubes that a replica keeps mapped; others are mapped when read.");

  /** Serving tables use it. Compaction must know it too; see journal/open-day-tables.md. */
  public static final Setting<Duration> CUTOFF_PERIOD =
      Setting.ofDuration(
          "store_cutoff_period",
          "2m",
          "Interval at which the newly saved events of open days get serving tables; 0s gives them none.");

  /** Read it with {@link #getMinTableDayRows}. Sealing must know it too. */
  public static final Setting<Long> MIN_TABLE_DAY_ROWS =
      Setting.ofLong(
          "serving_min_day_rows",
          0,
          "Fewest events of all advertisers in a UTC day that has serving tables; 0 means 1 million, or 100 million with one shard.");

  public static final List<Setting<?>> ALL =
      List.of(
          MIN_TABLE_DAY_ROWS,
          CUTOFF_PERIOD,
          FLUSH_INTERVAL,
          MEMTABLE_ROWS,
          SEGMENT_ROWS,
          DICTIONARY_SIZE,
          ROLLUP_MIN_ROWS,
          MAPPED_FILES);

  private static final long DEFAULT_MIN_TABLE_DAY_ROWS = 1_000_000;

  /** One shard's cubes have each group once too, so tables gain only where keys repeat often. */
  private static final long SINGLE_SHARD_MIN_TABLE_DAY_ROWS = 100_000_000;

  private StoreSettings() {}

  /** Returns the fewest events of a day that has serving tables; see journal/serving-builds.md. */
  public static long getMinTableDayRows(Topology topology) {
    long configured = topology.settings().get(MIN_TABLE_DAY_ROWS);
    if (configured > 0) {
      return configured;
    }
    return topology.getActiveShards().size() > 1
        ? DEFAULT_MIN_TABLE_DAY_ROWS
        : SINGLE_SHARD_MIN_TABLE_DAY_ROWS;
  }
}
