package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a top-N by late materialization. The tables of the sparse sums rank the groups by as much
 * of the order and of {@code having} as they can, and only the leading groups' other sums are
 * looked up.
 *
 * @param ranking the query on those tables, without its limit
 * @param order the sort keys in which no group is better than {@code ranking} shows
 */
record SparseTopN(
    Subquery subquery, ShardRounds rounds, SemiJoin join, Subquery ranking, RowOrder order) {
  private static final int GROWTH_FACTOR = 8;

  /** Lookups of more than this share of a round's groups skip few rows. */
  private static final int MAX_CANDIDATE_DIVISOR = 3;

  static Optional<SparseTopN> createFor(Subquery subquery, ShardRounds rounds) {
    return SemiJoin.findFor(subquery)
        .filter(_ -> subquery.scope().nonZeroSums().isEmpty())
        .map(join -> createSearch(subquery, rounds, join))
        .filter(search -> !search.order.sortKeys().isEmpty());
  }

  private static SparseTopN createSearch(Subquery subquery, ShardRounds rounds, SemiJoin join) {
    List<SortKey> totalOrder = subquery.query().getTotalOrder();
    // Without the cost of impressions, the cost per click or conversion is a lower bound. Rows with
    // revenue give none, since their retractions may be read without them.
    Metric bounded = join.sum() == Metric.CLICKS ? Metric.CPC_MICROS : Metric.CPA_MICROS;
    boolean hasBound =
        totalOrder.getFirst().equals(new SortKey(bounded, false))
            && rounds.isNonNegative(bounded)
            && !join.getSums().contains(Metric.REVENUE_MICROS);
    List<SortKey> order =
        totalOrder.stream()
            .takeWhile(
                sortKey ->
                    !(sortKey.field() instanceof Metric metric)
                        || (hasBound
                            ? metric == bounded || (SemiJoin.isSparse(metric) && !metric.isAmount())
                            : SemiJoin.isSparse(metric)))
            .toList();
    Subquery ranking =
        subquery.changeQuery(
            builder ->
                builder
                    .metrics(List.of(join.sum()))
                    .having(join.getSparseConditions())
                    .orderBy(order));
    Set<Metric> sums = ranking.query().getRequiredSums();
    sums.remove(Metric.COST_MICROS);
    return new SparseTopN(
        subquery,
        rounds,
        join,
        ranking.withNonZeroSums(sums),
        new RowOrder(subquery.query().groupBy(), order));
  }

  CompletableFuture<Optional<PartialResult>> findReport() {
    int limit = subquery.query().limit();
    return searchCandidates(
        isOrderTotal() && isRankingExact() ? limit + 1 : rounds.getFirstFetchRowCount(limit));
  }

  private CompletableFuture<Optional<PartialResult>> searchCandidates(int candidateCount) {
    int limit = subquery.query().limit();
    return rounds.continueOnPool(
        new ReportSearch(rounds, candidateCount)
            .findReport(ranking.changeQuery(builder -> builder.limit(candidateCount))),
        candidates -> {
          if (!join.isCertain() && candidates.getRowCount() <= limit) {
            return join.isOrderedBySum()
                ? rounds
                    .lookUpGroups(subquery, removeZeroGroups(candidates))
                    .thenCompose(this::addZeroGroups)
                : finishSearch(Optional.empty());
          }
          // The report's last row cannot be better than the N-th candidate.
          if (candidates.isTruncated()
              && !precedesOmittedGroups(candidates, limit - 1, candidates)) {
            return widenSearch(candidateCount);
          }
          return rounds
              .lookUpGroups(
                  selectLookupRows(),
                  isRankingExact()
                      ? candidates.selectRows(
                          ResultFinisher.findLeadingRowsWithTies(
                              ranking.query(), candidates, order.sortKeys(), limit + 1))
                      : candidates)
              .thenCompose(
                  groups -> {
                    PartialResult report = ResultFinisher.finishReport(subquery.query(), groups);
                    if (!candidates.isTruncated()
                        || (report.isTruncated()
                            && precedesOmittedGroups(report, limit - 1, candidates))) {
                      if (excludesUnrankedGroups(report)) {
                        return finishSearch(Optional.of(report));
                      }
                      return join.isOrderedBySum()
                          ? addZeroGroups(removeZeroGroups(report))
                          : finishSearch(Optional.empty());
                    }
                    int requiredRow = limit / GROWTH_FACTOR;
                    boolean mayFillReport =
                        requiredRow < report.getRowCount()
                            && precedesOmittedGroups(report, requiredRow, candidates);
                    return mayFillReport
                        ? widenSearch(candidateCount)
                        : finishSearch(Optional.empty());
                  });
        });
  }

  private PartialResult removeZeroGroups(PartialResult groups) {
    return groups.filterRows(row -> groups.getSums(join.sum()).getDouble(row) != 0);
  }

  /**
   * Adds the leading groups whose sum of {@link #join} is 0 to {@code groups}, the leading other
   * ones.
   */
  private CompletableFuture<Optional<PartialResult>> addZeroGroups(PartialResult groups) {
    ReportQuery query = subquery.query();
    List<MetricCondition> having = new ArrayList<>(query.having());
    having.add(new MetricCondition(join.sum(), ComparisonOperator.EQ, BigDecimal.ZERO));
    Subquery zeroGroups =
        subquery.changeQuery(
            builder ->
                builder
                    .having(having)
                    .orderBy(
                        query.orderBy().stream()
                            .filter(sortKey -> sortKey.field() != join.sum())
                            .toList()));
    rounds.limits.listener().recordOutcome(Shortcut.ZERO_GROUPS, true);
    return rounds.continueOnPool(
        new ReportSearch(rounds, query.limit()).findReport(zeroGroups),
        zeros -> {
          PartialResult report =
              ResultFinisher.finishReport(query, ResultMerger.mergeResults(List.of(groups, zeros)));
          return CompletableFuture.completedFuture(
              Optional.of(
                  report.withOmittedGroupCount(
                      report.getOmittedGroupCount()
                          + groups.getOmittedGroupCount()
                          + zeros.getOmittedGroupCount())));
        });
  }

  /**
   * A group that {@link #ranking} lacks has none of its sums, so any one of them may prove that.
   */
  private boolean excludesUnrankedGroups(PartialResult report) {
    return join.isCertain()
        || ranking.scope().nonZeroSums().stream()
            .anyMatch(sum -> new SemiJoin(join.query(), sum, false).provesReport(report, rounds));
  }

  /** A candidate is known to have events, so a report of only sparse sums needs no impressions. */
  private Subquery selectLookupRows() {
    Set<Metric> sums = subquery.query().getRequiredSums();
    return sums.stream().allMatch(SemiJoin::isSparse) ? subquery.withNonZeroSums(sums) : subquery;
  }

  private CompletableFuture<Optional<PartialResult>> widenSearch(int candidateCount) {
    CompletableFuture<Optional<PartialResult>> failure = finishSearch(Optional.empty());
    return (long) candidateCount * GROWTH_FACTOR <= rounds.maxFetchRowCount / MAX_CANDIDATE_DIVISOR
            && rounds.mayGuessAgain()
        ? searchCandidates(candidateCount * GROWTH_FACTOR)
        : failure;
  }

  private CompletableFuture<Optional<PartialResult>> finishSearch(Optional<PartialResult> report) {
    rounds.limits.listener().recordOutcome(Shortcut.SPARSE_SUMS, report.isPresent());
    return CompletableFuture.completedFuture(report);
  }

  private boolean precedesOmittedGroups(PartialResult groups, int row, PartialResult candidates) {
    return order.compareRows(groups, row, candidates, candidates.getRowCount() - 1) < 0;
  }

  private boolean isOrderTotal() {
    return order.sortKeys().size() == subquery.query().getTotalOrder().size();
  }

  /**
   * Returns whether every candidate satisfies {@code having}, and keeps its values in {@link
   * #order}.
   */
  private boolean isRankingExact() {
    return !ranking.query().getRequiredSums().contains(Metric.COST_MICROS)
        && subquery.query().having().stream()
            .allMatch(condition -> SemiJoin.isSparse(condition.metric()));
  }
}
