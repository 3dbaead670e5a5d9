package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A query session that stays open for all reads of one statement. The query service starts a new
 * attempt after it loses a snapshot, and the statement then starts again.
 */
final class StatementSnapshot implements AutoCloseable {
  private final EventLoop loop;
  private final SqlClient client;
  private final ReportQuery selection;
  private final QueryKind kind;
  private final CompletableFuture<Boolean> query;
  private volatile CompletableFuture<Lease> lease = new CompletableFuture<>();

  /** An attempt, which lasts until {@code outcome} completes. */
  private record Lease(QueryAttempt attempt, CompletableFuture<Boolean> outcome) {}

  /** {@code selection} gives the session its advertiser, fair queue and minimum watermark. */
  StatementSnapshot(QueryService queries, SqlClient client, ReportQuery selection, QueryKind kind) {
    this.client = client;
    this.selection = selection;
    this.kind = kind;
    loop = queries.getEnvironment().loop();
    query =
        queries.runQuery(
            selection,
            kind,
            attempt -> {
              Lease next = new Lease(attempt, new CompletableFuture<>());
              lease.complete(next);
              return next.outcome();
            });
  }

  /** Returns whether the session would notice a purge of the advertisers of {@code read}. */
  boolean coversAdvertisers(ReportQuery read) {
    return selection.advertiser() == null || selection.advertiser().equals(read.advertiser());
  }

  QueryKind getKind() {
    return kind;
  }

  /**
   * Runs {@code read} on the event loop. Throws SnapshotLostException if a new attempt has begun.
   */
  <T> T runRead(Function<QueryAttempt, CompletableFuture<T>> read) {
    Lease current = awaitLease();
    CompletableFuture<T> result = Futures.composeOn(loop, () -> read.apply(current.attempt()));
    Throwable failure =
        client
            .awaitResult(
                CompletableFuture.anyOf(result, query)
                    .handle((_, cause) -> Optional.ofNullable(cause)))
            .orElse(null);
    if (failure == null) {
      return result.join();
    }
    lease = new CompletableFuture<>();
    loop.execute(() -> current.outcome().completeExceptionally(failure));
    var _ = awaitLease();
    throw new EventSource.SnapshotLostException();
  }

  /** Ends the session on every node. One with a running read counts as cancelled. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          if (lease.isDone() && !lease.join().attempt().getSession().hasPendingCalls()) {
            lease.join().outcome().complete(true);
          }
          query.cancel(false);
        });
  }

  private Lease awaitLease() {
    var _ = client.awaitResult(CompletableFuture.anyOf(query, lease));
    return lease.join();
  }
}
