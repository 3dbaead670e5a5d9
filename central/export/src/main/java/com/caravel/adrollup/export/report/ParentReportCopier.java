package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * While this node's shard has a parent, copies the definitions in its hash range from the parent's
 * replicas. Confined to the event loop.
 */
record ParentReportCopier(
    NodeEnvironment environment,
    Predicate<ReportProtocol.ListedReport> isMissing,
    Function<ReportDefinition, CompletableFuture<?>> definitionWriter) {
  private static final long MIN_DELAY_MS = 250;
  private static final long MAX_DELAY_MS = 8_000;

  void startCopying() {
    Shard shard = environment.topology().getShardOfNode(environment.nodeName());
    Shard parent = environment.topology().findParent(shard);
    if (parent != null) {
      parent.replicas().forEach(source -> copyRepeatedly(source, shard, MIN_DELAY_MS));
    }
  }

  private void copyRepeatedly(String source, Shard shard, long delayMs) {
    if (environment.topology().findParent(shard) != null) {
      var _ =
          copyDefinitions(source, shard)
              .whenComplete(
                  (_, _) ->
                      environment
                          .loop()
                          .schedule(
                              delayMs,
                              () ->
                                  copyRepeatedly(
                                      source, shard, Math.min(2 * delayMs, MAX_DELAY_MS))));
    }
  }

  private CompletableFuture<Void> copyDefinitions(String source, Shard shard) {
    return callSource(source, ReportProtocol.LIST, new Empty())
        .thenCompose(
            list -> {
              Iterator<ReportProtocol.ListedReport> missingReports =
                  list.reports().stream()
                      .filter(report -> ReportDescriptor.isStoredBy(report.id(), shard))
                      .filter(isMissing)
                      .iterator();
              return Futures.repeatWhile(
                  environment.loop(),
                  () ->
                      missingReports.hasNext()
                          ? copyDefinition(source, missingReports.next().id())
                          : CompletableFuture.completedFuture(false));
            });
  }

  /**
   * Completes with true, also if this node refuses the definition, which must not hold up the
   * others.
   */
  private CompletableFuture<Boolean> copyDefinition(String source, String reportId) {
    return callSource(
            source, ReportProtocol.READ_DEFINITION, new ReportProtocol.ReportReference(reportId))
        .thenCompose(
            definition ->
                Futures.invokeSafely(() -> definitionWriter.apply(definition).thenApply(_ -> true))
                    .exceptionally(_ -> true));
  }

  private <Q, R> CompletableFuture<R> callSource(
      String source, Endpoint<Q, R> endpoint, Q request) {
    return environment
        .rpc()
        .call(source, Lane.QUERY, endpoint, Message.of(request), ReportProtocol.TIMEOUT_MS)
        .thenApply(Message::body);
  }
}
