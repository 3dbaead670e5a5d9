package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.time.Zone;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;

/** Formats the time keys of one report, which repeat across its rows. Not thread-safe. */
public final class TimeKeyFormatter {
  private static final int MAX_CACHED_TIMES = 16_384;

  private final Zone zone;
  private final Map<Long, String> textByTimeMs = new HashMap<>();

  public TimeKeyFormatter(Zone zone) {
    this.zone = zone;
  }

  /** Returns {@code timeMs} in RFC 3339, with the offset of the report's zone. */
  public String formatTime(long timeMs) {
    if (textByTimeMs.size() == MAX_CACHED_TIMES) {
      textByTimeMs.clear();
    }
    return textByTimeMs.computeIfAbsent(
        timeMs, key -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(zone.toOffsetTime(key)));
  }
}
