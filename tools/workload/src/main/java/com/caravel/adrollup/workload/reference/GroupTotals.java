package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The exact sums of one group, and the metrics derived from them. */
final class GroupTotals {
  static final List<String> SUM_NAMES =
      List.of("impressions", "clicks", "conversions", "cost_micros", "revenue_micros");

  private long impressions;
  private long clicks;
  private long conversions;
  // An amount is the sum of its two fields. The BigInteger takes the terms that would overflow.
  private long cost;
  private BigInteger costOverflow = BigInteger.ZERO;
  private long revenue;
  private BigInteger revenueOverflow = BigInteger.ZERO;

  static boolean isSum(String name) {
    return SUM_NAMES.contains(name) || name.equals("events");
  }

  void addEvent(Event event) {
    impressions += event.type() == EventType.IMPRESSION ? 1 : 0;
    clicks += event.type() == EventType.CLICK ? 1 : 0;
    conversions += event.type() == EventType.CONVERSION ? 1 : 0;
    try {
      cost = Math.addExact(cost, event.costMicros());
    } catch (ArithmeticException _) {
      costOverflow = costOverflow.add(BigInteger.valueOf(event.costMicros()));
    }
    try {
      revenue = Math.addExact(revenue, event.revenueMicros());
    } catch (ArithmeticException _) {
      revenueOverflow = revenueOverflow.add(BigInteger.valueOf(event.revenueMicros()));
    }
  }

  void addTotals(GroupTotals other) {
    impressions += other.impressions;
    clicks += other.clicks;
    conversions += other.conversions;
    costOverflow = costOverflow.add(other.getSum("cost_micros"));
    revenueOverflow = revenueOverflow.add(other.getSum("revenue_micros"));
  }

  BigInteger getSum(String name) {
    return switch (name) {
      case "impressions" -> BigInteger.valueOf(impressions);
      case "clicks" -> BigInteger.valueOf(clicks);
      case "conversions" -> BigInteger.valueOf(conversions);
      case "events" -> BigInteger.valueOf(impressions + clicks + conversions);
      case "cost_micros" -> costOverflow.add(BigInteger.valueOf(cost));
      case "revenue_micros" -> revenueOverflow.add(BigInteger.valueOf(revenue));
      default -> throw new IllegalArgumentException("Unknown sum name=" + name);
    };
  }

  /** Returns the named ratio, or null if its divisor is zero. */
  @Nullable Double getRatio(String name) {
    return switch (name) {
      case "ctr" -> divideSums("clicks", 1, "impressions");
      case "cpc_micros" -> divideSums("cost_micros", 1, "clicks");
      case "cpm_micros" -> divideSums("cost_micros", 1_000, "impressions");
      case "cpa_micros" -> divideSums("cost_micros", 1, "conversions");
      case "conversion_rate" -> divideSums("conversions", 1, "clicks");
      case "roas" -> divideSums("revenue_micros", 1, "cost_micros");
      default -> throw new IllegalArgumentException("Unknown ratio name=" + name);
    };
  }

  private @Nullable Double divideSums(String dividendName, int scale, String divisorName) {
    double divisor = getSum(divisorName).doubleValue();
    // Adding 0.0 turns -0.0 into 0.0, which must compare as equal.
    return divisor == 0 ? null : getSum(dividendName).doubleValue() * scale / divisor + 0.0;
  }
}
