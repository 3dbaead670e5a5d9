package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.settings.BackupUrlHistory;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import java.time.Duration;
import java.util.List;

/** The schedule of backups. Their location is {@code backup_url}, which sites read too. */
public final class BackupSettings {
  public static final Setting<Duration> INTERVAL =
      Setting.ofDuration("backup_interval", "1h", "Time between the backups of a shard.");
  public static final Setting<Integer> RETAINED_COUNT =
      new Setting<>(
          "backup_retained_count",
          "48",
          "Number of backups that are kept of each shard.",
          BackupSettings::parseRetainedCount);
  public static final List<Setting<?>> ALL =
      List.of(INTERVAL, RETAINED_COUNT, BackupUrlHistory.PREVIOUS_URLS);

  private static final long MIN_POLL_INTERVAL_MS = 500;
  private static final long MAX_POLL_INTERVAL_MS = 30_000;

  private BackupSettings() {}

  /** Returns the time between a replica's looks at the repository. */
  static long getPollIntervalMs(Settings settings) {
    return Math.clamp(settings.getMillis(INTERVAL) / 4, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS);
  }

  private static int parseRetainedCount(String text) {
    int count = Integer.parseInt(text);
    if (count < 1) {
      throw new IllegalArgumentException("expected at least 1");
    }
    return count;
  }
}
