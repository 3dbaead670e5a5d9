package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.SessionManager;
import com.caravel.adrollup.query.session.SessionOptions;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query from its admission to its result. It starts again if it loses a snapshot. Confined to the
 * event loop.
 */
final class RunningQuery<T> {
  private static final int MAX_ATTEMPTS = 4;

  private final NodeEnvironment environment;
  private final SessionManager sessions;
  private final ReportQuery query;
  private final SessionOptions options;
  private final Function<QueryAttempt, CompletableFuture<T>> body;
  private final CompletableFuture<T> result;
  private final long startTimeMs;
  private @Nullable ClusterSession session;
  private long topologyVersion;
  private Timer timeoutTimer = () -> {};

  RunningQuery(
      NodeEnvironment environment,
      SessionManager sessions,
      ReportQuery query,
      QueryKind kind,
      long maxCostMicros,
      Function<QueryAttempt, CompletableFuture<T>> body,
      CompletableFuture<T> result) {
    this.environment = environment;
    this.sessions = sessions;
    this.query = query;
    this.body = body;
    this.result = result;
    boolean background = kind == QueryKind.BACKGROUND;
    options =
        new SessionOptions(
            query.advertiser(),
            query.options().requirement().minWatermarkMs(),
            query.options().requirement().minPosition(),
            background,
            maxCostMicros,
            kind.hasMultipleCalls(),
            environment
                .settings()
                .getMillis(
                    background
                        ? QuerySettings.BACKGROUND_QUERY_TIMEOUT
                        : QuerySettings.QUERY_TIMEOUT));
    startTimeMs = environment.clock().getMonotonicMs();
  }

  void start() {
    timeoutTimer =
        environment
            .loop()
            .schedule(
                options.timeoutMs(),
                () ->
                    failQuery(
                        AdmissionErrors.createTimeoutError(
                            "The query exceeded its timeout of %d ms."
                                .formatted(options.timeoutMs()))));
    startAttempt(1);
  }

  boolean failQuery(Throwable failure) {
    return result.completeExceptionally(failure);
  }

  /** Stops the query's work on every node. Called once the result is complete. */
  void releaseResources() {
    timeoutTimer.cancel();
    closeSession();
  }

  ReportQuery getQuery() {
    return query;
  }

  long getElapsedMs() {
    return environment.clock().getMonotonicMs() - startTimeMs;
  }

  private void startAttempt(int attemptNumber) {
    topologyVersion = environment.topology().version();
    var _ =
        Futures.invokeSafely(
                () -> {
                  session = sessions.openSession(options);
                  if (!options.background()) {
                    session.setMergeListener(
                        new MergeTimeoutCheck(this::getElapsedMs, options.timeoutMs()));
                  }
                  return body.apply(
                      new QueryAttempt(environment, query, session, this::getElapsedMs));
                })
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    environment.loop().execute(() -> handleFailure(failure, attemptNumber));
                  }
                });
  }

  private void handleFailure(Throwable failure, int attemptNumber) {
    // The first failed call cancels the other work, whose failures are only its consequences.
    Throwable cause =
        Objects.requireNonNullElse(
            session == null ? null : session.getCloseCause(), Futures.unwrap(failure));
    boolean topologyChanged =
        environment.topology().version() != topologyVersion
            && SessionErrors.hasCategory(cause, ErrorCategory.UNAVAILABLE);
    if ((SessionErrors.isSessionLost(cause) || topologyChanged)
        && attemptNumber < MAX_ATTEMPTS
        && !result.isDone()) {
      closeSession();
      startAttempt(attemptNumber + 1);
    } else {
      failQuery(AdmissionErrors.translateFailure(cause));
    }
  }

  private void closeSession() {
    if (session != null) {
      session.close();
    }
  }
}
