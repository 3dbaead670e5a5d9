package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.CurrencyCheck;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryBuilder;
import com.caravel.adrollup.model.query.ReportShape;
import com.caravel.adrollup.model.query.ShiftedRange;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.ReportSummary;
import com.caravel.adrollup.query.session.ClusterSession;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Computes a report's rows, totals and comparison on the snapshots of one session. */
public record ReportComposer(ShardEngine engine, GroupOperation operation, SourcePlanner planner) {
  private static final List<Metric> COUNTS = List.of(Metric.EVENTS);

  public CompletableFuture<Report> composeReport(ReportQuery query, QueryAttempt attempt) {
    return computeRows(query.includeSkippedRows(), attempt.getSession())
        .thenCombine(
            computeSummary(query, attempt.getSession()),
            (rows, summary) ->
                new Report(
                    query,
                    ResultRow.listRows(query, rows)
                        .subList(
                            Math.min(query.options().offset(), countGroups(query, rows)),
                            rows.getRowCount()),
                    rows.isTruncated(),
                    countGroups(query, rows) + rows.getOmittedGroupCount(),
                    summary,
                    attempt.checkCompleteness(),
                    attempt.createStats(rows.getStats().plus(summary.stats())),
                    rows.estimateByteSize()));
  }

  /** Returns the number of rows of {@link #computeRows} that are not subtotals or others. */
  public static int countGroups(ReportQuery query, PartialResult rows) {
    return query.isComposite() ? new CompositeLayout(query).countGroups(rows) : rows.getRowCount();
  }

  /**
   * Checks the currencies, and computes the totals and then one unmatched time after another. Call
   * it on the event loop.
   */
  public CompletableFuture<ReportSummary> computeSummary(
      ReportQuery query, ClusterSession session) {
    if (!CurrencyCheck.needsEventCheck(query)) {
      return computeCheckedSummary(query, session);
    }
    Filter listed = new Filter.IdIn(Dimension.ADVERTISER, List.copyOf(query.currencies().keySet()));
    return hasAmounts(query, new Filter.Not(listed), session)
        .thenCompose(
            hasUnlisted ->
                hasUnlisted
                    ? hasAmounts(query, listed, session)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            isMixed -> {
              if (isMixed) {
                throw CurrencyCheck.createError(
                    query,
                    "a known currency to those of an advertiser that has none in the catalog");
              }
              return computeCheckedSummary(query, session);
            });
  }

  /** Returns whether an amount that query uses is not zero in a sum of the selected advertisers. */
  private CompletableFuture<Boolean> hasAmounts(
      ReportQuery query, Filter advertisers, ClusterSession session) {
    List<Metric> amounts = query.getRequiredSums().stream().filter(Metric::isAmount).toList();
    // The keys of a grouping that adds advertisers' amounts, if one does.
    List<GroupKey> keys =
        query.options().shape().listGroupings(query.groupBy()).stream()
            .map(ReportShape.Grouping::keys)
            .filter(grouping -> grouping.stream().noneMatch(CurrencyCheck::separatesCurrencies))
            .max(Comparator.comparingInt(List::size))
            .orElse(query.groupBy());
    ReportQuery selection =
        query.selectGrouping(keys).toBuilder()
            .filter(query.filter().and(advertisers))
            .currencies(Map.of())
            .build();
    ReportQuery totalsQuery =
        selectTotals(selection)
            .metrics(Stream.concat(COUNTS.stream(), amounts.stream()).toList())
            .build();
    return computeRows(totalsQuery, session)
        .thenCompose(
            rows -> {
              ReportRow row = ResultRow.listRows(totalsQuery, rows).getFirst();
              boolean hasTotal = hasNonZeroSum(row, amounts);
              return hasTotal
                      || !hasNonZeroSum(row, COUNTS)
                      || keys.isEmpty()
                      || keys.stream().anyMatch(CurrencyCheck::separatesCurrencies)
                  ? CompletableFuture.completedFuture(hasTotal)
                  : hasGroupAmounts(selection, amounts, session);
            });
  }

