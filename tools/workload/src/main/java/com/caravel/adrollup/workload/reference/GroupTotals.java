package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The exact sums of one group, and the metrics derived from them. */
final class GroupTotals {
  static final List<String> SUM_NAMES =
      List.of("impressions", "clicks", "conversions", "cost_micros", "revenue_micros");

  private final Schema schema;
  private long impressions;
  private long clicks;
  private long conversions;
  // An amount is the sum of its two fields. The BigInteger takes the terms that would overflow.
  private long cost;
  private BigInteger costOverflow = BigInteger.ZERO;
  private long revenue;
  private BigInteger revenueOverflow = BigInteger.ZERO;

  /** The counts by type code and the amounts, once an event has declared ones. */
  private @Nullable Map<Measure, BigInteger> declaredSums;

  GroupTotals(Schema schema) {
    this.schema = schema;
  }

  /** Returns whether the named metric is an exact integer. */
  boolean isSum(String name) {
    return SUM_NAMES.contains(name)
        || name.equals("events")
        || findDeclaredValue(name) instanceof BigInteger;
  }

  void addEvent(Event event) {
    impressions += event.type() == EventType.IMPRESSION ? 1 : 0;
    clicks += event.type() == EventType.CLICK ? 1 : 0;
    conversions += event.type() == EventType.CONVERSION ? 1 : 0;
    if (event.type().isDeclared()) {
      addDeclaredSum(Measure.ofCount(event.type()), BigInteger.ONE);
    }
    if (!event.declared().isEmpty()) {
      event
          .declared()
          .listAmounts()
          .forEach(
              amount ->
                  addDeclaredSum(amount, BigInteger.valueOf(event.declared().getAmount(amount))));
    }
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
    other.getDeclaredSums().forEach(this::addDeclaredSum);
    costOverflow = costOverflow.add(other.getSum("cost_micros"));
    revenueOverflow = revenueOverflow.add(other.getSum("revenue_micros"));
  }

  BigInteger getSum(String name) {
    return switch (name) {
      case "impressions" -> BigInteger.valueOf(impressions);
      case "clicks" -> BigInteger.valueOf(clicks);
      case "conversions" -> BigInteger.valueOf(conversions);
      case "events" ->
          getDeclaredSums().entrySet().stream()
              .filter(sum -> sum.getKey().isCount())
              .map(Map.Entry::getValue)
              .reduce(BigInteger.valueOf(impressions + clicks + conversions), BigInteger::add);
      case "cost_micros" -> costOverflow.add(BigInteger.valueOf(cost));
      case "revenue_micros" -> revenueOverflow.add(BigInteger.valueOf(revenue));
      default -> (BigInteger) Objects.requireNonNull(findDeclaredValue(name), name);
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
      default -> {
        double value = Objects.requireNonNull(findDeclaredValue(name), name).doubleValue();
        yield Double.isNaN(value) ? null : value + 0.0;
      }
    };
  }

  private Map<Measure, BigInteger> getDeclaredSums() {
    return declaredSums == null ? Map.of() : declaredSums;
  }

  private void addDeclaredSum(Measure measure, BigInteger value) {
    if (declaredSums == null) {
      declaredSums = new HashMap<>();
    }
    declaredSums.merge(measure, value, BigInteger::add);
  }

  private @Nullable Number findDeclaredValue(String name) {
    for (DeclaredField field : schema.fields()) {
      if (field.kind() == FieldKind.EVENT_TYPE && field.definition().equals(name)) {
        return getDeclaredSums()
            .getOrDefault(Measure.ofCount(field.toEventType()), BigInteger.ZERO);
      } else if (field.kind().isAmount() && field.name().equals(name)) {
        return getDeclaredSums().getOrDefault(field.toAmount().measure(), BigInteger.ZERO);
      } else if (field.kind() == FieldKind.METRIC && field.name().equals(name)) {
        return FormulaEvaluator.evaluateFormula(
            field.definition(),
            operand ->
                isSum(operand)
                    ? getSum(operand)
                    : Objects.requireNonNullElse(getRatio(operand), Double.NaN));
      }
    }
    return null;
  }

  private @Nullable Double divideSums(String dividendName, int scale, String divisorName) {
    double divisor = getSum(divisorName).doubleValue();
    // Adding 0.0 turns -0.0 into 0.0, which must compare as equal.
    return divisor == 0 ? null : getSum(dividendName).doubleValue() * scale / divisor + 0.0;
  }
}
