package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The snapshots that one query of a {@link ReconciledView} reads.
 *
 * @param isChanging whether their rows can have changed since the view was opened
 */
public record QuerySnapshots(QueryService queries, QueryAttempt attempt, boolean isChanging) {
  /** Blocks until these snapshots have answered query. */
  Report executeQuery(ReportQuery query) throws InterruptedException {
    return Futures.await(Futures.composeOn(getLoop(), () -> queries.composeReport(query, attempt)));
  }

  /** Answers query once it has passed checks. */
  CompletableFuture<Report> composeCheckedReport(
      ReportQuery query, List<ReconciledView.QueryCheck> checks) {
    return SnapshotOperation.runTask(
        getLoop(),
        task -> getLoop().getThreads().startThread("statement-query", task),
        () -> {
          for (ReconciledView.QueryCheck check : checks) {
            check.checkQuery(query, this);
          }
          return executeQuery(query);
        });
  }

  private EventLoop getLoop() {
    return queries.getEnvironment().loop();
  }
}
