package com.caravel.adrollup.store;

import com.caravel.adrollup.model.settings.Setting;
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

  public static final List<Setting<?>> ALL =
      List.of(
          CUTOFF_PERIOD,
          FLUSH_INTERVAL,
          MEMTABLE_ROWS,
          SEGMENT_ROWS,
          DICTIONARY_SIZE,
          ROLLUP_MIN_ROWS,
          MAPPED_FILES);

  private StoreSettings() {}
}
