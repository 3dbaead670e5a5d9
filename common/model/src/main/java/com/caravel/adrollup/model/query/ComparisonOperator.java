package com.caravel.adrollup.model.query;

import java.util.Locale;

/** The operator of a {@code having} condition. */
public enum ComparisonOperator {
  GT,
  GTE,
  LT,
  LTE,
  EQ,
  NE;

  /** Returns the name used in requests, such as {@code gte}. */
  public String getOperatorName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Applies the operator to {@code comparison}, the result of {@code left.compareTo(right)}. */
  public boolean acceptsComparison(int comparison) {
    return switch (this) {
      case GT -> comparison > 0;
      case GTE -> comparison >= 0;
      case LT -> comparison < 0;
      case LTE -> comparison <= 0;
      case EQ -> comparison == 0;
      case NE -> comparison != 0;
    };
  }
}
