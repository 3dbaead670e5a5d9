package com.caravel.adrollup.model.query;

/** A column of a report: a group key or a metric. */
public sealed interface ReportField permits GroupKey, Metric {
  /** Returns the name used in requests and responses, such as {@code cost_micros}. */
  String getFieldName();
}
