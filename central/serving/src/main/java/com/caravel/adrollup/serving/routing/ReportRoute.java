package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.transport.Futures;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of a report that reads tables: its session, and how it starts again. Confined to the
 * event loop.
 *
 * @param exclusions what the next attempts avoid
 */
record ReportRoute(RoutingContext context, ClusterSession session, Exclusions exclusions) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportRoute.class);

  /** Loop time is scarcer than a worker's, but a handoff costs more than this many rows. */
  private static final int MAX_INLINE_ROW_COUNT = 256;

  /** Returns the error that starts the report again. The session's other queries may ask too. */
  ServiceException restartReport(String reason) {
    if (session.getCloseCause() == null) {
      LOGGER.debug("A report starts again: {}", reason);
      exclusions.restartCount++;
      context.state().countRestart();
    }
    ServiceException restart = SessionErrors.createRestartRequest(reason);
    session.closeTargets(restart);
    return restart;
  }

  /** Returns the error that starts the report again, because the digests of {@code days} differ. */
  ServiceException rejectDays(ReportQuery query, Collection<Long> days) {
    context.state().recordMismatch();
    if (query.advertiser() == null) {
      days.forEach(context.state()::recordUnconfirmed);
    }
    return restartReport("the shards did not confirm the tables of days=" + days);
  }

  /** Runs a {@code task} on {@code rowCount} rows. The result completes on the event loop. */
  <T> CompletableFuture<T> runTask(long rowCount, Supplier<T> task) {
    return rowCount <= MAX_INLINE_ROW_COUNT
        ? Futures.invokeSafely(() -> CompletableFuture.completedFuture(task.get()))
        : context
            .queries()
            .getEngine()
            .runJob(session.getCancellation(), session::getMergePriority, job -> job.runTask(task));
  }
}
