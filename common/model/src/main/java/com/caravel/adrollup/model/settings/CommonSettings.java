package com.caravel.adrollup.model.settings;

import java.time.Duration;
import java.util.List;

/** The settings that several modules read. */
public final class CommonSettings {
  /** Allowance for clock differences, which sites add to {@link #MAX_LATENESS}. */
  public static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(10);

  public static final Setting<Duration> MAX_LATENESS =
      Setting.ofDuration(
          "max_lateness",
          "48h",
          "Age, plus 10 minutes for clocks, above which an event needs a backfill token.");
  public static final Setting<Duration> MAX_LAG =
      Setting.ofDuration(
          "max_lag",
          "15s",
          "Age of a site's watermark above which the site is delayed and answers are partial.");

  /**
   * Backups survive the loss of every central disk. They are off by default because they need
   * storage elsewhere; turn them on in production. See journal/backup-and-retention.md.
   */
  public static final Setting<String> BACKUP_URL =
      new Setting<>(
          "backup_url",
          "",
          "An absolute directory, or https://HOST/BUCKET/PREFIX on S3. Empty turns backups off.",
          CommonSettings::parseStorageUrl);

  public static final List<Setting<?>> ALL =
      List.of(MAX_LATENESS, MAX_LAG, BACKUP_URL, FeatureLevel.SETTING);

  /** The clock difference up to which a node believes a time that another node has recorded. */
  private static final long MAX_CLOCK_SKEW_MS = 5_000;

  private CommonSettings() {}

  /**
   * Returns whether timeMs, recorded as the time of a past action, shows that a clock is or was
   * wrong. The caller must discard such a time: one that is kept or clamped becomes believable
   * later.
   */
  public static boolean isInFuture(long timeMs, long nowMs) {
    return timeMs > nowMs + MAX_CLOCK_SKEW_MS;
  }

  /** Returns text if it is empty or names a directory or bucket, and throws otherwise. */
  public static String parseStorageUrl(String text) {
    if (!text.matches("|/.+|https?://[A-Za-z0-9.-]+(:\\d{1,5})?(/\\w[\\w.-]*)+/?")) {
      throw new IllegalArgumentException(
          "expected an absolute directory, or https://HOST/BUCKET/PREFIX without credentials");
    }
    return text;
  }
}
