package com.caravel.adrollup.benchmarks.shardday;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The size and location of the stored data. */
final class ShardDayOptions {
  static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** The 35 days from here have no change of offset in any zone of the workload. */
  static final long START_MS = Instant.parse("2026-11-27T00:00:00Z").toEpochMilli();

  @Option(
      names = "--data-dir",
      required = true,
      description = "Keeps the stores, which a later run with the same sizes and --seed reuses.")
  Path dataDirectory = Path.of("");

  @Option(names = "--seed", description = "Seed of the events. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--events",
      description = "Events per shard and day, of all advertisers. Default: ${DEFAULT-VALUE}.")
  long dayEventCount = 2_500_000_000L;

  @Option(names = "--days", description = "Days that queries span. Default: ${DEFAULT-VALUE}.")
  int dayCount = 35;

  @Option(
      names = "--stored-days",
      description = "Distinct days, which repeat to fill --days. Default: ${DEFAULT-VALUE}.")
  int storedDayCount = 1;

  @Option(names = "--shards", description = "Shards that are merged. Default: ${DEFAULT-VALUE}.")
  int shardCount = 16;

  @Option(
      names = "--stored-shards",
      description = "Distinct shards, which repeat to fill --shards. Default: ${DEFAULT-VALUE}.")
  int storedShardCount = 1;

  @Option(
      names = "--compaction-timeout",
      description =
          "Seconds after which queries start without complete rollups. Default: ${DEFAULT-VALUE}.")
  long compactionTimeoutSeconds = 1800;

  @Option(names = "--page-urls", description = "Draws placements from 20 million page URLs.")
  boolean hasPageUrls;

  @Option(names = "--list-tables", description = "Prints the tables of the first day's cubes.")
  boolean listsTables;

  @Option(
      names = "--rebuild",
      description = "Builds the cubes of stored days again, and times that.")
  boolean rebuildsCubes;

  @Option(
      names = "--void-percent",
      description = "Voids this share of the large advertiser's stored events, permanently.")
  double voidPercent;

  @Option(
      names = "--backfill-percent",
      description = "Adds this share of further events of the large advertiser, permanently.")
  double backfillPercent;

  @Option(
      names = "--open-day",
      description =
          "Queries the partitions that loading leaves, as those of a day that still receives events.")
  boolean keepsDayOpen;

  @Option(
      names = "--seal",
      description = "Seals the stored days, even if they are sealed, and times that.")
  boolean sealsDays;
}