  /** Returns whether a group of query has one of amounts, whose totals are zero. */
  private CompletableFuture<Boolean> hasGroupAmounts(
      ReportQuery query, List<Metric> amounts, ClusterSession session) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (ReportQuery rangeQuery :
        query.options().comparisonRange() == null
            ? List.of(query)
            : List.of(query, ComparisonJoin.createPreviousQuery(query))) {
      for (Metric amount : amounts) {
        ReportQuery groupQuery =
            rangeQuery.toBuilder()
                .metrics(List.of(amount))
                .having(
                    List.of(new MetricCondition(amount, ComparisonOperator.NE, BigDecimal.ZERO)))
                .orderBy(List.of())
                .limit(1)
                .options(ReportOptions.DEFAULT)
                .build();
        result =
            result.thenCompose(
                isFound ->
                    isFound
                        ? CompletableFuture.completedFuture(true)
                        : gatherRows(groupQuery, session)
                            .thenApply(rows -> rows.getRowCount() > 0));
      }
    }
    return result;
  }

  private static boolean hasNonZeroSum(ReportRow row, List<Metric> metrics) {
    return Stream.concat(Stream.of(row), Stream.ofNullable(row.getPreviousSums()))
        .anyMatch(sums -> metrics.stream().anyMatch(sum -> sums.getExactSum(sum).signum() != 0));
  }

  private CompletableFuture<ReportSummary> computeCheckedSummary(
      ReportQuery query, ClusterSession session) {
    CompletableFuture<ReportSummary> totals =
        query.options().totals()
            ? computeTotals(query, session)
            : CompletableFuture.completedFuture(ReportSummary.EMPTY);
    if (query.options().comparisonRange() == null || query.getTimeGrains().isEmpty()) {
      return totals;
    }
    return engine
        .runTask(() -> listUnmatchedQueries(query))
        .thenCompose(
            unmatchedQueries -> {
              CompletableFuture<ReportSummary> summary = totals;
              for (ReportQuery unmatchedQuery : unmatchedQueries) {
                summary =
                    summary.thenCompose(
                        earlier -> addUnmatchedTime(earlier, unmatchedQuery, session));
              }
              return summary;
            });
  }

  private CompletableFuture<ReportSummary> computeTotals(
      ReportQuery query, ClusterSession session) {
    ReportQuery totalsQuery = selectTotals(query).build();
    return computeRows(totalsQuery, session)
        .thenApply(
            rows ->
                new ReportSummary(
                    ResultRow.listRows(totalsQuery, rows).getFirst(), List.of(), rows.getStats()));
  }

  private static List<ReportQuery> listUnmatchedQueries(ReportQuery query) {
    ReportQuery previousQuery = ComparisonJoin.createPreviousQuery(query);
    List<GroupKey> keys =
        query.groupBy().stream().filter(CurrencyCheck::separatesCurrencies).toList();
    return new ShiftedRange(previousQuery)
        .listUnmatchedRanges(new TimeRange(previousQuery.fromMs(), previousQuery.toMs())).stream()
            .map(
                range ->
                    selectTotals(query)
                        .range(range.fromMs(), range.toMs())
                        .groupBy(keys)
                        .options(
                            new ReportOptions(
                                CompletenessRequirement.NONE,
                                false,
                                null,
                                query.options().integersAsStrings()))
                        .build())
            .toList();
  }

  private CompletableFuture<ReportSummary> addUnmatchedTime(
      ReportSummary summary, ReportQuery query, ClusterSession session) {
    return computeRows(query, session)
        .thenApply(
            rows -> {
              // A time without events is listed once, with zeros.
              boolean isEmpty = rows.getRowCount() == 0;
              ReportQuery layout = isEmpty ? selectTotals(query).build() : query;
              List<ReportSummary.UnmatchedTime> times = new ArrayList<>(summary.unmatchedTimes());
              times.add(
                  new ReportSummary.UnmatchedTime(
                      layout,
                      isEmpty
                          ? ResultRow.listRows(PartialResult.createEmpty(layout))
                          : ResultRow.listRows(query, rows)));
              return new ReportSummary(
                  summary.totals(), times, summary.stats().plus(rows.getStats()));
            });
  }

  /** Starts the query whose single row is the totals of {@code query}. */
  private static ReportQueryBuilder selectTotals(ReportQuery query) {
    return query.selectGrouping(List.of()).toBuilder();
  }

  /** Returns the rows of {@code query}, with its comparison, before its offset is applied. */
  public CompletableFuture<PartialResult> computeRows(ReportQuery query, ClusterSession session) {
    if (query.isComposite()) {
      return new ShapeComposer(new GroupReader(this, session)).computeRows(query);
    }
    return query.options().comparisonRange() == null
        ? gatherRows(query, session)
        : planner
            .planSources(query, session)
            .thenCombine(
                planner.planSources(ComparisonJoin.createPreviousQuery(query), session),
                (current, previous) ->
                    new ComparisonJoin(engine, operation, query, current, previous))
            .thenCompose(join -> join.gatherRows(session));
  }

  private CompletableFuture<PartialResult> gatherRows(ReportQuery query, ClusterSession session) {
    return planner
        .planSources(query, session)
        .thenCompose(sources -> operation.gatherRows(query, sources, session));
  }
}
