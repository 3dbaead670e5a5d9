package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.session.ShardRequest;
import java.util.List;
import java.util.Set;

/** Reads only snapshots that passes had verified, and audits had covered, before the query. */
record VerifiedReader(
    QueryService queries,
    SnapshotOperation<SnapshotCheck, Boolean> operation,
    ViewScope scope,
    ReconciledView.Sources sources)
    implements ReconciledView.Reader {

  @Override
  public Report executeQuery(ReportQuery query, List<ReconciledView.QueryCheck> checks)
      throws InterruptedException {
    SnapshotCheck check =
        new SnapshotCheck(
            new TimeRange(query.fromMs(), query.toMs()),
            scope.getBatchesByNode().values().stream().reduce(Coverage.EMPTY, Coverage::union),
            scope.minPosition(),
            scope.minWatermarkMsByGroup(),
            scope.getExpiredDayNodes(),
            Set.copyOf(scope.responsesByNode().keySet()));
    return StatementGate.awaitQuery(
        queries.runQuery(
            query,
            QueryKind.BILLING,
            attempt ->
                operation
                    .gatherResult(new ShardRequest<>(query, check), attempt.getSession())
                    .thenCompose(
                        isVerified -> {
                          if (!isVerified) {
                            throw StatementGate.createError(
                                "the replica's rows have changed since they were verified");
                          }
                          return new QuerySnapshots(queries, attempt, false)
                              .composeCheckedReport(query, checks);
                        })));
  }

  @Override
  public ReconciledView.Sources confirmReads() {
    return sources;
  }
}
