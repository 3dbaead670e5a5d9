package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Distinguishes a paused or unreachable central node from a slow request, by pings that the node
 * answers on its event loop. Thread-safe.
 */
final class FailureDetector {
  private static final long PING_INTERVAL_MS = 50;
  private static final long PING_TIMEOUT_MS = 60_000;

  private record Ping(long sentAtMs, CompletableFuture<?> response) {}

  private final NodeEnvironment environment;
  private final Map<String, Ping> lastPingsByNode = new HashMap<>();

  FailureDetector(NodeEnvironment environment) {
    this.environment = environment;
    environment
        .rpc()
        .register(
            ReconcileProtocol.PING, (_, _) -> CompletableFuture.completedFuture(Empty.MESSAGE));
  }

  /**
   * Blocks until response completes. Callers share the pings, so a paused node costs them
   * silenceTimeoutMs only once.
   *
   * @throws ServiceException once a ping to nodeName has been unanswered for silenceTimeoutMs
   */
  <T> T awaitResponse(String nodeName, CompletableFuture<T> response, long silenceTimeoutMs)
      throws InterruptedException {
    while (!environment.threads().awaitCompletion(response, PING_INTERVAL_MS)) {
      if (measureSilenceMs(nodeName) >= silenceTimeoutMs) {
        throw ServiceException.unavailable(
            "node_unresponsive",
            "node=%s has not answered for %d ms".formatted(nodeName, silenceTimeoutMs),
            silenceTimeoutMs);
      }
    }
    return Futures.await(response);
  }

  /** Returns the age of the unanswered ping, after sending one if there is none. */
  private synchronized long measureSilenceMs(String nodeName) {
    long nowMs = environment.clock().getMonotonicMs();
    Ping ping = lastPingsByNode.get(nodeName);
    if (ping == null || ping.response().isDone()) {
      ping =
          new Ping(
              nowMs,
              environment
                  .rpc()
                  .call(
                      nodeName,
                      Lane.CONTROL,
                      ReconcileProtocol.PING,
                      Empty.MESSAGE,
                      PING_TIMEOUT_MS));
      lastPingsByNode.put(nodeName, ping);
    }
    return nowMs - ping.sentAtMs();
  }
}
