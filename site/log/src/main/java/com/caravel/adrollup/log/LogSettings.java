package com.caravel.adrollup.log;

import com.caravel.adrollup.model.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The cluster settings of the site log. */
public final class LogSettings {
  public static final Setting<Duration> MAX_OUTAGE =
      Setting.ofDuration(
          "max_outage",
          "24h",
          "Time without a release after which a site that holds unreleased data refuses writes.");
  public static final Setting<Duration> RETENTION =
      Setting.ofDuration(
          "log_retention",
          "24h",
          "Time for which a site keeps data after its release, unless the disk needs the space.");
  public static final Setting<Long> DISK_RESERVE =
      Setting.ofBytes(
          "log_disk_reserve", "512MiB", "Free disk space below which a site node refuses writes.");
  public static final Setting<Long> SEGMENT_SIZE =
      Setting.ofBytes(
          "log_segment_size",
          "16MiB",
          "Size at which a log file is sealed; values above 256MiB count as 256MiB.");
  public static final Setting<Long> MAX_PENDING_BYTES =
      Setting.ofBytes(
          "log_max_pending_bytes",
          "32MiB",
          "Limit on a site node's unacknowledged batches, and on its queue for each peer.");
  public static final Setting<Duration> APPEND_TIMEOUT =
      Setting.ofDuration(
          "log_append_timeout", "10s", "Time after which a write that is not on two disks fails.");
  public static final Setting<Duration> SYNC_INTERVAL =
      Setting.ofDuration(
          "log_sync_interval",
          "1s",
          "Interval at which a site node looks for gaps, measures its disk and applies retention.");
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration(
          "log_scrub_interval",
          "1m",
          "Delay between two passes of checksum verification over a site node's files.");
  public static final Setting<Long> SCRUB_RATE =
      Setting.ofBytes(
          "log_scrub_rate",
          "16MiB",
          "Bytes that a site node's checksum verification reads per second.");

  public static final List<Setting<?>> ALL =
      List.of(
          MAX_OUTAGE,
          RETENTION,
          DISK_RESERVE,
          SEGMENT_SIZE,
          MAX_PENDING_BYTES,
          APPEND_TIMEOUT,
          SYNC_INTERVAL,
          SCRUB_INTERVAL,
          SCRUB_RATE);

  private LogSettings() {}
}
