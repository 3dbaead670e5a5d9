package com.caravel.adrollup.model.query;

import java.math.BigDecimal;
import java.math.BigInteger;

/** One {@code having} condition. It applies to completely merged groups. */
public record MetricCondition(Metric metric, ComparisonOperator operator, BigDecimal value) {
  /** Tests a sum exactly. */
  public boolean acceptsSum(long sum) {
    return operator.acceptsComparison(BigDecimal.valueOf(sum).compareTo(value));
  }

  /** Tests a sum beyond 64 bits exactly. */
  public boolean acceptsSum(BigInteger sum) {
    return operator.acceptsComparison(new BigDecimal(sum).compareTo(value));
  }

  /** Tests a result of {@link Metric#computeRatio}. A null ratio (NaN) fails every operator. */
  public boolean acceptsRatio(double ratio) {
    return !Double.isNaN(ratio)
        && operator.acceptsComparison(Double.compare(ratio, value.doubleValue()));
  }
}
