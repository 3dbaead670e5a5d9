package com.caravel.adrollup.client.report;

import java.util.Locale;

/** A column of a report. */
public sealed interface ReportField {
  /** Implemented by every enum. */
  String name();

  /** Returns the name in the HTTP API. */
  default String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** A column that a report can group by. */
  sealed interface Key extends ReportField {}

  /** A dimension that the cluster's schema declares. */
  record DeclaredDimension(String name) implements Key {}

  enum Dimension implements Key {
    ADVERTISER,
    CAMPAIGN,
    AD_GROUP,
    CREATIVE,
    PUBLISHER,
    PLACEMENT,
    COUNTRY,
    REGION,
    DEVICE,
    OS,
    BROWSER,
    AD_FORMAT,
    TYPE,
    CURRENCY
  }

  enum TimeGrain implements Key {
    HOUR,
    DAY,
    WEEK,
    MONTH,
    HOUR_OF_DAY,
    DAY_OF_WEEK,
    QUARTER,
    MINUTE,
    QUARTER_HOUR,
    YEAR
  }

  /** A column that a report computes. */
  sealed interface Figure extends ReportField {}

  /** A metric that {@link ReportRequest#addMetric} defines, such as {@code clicks / events}. */
  record Formula(String name, String formula) implements Figure {}

  /** The number of a dimension's values in a row, which {@link ReportRequest#addMetric} defines. */
  record DistinctCount(String name, Key dimension) implements Figure {}

  /** An amount, a type's count or a formula that the cluster's schema declares. */
  record DeclaredMetric(String name) implements Figure {}

  enum Metric implements Figure {
    IMPRESSIONS,
    CLICKS,
    CONVERSIONS,
    COST_MICROS,
    REVENUE_MICROS,
    CTR,
    CPC_MICROS,
    CPM_MICROS,
    CPA_MICROS,
    CONVERSION_RATE,
    ROAS,
    EVENTS
  }
}
