package com.caravel.adrollup.model.settings;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the cluster no longer keeps. Floors are dates that the operator publishes, not ages, so no
 * node's clock can delete data; see journal/backup-and-retention.md. By default nothing expires.
 */
public final class RetentionSettings {
  /** The value of a floor that is not set. */
  public static final long NO_FLOOR = Long.MIN_VALUE;

  public static final Setting<Long> INGEST_FLOOR =
      declareFloor("retention_ingest_floor", "First UTC day of which sites accept events.");
  public static final Setting<Long> RAW_FLOOR =
      declareFloor("retention_raw_floor", "First UTC day whose raw rows are kept.");
  public static final Setting<Long> ROLLUP_FLOOR =
      declareFloor("retention_rollup_floor", "First UTC day whose rollups are kept.");
  public static final Setting<Coverage> BARRIER =
      new Setting<>(
          "retention_barrier",
          "{}",
          "Batches that a replica must hold before it applies the retention floors.",
          RetentionSettings::parseCoverage);
  public static final Setting<Set<Long>> PURGED_ADVERTISERS =
      new Setting<>(
          "purged_advertisers",
          "",
          "Comma-separated advertisers of which no event is kept.",
          RetentionSettings::parseIds);

  public static final Setting<Set<Long>> PURGING_ADVERTISERS =
      new Setting<>(
          "purging_advertisers",
          "",
          "Comma-separated advertisers whose events sites reject before a purge.",
          RetentionSettings::parseIds);

  public static final Setting<Set<Long>> INHERITING_SHARDS =
      new Setting<>(
          "retention_inheriting_shards",
          "",
          "Comma-separated shards that were split from one with rollups of expired raw rows.",
          RetentionSettings::parseIds);

  static final Setting<Boolean> EXPIRY_IN_PROGRESS =
      new Setting<>(
          "retention_expiry_in_progress",
          "false",
          "Whether new statements wait for an expiry.",
          Boolean::valueOf);

  public static final Setting<Long> UNTRIMMED_FROM =
      declareFloor(
          "retention_untrimmed_from",
          "First UTC day that an expiry has checked but not yet removed from the open voids.");

  public static final Setting<List<RetentionState.Floors>> CHECKED_EXPIRIES =
      new Setting<>(
          "retention_checked_expiries",
          "",
          "The raw and rollup floors before and after the latest consecutive expiries that checked for unbilled amounts.",
          RetentionSettings::parseSpan);

  /** Only the transitions of {@link RetentionState}, and shard splits, change these. */
  public static final List<Setting<?>> ALL =
      List.of(
          INGEST_FLOOR,
          RAW_FLOOR,
          ROLLUP_FLOOR,
          BARRIER,
          PURGED_ADVERTISERS,
          PURGING_ADVERTISERS,
          INHERITING_SHARDS,
          EXPIRY_IN_PROGRESS,
          UNTRIMMED_FROM,
          CHECKED_EXPIRIES);

  private RetentionSettings() {}

  /** Returns settings with id added to the value of setting. */
  public static Settings addId(Settings settings, Setting<Set<Long>> setting, long id) {
    Set<Long> ids = new TreeSet<>(settings.get(setting));
    ids.add(id);
    return settings.with(setting.key(), formatIds(ids));
  }

  /** Returns the advertisers whose events sites reject. */
  public static Set<Long> getRejectedAdvertisers(Settings settings) {
    Set<Long> ids = new HashSet<>(settings.get(PURGED_ADVERTISERS));
    ids.addAll(settings.get(PURGING_ADVERTISERS));
    return ids;
  }

  /** Returns a floor as a date such as 2026-01-31, or the empty string for {@link #NO_FLOOR}. */
  public static String formatFloor(long floorMs) {
    return floorMs == NO_FLOOR
        ? ""
        : LocalDate.ofInstant(Instant.ofEpochMilli(floorMs), ZoneOffset.UTC).toString();
  }

  static String formatIds(Set<Long> ids) {
    return ids.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  static String formatSpan(RetentionState.Floors start, RetentionState.Floors end) {
    return start.equals(end)
        ? ""
        : Stream.of(start.rawMs(), start.rollupMs(), end.rawMs(), end.rollupMs())
            .map(RetentionSettings::formatFloor)
            .collect(Collectors.joining(","));
  }

  private static List<RetentionState.Floors> parseSpan(String text) {
    if (text.isEmpty()) {
      return List.of();
    }
    long[] floorsMs =
        Arrays.stream(text.split(",", -1)).mapToLong(RetentionSettings::parseFloor).toArray();
    if (floorsMs.length != 4) {
      throw new IllegalArgumentException("expected four comma-separated dates");
    }
    return List.of(
        new RetentionState.Floors(floorsMs[0], floorsMs[1]),
        new RetentionState.Floors(floorsMs[2], floorsMs[3]));
  }

  private static Setting<Long> declareFloor(String key, String description) {
    return new Setting<>(key, "", description, RetentionSettings::parseFloor);
  }

  private static long parseFloor(String text) {
    try {
      return text.isEmpty()
          ? NO_FLOOR
          : Duration.ofDays(LocalDate.parse(text).toEpochDay()).toMillis();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("expected a date such as 2026-01-31", e);
    }
  }

  private static Coverage parseCoverage(String text) {
    try {
      return Json.MAPPER.readValue(text, Coverage.class);
    } catch (IOException e) {
      throw new IllegalArgumentException("expected offset ranges by stream", e);
    }
  }

  static Set<Long> parseIds(String text) {
    return Collections.unmodifiableSet(
        new TreeSet<>(
            Arrays.stream(text.split(",", -1))
                .filter(id -> !id.isEmpty())
                .map(Long::valueOf)
                .toList()));
  }
}
