package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Derives from {@code having} what one shard's part of a group must satisfy. */
final class PartConditions {
  /** Covers the rounding of a ratio's sums and of their quotient. */
  private static final double RATIO_MARGIN = 1 + 1e-12;

  /** Below this, a double has every integer. */
  private static final double MAX_EXACT_SUM = 1L << 52;

  private static final Set<Metric> ZERO_FOR_IMPRESSION =
      Set.of(Metric.CLICKS, Metric.CONVERSIONS, Metric.REVENUE_MICROS, Metric.CTR, Metric.ROAS);

  private PartConditions() {}

  static boolean requiresNegativeValue(MetricCondition condition) {
    return hasMaximum(condition) && condition.value().signum() <= 0 && !acceptsZero(condition);
  }

  /** No condition on a ratio does, because it rejects null. */
  static boolean acceptsEveryNonNegativeValue(MetricCondition condition) {
    return !condition.metric().isRatio()
        && !hasMaximum(condition)
        && condition.value().signum() <= 0
        && acceptsZero(condition);
  }

  static boolean acceptsZero(MetricCondition condition) {
    return condition.metric().isRatio() ? condition.acceptsRatio(0) : condition.acceptsSum(0);
  }

  /** Returns a positive integer below which {@code condition} rejects every integer, or else 0. */
  static long findMinimum(MetricCondition condition) {
    if (condition.value().signum() < 0 || condition.operator().acceptsComparison(-1)) {
      return 0;
    }
    long floor = (long) Math.min(condition.value().doubleValue(), MAX_EXACT_SUM);
    boolean acceptsFloor =
        condition.metric().isRatio()
            ? condition.acceptsRatio((double) floor)
            : condition.acceptsSum(floor);
    return acceptsFloor ? floor : floor + 1;
  }

  static MetricCondition requireMinimum(Metric sum, long minimum) {
    return new MetricCondition(sum, ComparisonOperator.GTE, BigDecimal.valueOf(minimum));
  }

  /**
   * Returns conditions that at least one part of each group that satisfies {@code having} satisfies
   * together. Returns none if they would accept most parts.
   */
  static List<MetricCondition> deriveConditions(ReportQuery query, ShardRounds rounds) {
    Stream<MetricCondition> ofEveryPart =
        query.having().stream()
            .filter(
                condition ->
                    hasMaximum(condition)
                        && !condition.metric().isRatio()
                        && rounds.isNonNegative(condition.metric()))
            .map(PartConditions::removeMinimum);
    // Different parts may satisfy different conditions of this kind, so only one applies.
    Stream<MetricCondition> ofSomePart =
        query.having().stream()
            .flatMap(condition -> deriveForSomePart(query, condition, rounds).stream())
            .limit(1);
    List<MetricCondition> conditions = Stream.concat(ofSomePart, ofEveryPart).toList();
    return conditions.stream().allMatch(PartConditions::acceptsEverySingleImpression)
        ? List.of()
        : conditions;
  }

  private static Optional<MetricCondition> deriveForSomePart(
      ReportQuery query, MetricCondition condition, ShardRounds rounds) {
    Metric metric = condition.metric();
    if (metric.isRatio()) {
      return deriveForRatio(condition, rounds);
    }
    // The largest part is at least the mean. A minimum of 1 is the subject of SemiJoin.
    long minimum = Math.ceilDiv(findMinimum(condition), rounds.getMaxPartCount(query));
    if (minimum > 1 || (minimum == 1 && hasMaximum(condition) && rounds.isNonNegative(metric))) {
      return Optional.of(requireMinimum(metric, minimum));
    }
    if (!hasMaximum(condition) || rounds.isNonNegative(metric)) {
      return Optional.empty();
    }
    // Parts that all exceed a non-negative maximum also exceed it together.
    return Optional.of(
        requiresNegativeValue(condition)
            ? new MetricCondition(metric, ComparisonOperator.LT, BigDecimal.ZERO)
            : removeMinimum(condition));
  }

  /** A ratio of non-negative sums is at least the lowest ratio of its parts. */
  static Optional<MetricCondition> deriveForRatio(MetricCondition condition, ShardRounds rounds) {
    double maximum =
        Math.clamp(condition.value().doubleValue() * RATIO_MARGIN, 0, Double.MAX_VALUE);
    return hasMaximum(condition) && rounds.isNonNegative(condition.metric())
        ? Optional.of(
            new MetricCondition(
                condition.metric(), ComparisonOperator.LTE, BigDecimal.valueOf(maximum)))
        : Optional.empty();
  }

  private static MetricCondition removeMinimum(MetricCondition condition) {
    return condition.operator() == ComparisonOperator.EQ
        ? new MetricCondition(condition.metric(), ComparisonOperator.LTE, condition.value())
        : condition;
  }

  static boolean hasMaximum(MetricCondition condition) {
    return !condition.operator().acceptsComparison(1);
  }

  /** Where there are many groups, most parts are one impression without revenue. */
  private static boolean acceptsEverySingleImpression(MetricCondition condition) {
    Metric metric = condition.metric();
    if (metric == Metric.IMPRESSIONS || metric == Metric.EVENTS) {
      return condition.acceptsSum(1);
    }
    return ZERO_FOR_IMPRESSION.contains(metric) && acceptsZero(condition);
  }
}
