package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.admission.Striping;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.SessionManager;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A query from its admission to its result. It starts again if it loses a snapshot, or turns out to
 * be large enough for all replicas. Confined to the event loop.
 */
final class RunningQuery<T> {
  private static final int MAX_ATTEMPTS = 4;

  /** Later attempts wait for a silent node, so that a slow cluster still answers. */
  private static final int MAX_HEDGED_ATTEMPTS = 2;

  /** A report that lacked memory starts again after this time, and then after twice the last. */
  private static final long MEMORY_RETRY_DELAY_MS = 100;

  private static final int MAX_MEMORY_RETRY_COUNT = 5;

  private static final long STALL_CHECK_INTERVAL_MS = 100;
  private static final long MIN_SILENCE_MS = 500;

  /** A shorter range can leave a replica without days. */
  private static final long MIN_STRIPED_RANGE_MS = Duration.ofDays(3).toMillis();

  private final NodeEnvironment environment;
  private final SessionManager sessions;
  private final ReportQuery query;

  private final QueryKind kind;

  /** Whether the query's flow was overloaded within the given last milliseconds. */
  private final LongPredicate wasOverloadedWithin;

  private final Function<QueryAttempt, CompletableFuture<T>> body;
  private final CompletableFuture<T> result;
  private final long startTimeMs;
  private SessionOptions options;
  private @Nullable ClusterSession session;
  private long topologyVersion;
  private int memoryRetryCount;
  private Timer timeoutTimer = () -> {};
  private Timer stallTimer = () -> {};

  RunningQuery(
      NodeEnvironment environment,
      SessionManager sessions,
      ReportQuery query,
      QueryKind kind,
      long maxCostMicros,
      LongPredicate wasOverloadedWithin,
      Function<QueryAttempt, CompletableFuture<T>> body,
      CompletableFuture<T> result) {
    this.environment = environment;
    this.sessions = sessions;
    this.query = query;
    this.kind = kind;
    this.wasOverloadedWithin = wasOverloadedWithin;
    this.body = body;
    this.result = result;
    boolean background = kind.isBackground();
    options =
        new SessionOptions(
            query.advertiser(),
            FlowKeys.getFlowKey(query),
            query.options().requirement().minWatermarkMs(),
            query.options().requirement().minPosition().common(),
            query.options().requirement().minPosition().additions(),
            background,
            maxCostMicros,
            kind.hasMultipleCalls(query),
            environment
                .settings()
                .getMillis(
                    background
                        ? QuerySettings.BACKGROUND_QUERY_TIMEOUT
                        : QuerySettings.QUERY_TIMEOUT),
            kind.allowsStriping() && query.toMs() - query.fromMs() >= MIN_STRIPED_RANGE_MS
                ? Striping.ON_DEMAND
                : Striping.DISABLED,
            /* revocable= */ kind.isForegroundReport());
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
                        attributeTimeout(
                            AdmissionErrors.createTimeoutError(
                                "The query exceeded its timeout of %d ms."
                                    .formatted(options.timeoutMs())))));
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
                  // A repeated attempt does not depend on the peers of this node.
                  session =
                      sessions.openSession(
                          options, kind.isForegroundReport() && attemptNumber == 1);
                  // Background work, such as a partly sent export, waits for a silent node.
                  if (attemptNumber <= MAX_HEDGED_ATTEMPTS && !options.background()) {
                    scheduleStallCheck(session, MIN_SILENCE_MS);
                  }
                  if (!options.background()) {
                    session.setMergeListener(createMergeListener());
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

  private Consumer<MergeProgress> createMergeListener() {
    MergeTimeoutCheck check = new MergeTimeoutCheck(this::getElapsedMs, options.timeoutMs());
    return progress -> {
      try {
        check.accept(progress);
      } catch (ServiceException timeout) {
        throw attributeTimeout(timeout);
      }
    };
  }

  /** Under overload, the time that a query takes says nothing about its own cost. */
  private ServiceException attributeTimeout(ServiceException timeout) {
    return !options.background() && wasOverloadedWithin.test(getElapsedMs())
        ? AdmissionErrors.createContentionError(options.timeoutMs())
        : timeout;
  }

  /**
   * No other replica has the same snapshot, so the hedge of a later call is a new attempt. It
   * discards all work, so an older query tolerates a longer silence, and a straggler for as long as
   * the work so far has taken.
   */
  private void scheduleStallCheck(ClusterSession attemptSession, long delayMs) {
    stallTimer =
        environment
            .loop()
            .schedule(
                delayMs,
                () -> {
                  scheduleStallCheck(attemptSession, STALL_CHECK_INTERVAL_MS);
                  attemptSession.closeIfStalled(
                      Math.max(MIN_SILENCE_MS, getElapsedMs() / 4),
                      Math.max(MIN_SILENCE_MS, getElapsedMs() / 2));
                });
  }

  private void handleFailure(Throwable failure, int attemptNumber) {
    // The first failed call cancels the other work, whose failures are only its consequences.
    Throwable cause =
        Objects.requireNonNullElse(
            session == null ? null : session.getCloseCause(), Futures.unwrap(failure));
    boolean mayUseOtherNodes =
        (environment.topology().version() != topologyVersion
                || (session != null && session.isForwarded() && SessionErrors.isTransient(cause)))
            && SessionErrors.hasCategory(cause, ErrorCategory.UNAVAILABLE);
    if (SessionErrors.isRestartRequest(cause) && !result.isDone()) {
      closeSession();
      startAttempt(attemptNumber);
    } else if (AdmissionErrors.isStripingRequest(cause) && !result.isDone()) {
      closeSession();
      options = options.withMultipleCalls(Striping.ENABLED);
      startAttempt(attemptNumber);
    } else if (SessionErrors.isRevocation(cause) && !result.isDone()) {
      closeSession();
      options = options.withoutRevocation();
      startAttempt(attemptNumber);
    } else if ((SessionErrors.isSessionLost(cause) || mayUseOtherNodes)
        && attemptNumber < MAX_ATTEMPTS
        && !result.isDone()) {
      closeSession();
      // A session that is revoked between two calls is lost.
      options = options.withoutRevocation();
      startAttempt(attemptNumber + 1);
    } else if (canWaitForMemory(cause)) {
      closeSession();
      stallTimer =
          environment
              .loop()
              .schedule(
                  MEMORY_RETRY_DELAY_MS << memoryRetryCount++, () -> startAttempt(attemptNumber));
    } else {
      failQuery(AdmissionErrors.translateFailure(cause));
    }
  }

  /** A waiting report holds no memory on any node, so reports cannot deadlock. */
  private boolean canWaitForMemory(Throwable cause) {
    return kind.isForegroundReport()
        && SessionErrors.hasCode(cause, MemoryQuota.EXHAUSTED)
        && memoryRetryCount < MAX_MEMORY_RETRY_COUNT
        && getElapsedMs() < options.timeoutMs() / 3
        && !result.isDone();
  }

  private void closeSession() {
    stallTimer.cancel();
    if (session != null) {
      session.close();
    }
  }
}
