package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Variant;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.util.List;

/**
 * The sums of a report row.
 *
 * @param otherEvents the number of events of declared types
 * @param revenueCarry the multiple of 2^64 that the sum of revenues has beyond revenue
 * @param declaredChecksum a weighted sum of the declared metrics that the report has, modulo 2^64
 */
record Sums(
    long impressions,
    long clicks,
    long conversions,
    long otherEvents,
    long cost,
    long revenue,
    long revenueCarry,
    long declaredChecksum) {
  static final Sums ZERO = new Sums(0, 0, 0, 0, 0, 0, 0, 0);

  /** Odd, so that no single wrong metric leaves the checksum unchanged. */
  private static final long CHECKSUM_MULTIPLIER = 0x9e3779b97f4a7c15L;

  static Sums parseRow(JsonNode row) {
    return parseRow(row, List.of());
  }

  /** Parses a row of a report, or one of a statement, which does not count other events. */
  static Sums parseRow(JsonNode row, List<String> declaredMetrics) {
    long impressions = parseSum(row, "impressions");
    long clicks = parseSum(row, "clicks");
    long conversions = parseSum(row, "conversions");
    long checksum = 0;
    for (String metric : declaredMetrics) {
      checksum = checksum * CHECKSUM_MULTIPLIER + parseSum(row, metric);
    }
    BigInteger revenue = row.required("revenue_micros").bigIntegerValue();
    return new Sums(
        impressions,
        clicks,
        conversions,
        row.has("events") ? parseSum(row, "events") - impressions - clicks - conversions : 0,
        parseSum(row, "cost_micros"),
        revenue.longValue(),
        revenue
            .subtract(BigInteger.valueOf(revenue.longValue()))
            .shiftRight(Long.SIZE)
            .longValueExact(),
        checksum);
  }

  static Sums ofEvent(Block block, int eventIndex, Variant variant, int declaredMetricCount) {
    int type = block.getTypeIndex(eventIndex);
    long checksum = 0;
    for (int index = 0; index < declaredMetricCount; index++) {
      checksum =
          checksum * CHECKSUM_MULTIPLIER + block.getDeclaredMetric(index, eventIndex, variant);
    }
    return new Sums(
        type == 0 ? 1 : 0,
        type == 1 ? 1 : 0,
        type == 2 ? 1 : 0,
        type > 2 ? 1 : 0,
        block.getCost(eventIndex, variant),
        variant.getRevenue(),
        0,
        checksum);
  }

  long getEventCount() {
    return impressions + clicks + conversions + otherEvents;
  }

  Sums withAmounts(long newCost, long newRevenue) {
    return new Sums(
        impressions,
        clicks,
        conversions,
        otherEvents,
        newCost,
        newRevenue,
        revenueCarry,
        declaredChecksum);
  }

  double getApproximateRevenue() {
    return revenueCarry * 0x1p64 + revenue;
  }

  Sums plus(Sums other) {
    long revenueSum = revenue + other.revenue;
    boolean overflows = ((revenue ^ revenueSum) & (other.revenue ^ revenueSum)) < 0;
    return new Sums(
        impressions + other.impressions,
        clicks + other.clicks,
        conversions + other.conversions,
        otherEvents + other.otherEvents,
        Math.addExact(cost, other.cost),
        revenueSum,
        revenueCarry + other.revenueCarry + (overflows ? Long.signum(revenue) : 0),
        declaredChecksum + other.declaredChecksum);
  }

  private static long parseSum(JsonNode row, String metric) {
    return row.required(metric).bigIntegerValue().longValueExact();
  }
}
