package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryWriter;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.Headroom;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.SessionManager;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits and tracks the queries that this node coordinates. Confined to the event loop, except for
 * {@link #submitQuery}.
 */
public final class QueryCoordinator {
  private static final Logger SLOW_QUERY_LOGGER = LoggerFactory.getLogger("adrollup.slow_query");
  private static final int MAX_LOGGED_QUERY_LENGTH = 2_000;
  private static final int MIN_SLOW_QUERY_LIMIT = 8;

  private final NodeEnvironment environment;
  private final SessionManager sessions;
  private final AdmissionController admission;
  private final ConcurrencyLimiter limiter;
  private final Map<String, RunningQuery<?>> queriesById = new LinkedHashMap<>();
  private final Map<QueryOutcome, Long> countsByOutcome = new ConcurrentSkipListMap<>();

  public QueryCoordinator(
      NodeEnvironment environment, SessionManager sessions, AdmissionController admission) {
    this.environment = environment;
    this.sessions = sessions;
    this.admission = admission;
    limiter =
        new ConcurrencyLimiter(
            environment.clock(),
            Math.max(
                MIN_SLOW_QUERY_LIMIT, 2 * environment.loop().getParallelism(WorkerPool.QUERY)));
    for (QueryOutcome outcome : QueryOutcome.values()) {
      countsByOutcome.put(outcome, 0L);
    }
  }

  /**
   * Runs {@code body} on the event loop and completes {@code result}. Completing {@code result}
   * earlier stops the query.
   *
   * @param smallOnly whether to refuse the query if it costs more than {@code large_query_cost}
   */
  public <T> void submitQuery(
      ReportQuery query,
      QueryKind kind,
      boolean smallOnly,
      Function<QueryAttempt, CompletableFuture<T>> body,
      CompletableFuture<T> result) {
    ConcurrencyLimiter.Permit permit =
        kind.isBilling()
            ? limiter.tryAcquireDespiteLoad(FlowKeys.getFlowKey(query))
            : limiter.tryAcquire(
                FlowKeys.getFlowKey(query),
                kind.isBackground() || query.options().requirement().hasMinWatermark());
    if (permit == null) {
      refuseQuery(result, "too many queries are running", 0);
      return;
    }
    var _ =
        result.whenComplete(
            (_, failure) -> limiter.release(permit, QueryOutcome.classifyFailure(failure)));
    environment.loop().execute(() -> admitQuery(query, kind, smallOnly, permit, body, result));
  }

  /** The only refusal for load. Once a query has started, the replicas let it finish. */
  private <T> void admitQuery(
      ReportQuery query,
      QueryKind kind,
      boolean smallOnly,
      ConcurrencyLimiter.Permit permit,
      Function<QueryAttempt, CompletableFuture<T>> body,
      CompletableFuture<T> result) {
    limiter.recordStart(permit);
    Headroom headroom =
        kind.isBackground() || kind.isBilling()
            ? Headroom.UNLIMITED
            : sessions.computeHeadroom(permit.flowKey());
    if (headroom.anyMs() < 0) {
      refuseQuery(result, "every replica of a shard has a backlog", -headroom.anyMs());
      return;
    }
    startQuery(
        new RunningQuery<>(
            environment,
            sessions,
            query,
            kind,
            smallOnly || permit.smallOnly() || headroom.largeMs() < 0
                ? admission.getLargeCostMicros()
                : SessionOptions.NO_COST_LIMIT,
            durationMs -> limiter.hasRefusedWithin(permit, durationMs),
            body,
            result),
        result);
  }

  private void refuseQuery(CompletableFuture<?> result, String reason, long retryAfterMs) {
    countsByOutcome.merge(QueryOutcome.REFUSED, 1L, Long::sum);
    result.completeExceptionally(AdmissionErrors.createOverloadError(reason, retryAfterMs));
  }

  private void startQuery(RunningQuery<?> runningQuery, CompletableFuture<?> result) {
    String queryId = HexFormat.of().toHexDigits(environment.random().nextLong());

    queriesById.put(queryId, runningQuery);
    runningQuery.start();
    environment
        .loop()
        .haltOnFailure(
            result
                .handle((_, failure) -> QueryOutcome.classifyFailure(failure))
                .thenAcceptAsync(
                    outcome -> finishQuery(queryId, runningQuery, outcome), environment.loop()));
  }

  public List<QueryInfo> listQueries() {
    List<QueryInfo> queries = new ArrayList<>();
    queriesById.forEach(
        (id, query) ->
            queries.add(
                new QueryInfo(
                    id, query.getElapsedMs(), ReportQueryWriter.writeQuery(query.getQuery()))));
    return queries;
  }

  /** Returns false if no query with {@code queryId} is running. */
  public boolean cancelQuery(String queryId) {
    RunningQuery<?> query = queriesById.get(queryId);
    return query != null && query.failQuery(SessionErrors.createCancelledError());
  }

  public int getRunningCount() {
    return queriesById.size();
  }

  public Map<QueryOutcome, Long> getCountsByOutcome() {
    return new EnumMap<>(countsByOutcome);
  }

  private void finishQuery(String queryId, RunningQuery<?> query, QueryOutcome outcome) {
    query.releaseResources();
    queriesById.remove(queryId);

    countsByOutcome.merge(outcome, 1L, Long::sum);
    if (query.getElapsedMs()
        >= environment.settings().getMillis(QuerySettings.SLOW_QUERY_THRESHOLD)) {
      String json = ReportQueryWriter.writeQuery(query.getQuery()).toString();
      SLOW_QUERY_LOGGER.info(
          "Slow query id={} elapsedMs={} outcome={} query={}",
          queryId,
          query.getElapsedMs(),
          outcome,
          json.substring(0, Math.min(json.length(), MAX_LOGGED_QUERY_LENGTH)));
    }
  }
}
