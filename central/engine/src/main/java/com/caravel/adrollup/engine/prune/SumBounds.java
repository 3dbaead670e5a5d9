package com.caravel.adrollup.engine.prune;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.scan.KeyConditions;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.transport.Futures;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes a top-N by a sum, descending, to which no event adds a negative amount.
 *
 * <p>A <i>marginal</i> is the query grouped by only those keys that are in one dimension group, and
 * comes from a small rollup. No group exceeds any of its marginals. A first pass reads only the
 * largest values of each marginal, and its N-th sum is a threshold. The second pass reads the other
 * groups, and leaves out the values whose marginal is below the threshold in every time bucket.
 */
final class SumBounds {
  /** A marginal is used if it reads at most this share of the query's rows, as a divisor. */
  private static final int MAX_COST_DIVISOR = 6;

  /** The first pass has room for this many times N groups, since correlated values give fewer. */
  private static final int CANDIDATE_FACTOR = 2;

  private static final int MAX_MARGINAL_ROW_COUNT = 1 << 17;

  private final Execution execution;
  private final ReportQuery query;
  private final GroupSelection selection;
  private final ScanSet allRows;

  /** The largest values of a marginal without its time keys, and the condition that it applied. */
  private record Marginal(ReportQuery query, RowCondition condition, PartialResult leadingValues) {}

  SumBounds(Execution execution, ReportQuery query, GroupSelection selection, ScanSet allRows) {
    this.execution = execution;
    this.query = query;
    this.selection = selection;
    this.allRows = allRows;
  }

  boolean isApplicable() {
    SortKey first = query.getTotalOrder().getFirst();
    return first.descending()
        && first.field() instanceof Metric metric
        && !metric.isRatio()
        && query.limit() > 0;
  }

  CompletableFuture<PartialResult> computeTopGroups() {
    return Futures.collectAll(
            query.getGroupDimensions().stream()
                .map(Dimension::getGroup)
                .distinct()
                .map(this::findMarginal)
                .toList())
        .thenCompose(
            found -> {
              List<Marginal> marginals = found.stream().flatMap(Optional::stream).toList();
              RowCondition candidates = matchCandidates(marginals);
              return candidates.getConjuncts().isEmpty()
                  ? aggregateAllRows()
                  : planRows(candidates)
                      .thenCompose(
                          rows ->
                              isSmallPart(rows)
                                  ? runPasses(marginals, candidates, rows)
                                  : aggregateAllRows());
            });
  }

  private CompletableFuture<PartialResult> runPasses(
      List<Marginal> marginals, RowCondition candidates, ScanSet candidateRows) {
    return execution
        .aggregateRows(query, selection, candidateRows)
        .thenCompose(
            top -> {
              BigInteger threshold =
                  top.isTruncated()
                      ? top.getSums(getMetric()).getBigInteger(top.getRowCount() - 1)
                      : BigInteger.ZERO;
              if (threshold.signum() <= 0) {
                return aggregateAllRows();
              }
              return Futures.collectAll(
                      marginals.stream()
                          .map(marginal -> matchValuesFrom(threshold, marginal))
                          .toList())
                  .thenCompose(
                      conditions ->
                          planRows(RowCondition.allOf(conditions).and(candidates.negate())))
                  .thenCompose(
                      rows ->
                          execution.aggregateRows(
                              requireMinimum(query, threshold), selection, rows))
                  .thenApply(
                      others ->
                          ResultFinisher.sortRows(
                              query,
                              ResultMerger.mergeResults(List.of(top, others)),
                              query.limit()))
                  .thenApply(
                      result -> result.withOmittedGroupCount(result.getOmittedGroupCount() + 1));
            });
  }

  private ReportQuery requireMinimum(ReportQuery source, BigInteger threshold) {
    MetricCondition minimum =
        new MetricCondition(getMetric(), ComparisonOperator.GTE, new BigDecimal(threshold));
    return source.toBuilder()
        .having(Stream.concat(Stream.of(minimum), source.having().stream()).toList())
        .build();
  }

  private Metric getMetric() {
    return (Metric) query.orderBy().getFirst().field();
  }

  private CompletableFuture<PartialResult> aggregateAllRows() {
    return execution.aggregateRows(query, selection, allRows);
  }

  private CompletableFuture<ScanSet> planRows(RowCondition condition) {
    return execution.planRows(query, allRows.getCondition().and(condition));
  }

