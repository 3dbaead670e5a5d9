package com.caravel.adrollup.export.report;

import com.caravel.adrollup.export.report.ReportProtocol.Lookup;
import com.caravel.adrollup.export.report.ReportProtocol.ReportReference;
import com.caravel.adrollup.export.report.ReportProtocol.StoreRequest;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers cancellations, because the node with the run may be outside the quorum, and must stop it
 * once it is reachable. A retry retains no descriptor, which can be large, but reads it from the
 * recipient. Each recipient gets one retry at a time. Thread-safe.
 */
final class CancellationSender {
  private static final long RETRY_DELAY_MS = 1_000;

  private final NodeEnvironment environment;

  /** Each queue maps report ids to their expiresAtMs. Confined to the event loop. */
  private final Map<String, SequencedMap<String, Long>> retryQueuesByNode = new HashMap<>();

  CancellationSender(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Retries until the report expires or nodeName leaves the topology. */
  void deliverCancellation(String nodeName, ReportDefinition cancellation) {
    String reportId = cancellation.descriptor().id();
    long expiresAtMs = cancellation.descriptor().expiresAtMs();
    var _ =
        storeCancellation(nodeName, cancellation)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    enqueueRetry(nodeName, reportId, expiresAtMs);
                  }
                },
                environment.loop());
  }

  private void enqueueRetry(String nodeName, String reportId, long expiresAtMs) {
    SequencedMap<String, Long> queue = retryQueuesByNode.get(nodeName);
    if (queue == null) {
      queue = new LinkedHashMap<>();
      retryQueuesByNode.put(nodeName, queue);
      scheduleRetry(nodeName, queue, RETRY_DELAY_MS);
    }
    queue.put(reportId, expiresAtMs);
  }

  private void scheduleRetry(String nodeName, SequencedMap<String, Long> queue, long delayMs) {
    environment.loop().schedule(delayMs, () -> retryNextCancellation(nodeName, queue));
  }

  private void retryNextCancellation(String nodeName, SequencedMap<String, Long> queue) {
    long nowMs = environment.clock().getWallTimeMs();
    while (!queue.isEmpty() && queue.firstEntry().getValue() <= nowMs) {
      queue.pollFirstEntry();
    }
    Map.Entry<String, Long> entry = queue.pollFirstEntry();
    if (entry == null || environment.topology().findNode(nodeName) == null) {
      retryQueuesByNode.remove(nodeName);
      return;
    }
    var _ =
        cancelStoredReport(nodeName, entry.getKey())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    queue.putLast(entry.getKey(), entry.getValue());
                  }
                  scheduleRetry(nodeName, queue, failure == null ? 0 : RETRY_DELAY_MS);
                },
                environment.loop());
  }

  /** A node without the report has no run to stop. */
  private CompletableFuture<Message<Lookup>> cancelStoredReport(String nodeName, String reportId) {
    return callNode(nodeName, ReportProtocol.GET_STATUS, new ReportReference(reportId))
        .thenCompose(
            response -> {
              ReportStatus status = response.body().status();
              return status == null
                  ? CompletableFuture.completedFuture(response)
                  : storeCancellation(nodeName, new ReportDefinition(status.descriptor(), null));
            });
  }

  private CompletableFuture<Message<Lookup>> storeCancellation(
      String nodeName, ReportDefinition cancellation) {
    return callNode(nodeName, ReportProtocol.STORE, new StoreRequest(cancellation, null));
  }

  private <Q> CompletableFuture<Message<Lookup>> callNode(
      String nodeName, Endpoint<Q, Lookup> endpoint, Q request) {
    return environment
        .rpc()
        .call(nodeName, Lane.QUERY, endpoint, Message.of(request), ReportProtocol.TIMEOUT_MS);
  }
}
