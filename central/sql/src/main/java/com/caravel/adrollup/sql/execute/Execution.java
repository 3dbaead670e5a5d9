package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.report.RowDemand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one run of a query. Those of a single report, or of raw events, are computed as they
 * are read. Those of several reports are computed at once, so that the statement can start again if
 * it loses its snapshot, and a slow client keeps no snapshot.
 */
public final class Execution {
  private final BoundQuery query;
  private final PlanExecutor executor;
  private final Deque<Object[]> bufferedRows = new ArrayDeque<>();
  private Cursor cursor;

  private Execution(
      BoundQuery query, List<?> parameters, ExecutionContext context, EventSource source) {
    this.query = query;
    executor = new PlanExecutor(query, parameters, context, source);
    cursor = executor.open(query.plan(), RowDemand.ALL);
    do {
      Object[] row = computeRow();
      if (row == null) {
        source.releaseSnapshot();
        break;
      }
      bufferedRows.add(executor.getEvaluator().keepRow(row));
    } while (!executor.isStreamable());
  }

  /** Computes at least the first row, so that most errors precede all rows. */
  public static Execution start(
      BoundQuery query,
      List<?> parameters,
      ExecutionContext context,
      EventSource source,
      Runnable restartAction) {
    while (true) {
      try {
        return new Execution(query, parameters, context, source);
      } catch (EventSource.SnapshotLostException _) {
        // The source bounds the number of snapshots.
        restartAction.run();
      }
    }
  }

  /** Returns the values of the next row, or null after the last. */
  public Object @Nullable [] readRow() {
    try {
      return bufferedRows.isEmpty() ? computeRow() : bufferedRows.removeFirst();
    } catch (EventSource.SnapshotLostException _) {
      throw ServiceException.unavailable(
          "session_lost", "A replica was lost after the first rows had been sent", 0);
    }
  }

  private Object @Nullable [] computeRow() {
    if (!cursor.advance()) {
      cursor = () -> false;
      return null;
    }
    executor.getReader().recordOutputRow();
    return executor.getEvaluator().evaluateAll(query.outputs());
  }
}