  private boolean isSmallPart(ScanSet rows) {
    return rows.getRowCount() <= allRows.getRowCount() / 2;
  }

  private boolean isCheap(ScanSet rows) {
    return rows.getRowCount() <= allRows.getRowCount() / MAX_COST_DIVISOR;
  }

  /** Applies the query's filters on other dimension groups only if that is cheap. */
  private CompletableFuture<Optional<Marginal>> findMarginal(DimensionGroup group) {
    int valueCount = Math.clamp(CANDIDATE_FACTOR * (query.limit() + 1L), 1, MAX_MARGINAL_ROW_COUNT);
    ReportQuery marginalQuery =
        query.toBuilder()
            .groupBy(
                query.groupBy().stream()
                    .filter(
                        key ->
                            key instanceof DimensionKey(Dimension dimension)
                                && dimension.getGroup() == group)
                    .toList())
            .metrics(List.of(getMetric()))
            .having(List.of())
            .orderBy(query.orderBy().subList(0, 1))
            .limit(valueCount)
            .build();
    RowCondition ownFilters =
        RowCondition.allOf(
            allRows.getCondition().getConjuncts().stream()
                .filter(
                    conjunct ->
                        conjunct.getDimensions().stream()
                            .allMatch(dimension -> dimension.getGroup() == group))
                .toList());
    return execution
        .planRows(marginalQuery, allRows.getCondition())
        .thenCompose(
            rows ->
                isCheap(rows)
                    ? CompletableFuture.completedFuture(rows)
                    : execution.planRows(marginalQuery, ownFilters))
        .thenCompose(
            rows ->
                !isCheap(rows)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : execution
                        .aggregateRows(
                            marginalQuery, GroupSelection.ofLeadingGroups(valueCount), rows)
                        .thenApply(
                            values ->
                                Optional.of(
                                    new Marginal(marginalQuery, rows.getCondition(), values))));
  }

  /** Matches the values that the top groups would have if the marginals were independent. */
  private RowCondition matchCandidates(List<Marginal> marginals) {
    List<double[]> sums =
        marginals.stream()
            .map(Marginal::leadingValues)
            .map(
                values ->
                    IntStream.range(0, values.getRowCount())
                        .mapToDouble(values.getSums(getMetric())::getDouble)
                        .toArray())
            .toList();
    int[] valueCounts =
        LargestProducts.countFactors(
            sums,
            Math.ceilDiv(
                CANDIDATE_FACTOR * (query.limit() + 1L), Math.max(1, allRows.getTimeKeyCount())));
    List<RowCondition> conditions = new ArrayList<>();
    for (int index = 0; index < marginals.size(); index++) {
      PartialResult values = marginals.get(index).leadingValues();
      if (values.isTruncated() || valueCounts[index] < values.getRowCount()) {
        conditions.add(
            new KeyConditions(execution.conditions, marginals.get(index).query())
                .matchValues(values.selectRows(IntStream.range(0, valueCounts[index]).toArray())));
      }
    }
    return RowCondition.allOf(conditions);
  }

  /** Matches at least the groups whose marginal, by their time keys, reaches {@code threshold}. */
  private CompletableFuture<RowCondition> matchValuesFrom(BigInteger threshold, Marginal marginal) {
    ReportQuery boundQuery =
        requireMinimum(marginal.query(), threshold).toBuilder()
            .groupBy(
                Stream.<GroupKey>concat(
                        query.getTimeGrains().stream(), marginal.query().groupBy().stream())
                    .toList())
            .orderBy(List.of())
            .limit(ReportQuery.NO_LIMIT)
            .build();
    GroupSelection allValues =
        GroupSelection.ofHashRange(0, GroupHash.LIMIT, MAX_MARGINAL_ROW_COUNT);
    return execution
        .planRows(boundQuery, marginal.condition())
        .thenCompose(
            rows ->
                (isCheap(rows)
                        ? execution.checkNonNegative(List.of(getMetric()), rows)
                        : CompletableFuture.completedFuture(false))
                    .thenCompose(
                        isBound ->
                            !isBound
                                ? CompletableFuture.completedFuture(RowCondition.matchAll())
                                : execution
                                    .aggregateRows(boundQuery, allValues, rows)
                                    .thenApply(
                                        values ->
                                            values.isTruncated()
                                                ? RowCondition.matchAll()
                                                : new KeyConditions(
                                                        execution.conditions, boundQuery)
                                                    .matchValues(values))));
  }
}
