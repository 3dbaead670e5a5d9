package com.caravel.adrollup.model.settings;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses quantities with units, as written in settings and command-line options. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18}) ?([A-Za-z]*)");
  private static final Map<String, Long> MILLISECONDS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "",
          1L,
          "B",
          1L,
          "KB",
          1_000L,
          "MB",
          1_000_000L,
          "GB",
          1_000_000_000L,
          "TB",
          1_000_000_000_000L,
          "KiB",
          1L << 10,
          "MiB",
          1L << 20,
          "GiB",
          1L << 30,
          "TiB",
          1L << 40);

  private Units() {}

  public static Duration parseDuration(String text) {
    return text.equals("0")
        ? Duration.ZERO
        : Duration.ofMillis(
            parseQuantity(
                text, MILLISECONDS_BY_UNIT, "a duration such as 500ms, 30s, 5m, 48h or 35d"));
  }

  public static long parseBytes(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 512KB, 64MiB or 2GB");
  }

  static long parseCount(String text) {
    return parseQuantity(text, Map.of("", 1L), "a non-negative integer");
  }

  private static long parseQuantity(
      String text, Map<String, Long> factorsByUnit, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(
          "expected %s, but found '%s'".formatted(expectedForm, text));
    }
    return Math.multiplyExact(Long.parseLong(matcher.group(1)), factor.longValue());
  }
}
