package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.model.query.Metric;

/**
 * Reads a metric from a group's sums in a narrow {@link SumLayout}.
 *
 * @param denominatorColumn -1 unless the metric is a ratio
 */
record MetricReader(Metric metric, SumLayout layout, int numeratorColumn, int denominatorColumn) {
  static MetricReader of(Metric metric, SumLayout layout) {
    return new MetricReader(
        metric,
        layout,
        layout.getColumn(metric.getNumerator()),
        metric.isRatio() ? layout.getColumn(metric.getDenominator()) : -1);
  }

  /** Returns a number that ascends in the requested order of the metric. */
  long readRank(long[] sums, int offset, boolean descending) {
    long value =
        denominatorColumn < 0
            ? layout.readSum(sums, offset, numeratorColumn)
            : ResultFinisher.encodeRatio(readRatio(sums, offset), descending);
    return descending ? ~value : value;
  }

  boolean satisfiesCondition(CompiledCondition condition, long[] sums, int offset) {
    return denominatorColumn < 0
        ? condition.acceptsSum(layout.readSum(sums, offset, numeratorColumn))
        : condition.acceptsRatio(readRatio(sums, offset));
  }

  private double readRatio(long[] sums, int offset) {
    return metric.computeRatio(
        (double) sums[offset + numeratorColumn], (double) sums[offset + denominatorColumn]);
  }
}
