package com.caravel.adrollup.model.settings;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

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

  public static final Setting<Boolean> EXPIRY_IN_PROGRESS =
      new Setting<>(
          "retention_expiry_in_progress",
          "false",
          "Whether new statements wait for an expiry.",
          Boolean::valueOf);

  public static final Setting<Long> UNTRIMMED_FROM =
      declareFloor(
          "retention_untrimmed_from",
          "First UTC day that an expiry has checked but not yet removed from the open voids.");

  public static final Setting<List<String>> CHECKED_EXPIRIES =
      new Setting<>(
          "retention_checked_expiries",
          "",
          "The raw and rollup floors before and after the latest consecutive expiries that checked for unbilled amounts.",
          CheckedExpiries::parseDates);

  /** Only {@code adrollup retention} and shard splits change these. */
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
    return setIds(settings, setting, ids);
  }

  /** Returns settings without id in the value of setting. */
  public static Settings removeId(Settings settings, Setting<Set<Long>> setting, long id) {
    Set<Long> ids = new TreeSet<>(settings.get(setting));
    return ids.remove(id) ? setIds(settings, setting, ids) : settings;
  }

  /** Returns the advertisers whose events sites reject. */
  public static Set<Long> getRejectedAdvertisers(Settings settings) {
    Set<Long> ids = new HashSet<>(settings.get(PURGED_ADVERTISERS));
    ids.addAll(settings.get(PURGING_ADVERTISERS));
    return ids;
  }

  /** Returns whether a purge or an expiry is between its fence and its deletion. */
  public static boolean isDeletionPending(Settings settings) {
    return settings.get(EXPIRY_IN_PROGRESS) || !settings.get(PURGING_ADVERTISERS).isEmpty();
  }

  private static Settings setIds(Settings settings, Setting<Set<Long>> setting, Set<Long> ids) {
    return settings.with(
        setting.key(), ids.stream().map(String::valueOf).collect(Collectors.joining(",")));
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
