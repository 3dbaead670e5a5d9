package com.caravel.adrollup.cli.status;

import java.time.Duration;
import java.util.Locale;

/** Formats durations and sizes for people. */
final class Quantities {
  private Quantities() {}

  static String formatDuration(long durationMs) {
    Duration duration = Duration.ofMillis(durationMs);
    if (duration.toMinutes() == 0) {
      return String.format(Locale.ROOT, "%.1fs", durationMs / 1e3);
    } else if (duration.toHours() == 0) {
      return "%dm%02ds".formatted(duration.toMinutes(), duration.toSecondsPart());
    } else if (duration.toDays() < 2) {
      return "%dh%02dm".formatted(duration.toHours(), duration.toMinutesPart());
    }
    return "%dd%02dh".formatted(duration.toDays(), duration.toHoursPart());
  }

  static String formatBytes(long byteCount) {
    int exponent = Math.min(4, (int) Math.log10((double) Math.max(1, byteCount)) / 3);
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %cB",
            byteCount / Math.pow(1000, exponent),
            "kMGT".charAt(exponent - 1));
  }
}
