package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.QuorumCall;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The answers of a report's nodes to one request.
 *
 * @param answerCount includes the nodes that do not store the report
 */
record ReportAnswers(List<ReportStatus> statuses, int answerCount, List<Throwable> failures) {
  /** A definition or cancellation is on this many nodes, so any such set of answers includes it. */
  private static final int QUORUM = 2;

  /**
   * Completes once every node has answered or failed, or {@code stragglerTimeoutMs} after a quorum
   * has answered with one status that {@code isSufficient}.
   */
  static <Q> CompletableFuture<ReportAnswers> callNodes(
      NodeEnvironment environment,
      List<String> nodeNames,
      Endpoint<Q, ReportProtocol.Lookup> endpoint,
      Q request,
      Predicate<ReportStatus> isSufficient,
      long stragglerTimeoutMs) {
    return Futures.composeOn(
            environment.loop(),
            () ->
                QuorumCall.callNodes(
                    environment.loop(),
                    nodeNames,
                    nodeName ->
                        environment
                            .rpc()
                            .call(
                                nodeName,
                                Lane.QUERY,
                                endpoint,
                                Message.of(request),
                                ReportProtocol.TIMEOUT_MS)
                            .thenApply(Message::body),
                    lookups ->
                        lookups.size() >= QUORUM
                            && listStatuses(lookups).stream().anyMatch(isSufficient),
                    stragglerTimeoutMs))
        .thenApply(
            call ->
                new ReportAnswers(
                    listStatuses(call.getResponses()),
                    call.getResponses().size(),
                    call.getFailures()));
  }

  /** Throws unless a quorum has answered. */
  void checkQuorum() {
    if (answerCount >= QUORUM) {
      return;
    }
    throw failures.stream()
        .filter(failure -> SessionErrors.hasCategory(failure, ErrorCategory.OVERLOADED))
        .map(ServiceException.class::cast)
        .findFirst()
        .orElseGet(
            () ->
                ServiceException.unavailable(
                    "report_unavailable",
                    "Only %d of the report's nodes answered, expected at least %d"
                        .formatted(answerCount, QUORUM),
                    ReportProtocol.RETRY_AFTER_MS));
  }

  private static List<ReportStatus> listStatuses(Map<String, ReportProtocol.Lookup> lookupsByNode) {
    return lookupsByNode.values().stream()
        .map(ReportProtocol.Lookup::status)
        .filter(Objects::nonNull)
        .toList();
  }
}
