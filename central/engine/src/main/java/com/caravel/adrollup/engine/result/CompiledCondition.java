package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import java.math.BigDecimal;
import java.math.BigInteger;

/** A {@code having} condition that tests longs and doubles without allocation. Immutable. */
public final class CompiledCondition {
  private final MetricCondition condition;
  private final double ratioOperand;

  /**
   * The long nearest to the operand toward zero, and the sign of its comparison with the operand.
   */
  private final long sumOperand;

  private final int comparisonAtSumOperand;

  public CompiledCondition(MetricCondition condition) {
    this.condition = condition;
    BigDecimal operand = condition.value();
    ratioOperand = operand.doubleValue();
    sumOperand =
        operand
            .max(BigDecimal.valueOf(Long.MIN_VALUE))
            .min(BigDecimal.valueOf(Long.MAX_VALUE))
            .longValue();
    comparisonAtSumOperand = BigDecimal.valueOf(sumOperand).compareTo(operand);
  }

  public Metric getMetric() {
    return condition.metric();
  }

  public boolean acceptsSum(long sum) {
    return condition
        .operator()
        .acceptsComparison(
            sum == sumOperand ? comparisonAtSumOperand : Long.compare(sum, sumOperand));
  }

  public boolean acceptsSum(BigInteger sum) {
    return condition.acceptsSum(sum);
  }

  /** A null ratio (NaN) fails every operator. */
  public boolean acceptsRatio(double ratio) {
    return !Double.isNaN(ratio)
        && condition.operator().acceptsComparison(Double.compare(ratio, ratioOperand));
  }
}
