package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A sum that is 0 for most events, and that every row of a report is expected to have. Such
 * <i>sparse</i> sums are stored in small tables, from which the shards name the groups that can be
 * in the report.
 *
 * @param isCertain whether {@code having} rejects all other groups. Otherwise they sort last unless
 *     the report shows the opposite, which {@link #provesReport} checks.
 */
record SemiJoin(ReportQuery query, Metric sum, boolean isCertain) {
  /** The rarest first. */
  private static final List<Metric> SPARSE_SUMS =
      List.of(Metric.CONVERSIONS, Metric.REVENUE_MICROS, Metric.CLICKS);

  /** Returns a semi-join that reads fewer rows than {@code subquery} does. */
  static Optional<SemiJoin> findFor(Subquery subquery) {
    ReportQuery query = subquery.query();
    List<Metric> scopeSums = subquery.scope().nonZeroSums();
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
                        && query.limit() > 0
                        && !query.options().rowCount()
                        && join.findDecidingPosition() >= 0))
        .filter(
            join ->
                scopeSums.isEmpty()
                    || (scopeSums.containsAll(join.getSums())
                        && scopeSums.size() > join.getSums().size()))
        .min(
            Comparator.comparingInt(
                (SemiJoin join) -> join.isCertain ? -1 : join.findDecidingPosition()));
  }

  static boolean isSparse(Metric metric) {
    return SPARSE_SUMS.contains(metric.getNumerator())
        && (!metric.isRatio() || SPARSE_SUMS.contains(metric.getDenominator()));
  }

  /** Returns the conditions on sparse sums that {@code having} has or implies. */
  List<MetricCondition> getSparseConditions() {
    List<MetricCondition> conditions = new ArrayList<>();
    for (MetricCondition condition : query.having()) {
      if (isSparse(condition.metric())) {
        conditions.add(condition);
      } else if (condition.metric() == Metric.CTR && PartConditions.findMinimum(condition) > 1) {
        // The denominator is at least 1.
        conditions.add(
            PartConditions.requireMinimum(Metric.CLICKS, PartConditions.findMinimum(condition)));
      }
    }
    return conditions;
  }

  /** Returns {@link #sum} and the sums of {@link #getSparseConditions}. */
  Set<Metric> getSums() {
    return query.toBuilder()
        .metrics(List.of(sum))
        .having(getSparseConditions())
        .orderBy(List.of())
        .build()
        .getRequiredSums();
  }

  /** Returns true if no group whose {@link #sum} is 0 could change {@code report}. */
  boolean provesReport(PartialResult report, ShardRounds rounds) {
    if (isCertain || !report.isTruncated()) {
      return isCertain;
    }
    int lastRow = report.getRowCount() - 1;
    int position = findDecidingPosition();
    if (position < 0) {
      return false;
    }
    for (SortKey earlier : query.orderBy().subList(0, position)) {
      Metric metric = (Metric) earlier.field();
      if (report.createReader(metric).applyAsDouble(lastRow) != 0
          || !rounds.isNonNegative(metric)) {
        return false;
      }
    }
    Metric metric = (Metric) query.orderBy().get(position).field();
    double value = report.createReader(metric).applyAsDouble(lastRow);
    return metric.getNumerator() == sum ? value > 0 : !Double.isNaN(value);
  }

  /** Returns whether the sort key that puts the groups without {@link #sum} last is that sum. */
  boolean isOrderedBySum() {
    int position = findDecidingPosition();
    return position >= 0 && query.orderBy().get(position).field() == sum;
  }

  /**
   * Returns the position of the sort key that puts the groups without {@link #sum} last, or -1.
   * Only ascending metrics may precede it, since their best value, 0, is frequent.
   */
  private int findDecidingPosition() {
    for (int position = 0;
        position < query.orderBy().size()
            && query.orderBy().get(position).field() instanceof Metric metric;
        position++) {
      boolean isDescending = query.orderBy().get(position).descending();
      if ((isDescending && metric.getNumerator() == sum)
          || (metric.isRatio() && metric.getDenominator() == sum)) {
        return position;
      }
      if (isDescending || metric.getNumerator() == sum) {
        break;
      }
    }
    return -1;
  }

  private static boolean rejectsZero(MetricCondition condition, Metric sum) {
    Metric metric = condition.metric();
    return metric.getNumerator() == sum
        ? !PartConditions.acceptsZero(condition)
        : metric.isRatio() && metric.getDenominator() == sum;
  }
}
