package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A sum that is 0 for most events, and that every row of a report is expected to have. The shards
 * first name the groups with such an event, and only those groups are merged.
 *
 * @param isCertain whether {@code having} rejects all other groups. Otherwise they sort last unless
 *     the report shows the opposite, which {@link #provesReport} checks.
 */
record SemiJoin(ReportQuery query, Metric sum, boolean isCertain) {
  /** The rarest first. */
  private static final List<Metric> SPARSE_SUMS =
      List.of(Metric.CONVERSIONS, Metric.REVENUE_MICROS, Metric.CLICKS);

  static Optional<SemiJoin> findFor(ReportQuery query) {
    return SPARSE_SUMS.stream()
        .map(
            sum ->
                new SemiJoin(
                    query,
                    sum,
                    query.having().stream().anyMatch(condition -> rejectsZero(condition, sum))))
        .filter(
            join ->
                join.isCertain
                    || (query.hasLimit()
                        && !query.orderBy().isEmpty()
                        && sortsZeroLast(query.orderBy().getFirst(), join.sum)))
        .min(Comparator.comparing(join -> !join.isCertain));
  }

  /** Returns true if no group whose {@link #sum} is 0 could change {@code report}. */
  boolean provesReport(PartialResult report) {
    if (isCertain || !report.isTruncated() || report.getRowCount() == 0) {
      return isCertain;
    }
    Metric metric = (Metric) query.orderBy().getFirst().field();
    int lastRow = report.getRowCount() - 1;
    if (!metric.isRatio()) {
      return report.getSums(metric).getDouble(lastRow) > 0;
    }
    double ratio = report.getRatio(metric, lastRow);
    return metric.getDenominator() == sum ? !Double.isNaN(ratio) : ratio > 0;
  }

  private static boolean rejectsZero(MetricCondition condition, Metric sum) {
    Metric metric = condition.metric();
    if (metric.getNumerator() == sum) {
      return metric.isRatio() ? !condition.acceptsRatio(0) : !condition.acceptsSum(0);
    }
    return metric.isRatio() && metric.getDenominator() == sum;
  }

  private static boolean sortsZeroLast(SortKey sortKey, Metric sum) {
    return sortKey.field() instanceof Metric metric
        && ((sortKey.descending() && metric.getNumerator() == sum)
            || (metric.isRatio() && metric.getDenominator() == sum));
  }
}
