package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Variant;
import com.fasterxml.jackson.databind.JsonNode;

/** The five sums of a report row. */
record Sums(long impressions, long clicks, long conversions, long cost, long revenue) {
  static final Sums ZERO = new Sums(0, 0, 0, 0, 0);

  static Sums parseRow(JsonNode row) {
    return new Sums(
        parseSum(row, "impressions"),
        parseSum(row, "clicks"),
        parseSum(row, "conversions"),
        parseSum(row, "cost_micros") + row.path("fee_micros").asLong(),
        parseSum(row, "revenue_micros"));
  }

  static Sums ofEvent(Block block, int eventIndex, Variant variant) {
    int type = block.getTypeIndex(eventIndex);
    return new Sums(
        type == 0 ? 1 : 0,
        type == 1 ? 1 : 0,
        type == 2 ? 1 : 0,
        block.getCost(eventIndex, variant),
        variant.getRevenue());
  }

  long getEventCount() {
    return impressions + clicks + conversions;
  }

  Sums plus(Sums other) {
    return new Sums(
        impressions + other.impressions,
        clicks + other.clicks,
        conversions + other.conversions,
        Math.addExact(cost, other.cost),
        Math.addExact(revenue, other.revenue));
  }

  private static long parseSum(JsonNode row, String metric) {
    return row.required(metric).bigIntegerValue().longValueExact();
  }
}
