package com.caravel.adrollup.model.query;

import java.util.List;
import java.util.Locale;

/** The exact sums, and the ratios that are computed from them after the complete merge. */
public enum Metric implements ReportField {
  IMPRESSIONS,
  CLICKS,
  CONVERSIONS,
  COST_MICROS,
  REVENUE_MICROS,
  /** The number of events of every type. */
  EVENTS,
  CTR,
  CPC_MICROS,
  CPM_MICROS,
  CPA_MICROS,
  CONVERSION_RATE,
  ROAS;

  /** The sums that are stored, which are also the default of {@code metrics}. */
  public static final List<Metric> SUMS =
      List.of(IMPRESSIONS, CLICKS, CONVERSIONS, COST_MICROS, REVENUE_MICROS);

  private final String fieldName = name().toLowerCase(Locale.ROOT);

  @Override
  public String getFieldName() {
    return fieldName;
  }

  /** Returns whether this is a sum of money. */
  public boolean isAmount() {
    return this == COST_MICROS || this == REVENUE_MICROS;
  }

  public boolean isRatio() {
    return getNumerator() != this;
  }

  /** Returns the sum in a ratio's numerator, or this metric if it is a sum. */
  public Metric getNumerator() {
    return switch (this) {
      case IMPRESSIONS, CLICKS, CONVERSIONS, COST_MICROS, REVENUE_MICROS, EVENTS -> this;
      case CTR -> CLICKS;
      case CPC_MICROS, CPM_MICROS, CPA_MICROS -> COST_MICROS;
      case CONVERSION_RATE -> CONVERSIONS;
      case ROAS -> REVENUE_MICROS;
    };
  }

  /** Returns the sum in a ratio's denominator. Throws if this metric is a sum. */
  public Metric getDenominator() {
    return switch (this) {
      case CTR, CPM_MICROS -> IMPRESSIONS;
      case CPC_MICROS, CONVERSION_RATE -> CLICKS;
      case CPA_MICROS -> CONVERSIONS;
      case ROAS -> COST_MICROS;
      case IMPRESSIONS, CLICKS, CONVERSIONS, COST_MICROS, REVENUE_MICROS, EVENTS ->
          throw new IllegalStateException("metric=" + fieldName + " is not a ratio");
    };
  }

  /**
   * Computes this ratio from its two sums. Output, {@code order_by} and {@code having} all use this
   * value.
   *
   * @return NaN, which stands for null, if {@code denominator} is zero; never negative zero
   */
  public double computeRatio(double numerator, double denominator) {
    if (denominator == 0) {
      return Double.NaN;
    }
    double scale = this == CPM_MICROS ? 1000 : 1;
    return numerator == 0 ? 0 : numerator * scale / denominator;
  }
}
