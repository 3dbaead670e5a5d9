package com.caravel.adrollup.query;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the reports of a warm-up: mostly those of dashboards, and some of other shapes. */
public final class WarmupQueries {
  /** No report has more rows. */
  public static final int MAX_ROW_COUNT = 1_000;

  /** A warm-up ends after this many reports, or after {@link #MAX_DURATION_MS}. */
  public static final int MAX_QUERY_COUNT = 2_000;

  public static final long MAX_DURATION_MS = 15_000;

  private static final List<Integer> ROW_LIMITS = List.of(20, MAX_ROW_COUNT);
  private static final List<String> TIME_ZONES = List.of("UTC", "America/New_York", "Asia/Kolkata");
  private static final List<String> FIRST_KEYS = List.of("hour", "day", "campaign", "device");
  private static final List<String> SECOND_KEYS =
      List.of("creative", "publisher", "country", "os", "placement");
  private static final List<String> THIRD_KEYS = List.of("region", "browser", "ad_group");
  private static final List<String> OTHER_METRICS =
      List.of("impressions", "clicks", "cpm_micros", "cpc_micros", "roas");
  private static final List<String> FILTERS =
      List.of(
          "",
          "",
          "{\"dimension\": \"country\", \"op\": \"in\", \"values\": [\"US\"]}",
          "{\"dimension\": \"country\", \"op\": \"not_in\", \"values\": [\"US\"]}");

  private WarmupQueries() {}

  /** Returns a top-N report of {@code advertiser} in [fromMs, toMs). */
  public static ReportQuery drawQuery(
      RandomGenerator random, long advertiser, long fromMs, long toMs) {
    List<String> keys = new ArrayList<>(List.of(drawElement(FIRST_KEYS, random)));
    if (random.nextBoolean()) {
      keys.add(drawElement(SECOND_KEYS, random));
    }
    String field = "cost_micros";
    boolean isDescending = true;
    if (random.nextInt(3) == 0) {
      keys.add(drawElement(THIRD_KEYS, random));
      field = drawElement(random.nextBoolean() ? keys : OTHER_METRICS, random);
      isDescending = random.nextBoolean();
    }
    return ReportQueryParser.parseQuery(
        """
      {"from": %s, "to": %s, "limit": %s, "advertiser": %s, "group_by": ["%s"], "filters": [%s],
       "time_zone": "%s", "order_by": [{"field": "%s", "direction": "%s"}]%s}
      """
            .formatted(
                fromMs,
                toMs,
                drawElement(ROW_LIMITS, random),
                advertiser,
                String.join("\", \"", keys),
                drawElement(FILTERS, random),
                drawElement(TIME_ZONES, random),
                field,
                isDescending ? "desc" : "asc",
                OTHER_METRICS.contains(field) ? ", \"metrics\": [\"%s\"]".formatted(field) : ""));
  }

  public static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
