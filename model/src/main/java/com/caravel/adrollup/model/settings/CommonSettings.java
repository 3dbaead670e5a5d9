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

  public static final List<Setting<?>> ALL = List.of(MAX_LATENESS, MAX_LAG);

  private CommonSettings() {}
}
