package com.caravel.adrollup.model.settings;

import java.time.Duration;
import java.util.List;

/** Records until when sites may have accepted events under a higher {@code max_lateness}. */
public final class LatenessSettings {
  public static final Setting<Duration> PREVIOUS =
      Setting.ofDuration(
          "max_lateness_previous",
          "0s",
          "Value of max_lateness before it was lowered. Set automatically.");

  public static final Setting<Long> LOWERED_AT =
      Setting.ofLong(
          "max_lateness_lowered_at",
          0,
          "Watermark, in epoch milliseconds, from which a lowered max_lateness closes periods; 0 until every site has it. Set automatically.");

  public static final List<Setting<?>> ALL = List.of(PREVIOUS, LOWERED_AT);

  private LatenessSettings() {}

  /** Returns the highest max_lateness under which a site can save events after watermarkMs. */
  public static long getMaxLatenessMs(Settings settings, long watermarkMs) {
    long currentMs = settings.getMillis(CommonSettings.MAX_LATENESS);
    long loweredAtMs = settings.get(LOWERED_AT);
    return loweredAtMs > 0 && watermarkMs >= loweredAtMs
        ? currentMs
        : Math.max(currentMs, settings.getMillis(PREVIOUS));
  }
}
