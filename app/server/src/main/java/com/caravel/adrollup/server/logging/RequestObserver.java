package com.caravel.adrollup.server.logging;

import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.CompletedRequest;
import com.caravel.adrollup.server.http.Route;
import com.caravel.adrollup.server.metrics.MetricRegistry;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Records each completed request in the metrics, the log and, if it is an operation, the audit log.
 */
public final class RequestObserver implements Consumer<CompletedRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestObserver.class);

  private static final long SLOW_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record ErrorKey(String route, int status, String code) {}

  private final AuditLog auditLog;
  private final AtomicLong lastLoggedIntervalIndex = new AtomicLong();
  private final Histogram durations;
  private final Map<ErrorKey, LongAdder> errorCounts = new ConcurrentHashMap<>();

  public RequestObserver(MetricRegistry metrics, AuditLog auditLog) {
    this.auditLog = auditLog;
    durations =
        metrics.addLatencyHistogram(
            "adrollup_http_request_duration_seconds",
            "Time from a request's headers to the end of its response.",
            "route",
            "status");
    metrics.addSource(
        sink ->
            errorCounts.forEach(
                (key, count) ->
                    sink.addCounter(
                        "adrollup_http_errors_total",
                        "Requests that were answered with a problem document.",
                        count,
                        "route",
                        key.route(),
                        "status",
                        String.valueOf(key.status()),
                        "code",
                        key.code())));
  }

  @Override
  public void accept(CompletedRequest request) {
    Route route = request.route();
    Principal principal = request.principal();
    // The label is the route's template, so that clients cannot create series.
    String routeLabel = route == null ? "unmatched" : route.method() + " " + route.path();
    durations
        .labelValues(routeLabel, String.valueOf(request.status()))
        .observe(request.elapsedNanos() / 1e9);
    if (!request.errorCode().isEmpty()) {
      errorCounts
          .computeIfAbsent(
              new ErrorKey(routeLabel, request.status(), request.errorCode()), _ -> new LongAdder())
          .increment();
    }
    if (route != null
        && principal != null
        && (isOperation(route, principal) || !request.auditDetails().isEmpty())) {
      auditLog.recordRequest(request, route, principal);
    }
    LOGGER
        .atLevel(shouldLogAtInfoLevel(request) ? Level.INFO : Level.DEBUG)
        .addKeyValue("subject", principal == null ? "" : principal.subject())
        .addKeyValue("request_id", request.requestId())
        .addKeyValue("status", request.status())
        .addKeyValue("code", request.errorCode())
        .addKeyValue("client_address", request.clientAddress())
        .addKeyValue("elapsed_ms", TimeUnit.NANOSECONDS.toMillis(request.elapsedNanos()))
        .log(routeLabel);
  }

  /**
   * Selects slow and failed requests, at most ten a second, so that overload does not flood the
   * log.
   */
  private boolean shouldLogAtInfoLevel(CompletedRequest request) {
    long intervalIndex = System.nanoTime() / LOG_INTERVAL_NANOS;
    return request.principal() != null
        && (request.status() >= 400 || request.elapsedNanos() >= SLOW_REQUEST_NANOS)
        && lastLoggedIntervalIndex.getAndSet(intervalIndex) != intervalIndex;
  }

  /** Refused tokens are only counted: they must not be able to fill the disk with audit entries. */
  private static boolean isOperation(Route route, Principal principal) {
    Scope scope = route.scope();
    return (scope == Scope.ADMIN || scope == Scope.SITE)
        && !route.method().equals("GET")
        && principal.hasScope(scope);
  }
}
