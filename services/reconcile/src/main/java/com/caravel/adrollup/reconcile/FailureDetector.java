package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when reconciliation continues without a node. It distinguishes a paused or unreachable
 * central node from a slow request by pings, which the node answers on its event loop. While a
 * statement waits, every run has its short timeout, and omits the replicas that lag. Thread-safe.
 */
final class FailureDetector {
  private static final long PING_INTERVAL_MS = 50;
  private static final long PING_TIMEOUT_MS = 2_000;
  private static final long PING_RETRY_DELAY_MS = 250;

  /** Spans the time between two attempts of a statement. */
  private static final long STATEMENT_WAIT_MS = 10_000;

  /** How long a site node's timeout shortens the wait for its next answer. */
  private static final long SITE_TIMEOUT_MEMORY_MS = 30_000;

  private final NodeEnvironment environment;

  /** When the first of each node's consecutive unanswered pings was sent. */
  private final Map<String, Long> firstPingTimesMs = new HashMap<>();

  private final Map<String, Long> siteTimeoutTimesMs = new HashMap<>();
  private final Map<String, Long> reportedTimeoutTimesMs = new HashMap<>();
  private Set<String> laggingReplicas = Set.of();
  private long statementDeadlineMs = Long.MIN_VALUE;

  FailureDetector(NodeEnvironment environment) {
    this.environment = environment;
    environment
        .rpc()
        .register(
            ReconcileProtocol.PING, (_, _) -> CompletableFuture.completedFuture(Empty.MESSAGE));
  }

  /** Records that a statement has polled this node, and what its coordinator knows of failures. */
  synchronized void recordStatementPoll(ReconcileProtocol.CheckRequest request) {
    laggingReplicas = request.laggingReplicas();
    request.timedOutSiteNodes().forEach(name -> reportedTimeoutTimesMs.put(name, getNowMs()));
    statementDeadlineMs = getNowMs() + STATEMENT_WAIT_MS;
  }

  synchronized boolean isStatementWaiting() {
    return getNowMs() < statementDeadlineMs;
  }

  /** Throws if a statement would have to wait for the catch-up of nodeName. */
  synchronized void checkNotLagging(String nodeName) {
    if (isStatementWaiting() && laggingReplicas.contains(nodeName)) {
      throw createError("node=%s lags behind its peers".formatted(nodeName));
    }
  }

  synchronized void recordSiteResponse(String siteNode, boolean timedOut) {
    if (timedOut) {
      siteTimeoutTimesMs.put(siteNode, getNowMs());
    } else {
      siteTimeoutTimesMs.remove(siteNode);
      reportedTimeoutTimesMs.remove(siteNode);
    }
  }

  /** Returns whether the last request of this node, or of a statement's coordinator, timed out. */
  synchronized boolean hasSiteNodeTimedOut(String siteNode) {
    return isRecent(siteTimeoutTimesMs.get(siteNode))
        || isRecent(reportedTimeoutTimesMs.get(siteNode));
  }

  /** Omits what other nodes have reported, so that no report outlives its cause. */
  synchronized List<String> listTimedOutSiteNodes() {
    return siteTimeoutTimesMs.keySet().stream()
        .filter(name -> isRecent(siteTimeoutTimesMs.get(name)))
        .sorted()
        .toList();
  }

  /**
   * Blocks until response completes. Callers share the pings, which continue until the node
   * answers, so an outage costs them timeoutMs only once.
   *
   * @throws ServiceException once nodeName has answered no ping for timeoutMs
   */
  <T> T awaitResponse(String nodeName, CompletableFuture<T> response, long timeoutMs)
      throws InterruptedException {
    while (!environment.threads().awaitCompletion(response, PING_INTERVAL_MS)) {
      long limitMs =
          isStatementWaiting() ? Math.min(timeoutMs, StatementGate.NODE_TIMEOUT_MS) : timeoutMs;
      if (measureUnresponsiveMs(nodeName) >= limitMs) {
        throw createError("node=%s has not answered for %d ms".formatted(nodeName, limitMs));
      }
    }
    return Futures.await(response);
  }

  /**
   * Blocks until response completes.
   *
   * @throws ServiceException if a statement waits, and has found siteNode unreachable
   */
  <T> T awaitSiteResponse(String siteNode, CompletableFuture<T> response)
      throws InterruptedException {
    while (!environment.threads().awaitCompletion(response, StatementGate.NODE_TIMEOUT_MS)) {
      if (isStatementWaiting() && hasSiteNodeTimedOut(siteNode)) {
        throw createError("node=%s has not answered a statement".formatted(siteNode));
      }
    }
    return Futures.await(response);
  }

  /** Pings the nodes whose calls are slow, so that their timeouts run concurrently. */
  void startPings(Map<String, ? extends CompletableFuture<?>> callsByNode)
      throws InterruptedException {
    CompletableFuture<?> all =
        CompletableFuture.allOf(callsByNode.values().toArray(CompletableFuture<?>[]::new));
    if (!environment.threads().awaitCompletion(all, PING_INTERVAL_MS)) {
      callsByNode.forEach(
          (nodeName, call) -> {
            if (!call.isDone()) {
              var _ = measureUnresponsiveMs(nodeName);
            }
          });
    }
  }

  private synchronized long measureUnresponsiveMs(String nodeName) {
    Long firstPingTimeMs = firstPingTimesMs.putIfAbsent(nodeName, getNowMs());
    if (firstPingTimeMs == null) {
      sendPing(nodeName);
      return 0;
    }
    return getNowMs() - firstPingTimeMs;
  }

  private void sendPing(String nodeName) {
    var _ =
        environment
            .rpc()
            .call(nodeName, Lane.CONTROL, ReconcileProtocol.PING, Empty.MESSAGE, PING_TIMEOUT_MS)
            .whenCompleteAsync(
                (_, failure) -> finishPing(nodeName, failure == null), environment.loop());
  }

  private synchronized void finishPing(String nodeName, boolean isAnswered) {
    if (isAnswered || environment.topology().findNode(nodeName) == null) {
      firstPingTimesMs.remove(nodeName);
    } else {
      environment.loop().schedule(PING_RETRY_DELAY_MS, () -> sendPing(nodeName));
    }
  }

  private boolean isRecent(@Nullable Long timeMs) {
    return timeMs != null && getNowMs() - timeMs < SITE_TIMEOUT_MEMORY_MS;
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  private static ServiceException createError(String detail) {
    return ServiceException.unavailable("node_unresponsive", detail, StatementGate.NODE_TIMEOUT_MS);
  }
}
