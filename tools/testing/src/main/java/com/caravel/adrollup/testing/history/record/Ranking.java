package com.caravel.adrollup.testing.history.record;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.Random;

/** The first limit groups by metric, among those with at least minImpressions impressions. */
public record Ranking(Ranking.Metric metric, boolean descending, int limit, long minImpressions) {
  /** The metrics by which the check orders reports. */
  public enum Metric {
    IMPRESSIONS,
    CLICKS,
    CONVERSIONS,
    COST_MICROS,
    EVENTS,
    CTR,
    CPC_MICROS,
    CPM_MICROS,
    CONVERSION_RATE,
    ROAS
  }

  /** Returns a random ranking. Its limit and its minimum, if any, are log-uniform. */
  public static Ranking drawRanking(Random random) {
    return new Ranking(
        Metric.values()[random.nextInt(Metric.values().length)],
        random.nextInt(3) > 0,
        (int) Math.pow(300, random.nextDouble()),
        random.nextBoolean() ? 0 : (long) Math.pow(2000, random.nextDouble()));
  }

  void addToRequest(ObjectNode body) {
    body.put("limit", limit);
    body.putArray("order_by")
        .addObject()
        .put("field", metric.name().toLowerCase(Locale.ROOT))
        .put("direction", descending ? "desc" : "asc");
    if (minImpressions > 0) {
      body.putArray("having")
          .addObject()
          .put("metric", "impressions")
          .put("op", "gte")
          .put("value", minImpressions);
    }
  }
}
