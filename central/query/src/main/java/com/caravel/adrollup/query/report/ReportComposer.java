package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.session.ClusterSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Computes a report's rows, totals and comparison on the snapshots of one session. */
public record ReportComposer(ShardEngine engine, GroupOperation operation) {
  /** Returns whether the report of {@code query} consists of several aggregations. */
  public static boolean needsMultipleCalls(ReportQuery query) {
    return query.options().totals() || query.options().comparisonRange() != null;
  }

  public CompletableFuture<Report> composeReport(ReportQuery query, QueryAttempt attempt) {
    CompletableFuture<RowSet> rowsFuture = computeRows(query, attempt.getSession());
    CompletableFuture<RowSet> totalsFuture =
        query.options().totals()
            ? computeRows(createTotalsQuery(query), attempt.getSession())
            : CompletableFuture.completedFuture(RowSet.EMPTY);
    return rowsFuture.thenCombine(
        totalsFuture,
        (rows, totals) ->
            new Report(
                query,
                rows.rows(),
                rows.truncated(),
                totals.rows().isEmpty() ? null : totals.rows().getFirst(),
                attempt.checkCompleteness(),
                attempt.createStats(rows.stats().plus(totals.stats()))));
  }

  /** Returns the query whose single row is the totals of {@code query}. */
  private static ReportQuery createTotalsQuery(ReportQuery query) {
    return query.toBuilder()
        .groupBy(List.of())
        .having(List.of())
        .orderBy(List.of())
        .limit(ReportQuery.NO_LIMIT)
        .build();
  }

  private CompletableFuture<RowSet> computeRows(ReportQuery query, ClusterSession session) {
    CompletableFuture<PartialResult> rows = operation.gatherRows(query, session);
    return query.options().comparisonRange() == null
        ? rows.thenApply(RowSet::of)
        : rows.thenCompose(
            result -> new ComparisonJoin(engine, operation, session, query, result).joinRows());
  }
}
