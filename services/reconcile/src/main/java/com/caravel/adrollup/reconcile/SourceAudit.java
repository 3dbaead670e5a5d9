package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has the log batches behind a statement's rows audited. Thread-safe; methods block. */
record SourceAudit(NodeEnvironment environment, Reconciler reconciler, StatementGate gate) {
  private static final long RUN_POLL_INTERVAL_MS = 250;
  private static final long SITE_POLL_INTERVAL_MS = 2_000;

  /** Exceeds the time by which an accepted event can be ahead of a central node's clock. */
  private static final long FUTURE_MARGIN_MS = Duration.ofHours(2).toMillis();

  /** Works like {@link #findSources}, after an audit by sums if that is necessary. */
  ReconciledView.@Nullable Sources auditSums(ViewScope scope, Map<String, Coverage> batchesByNode)
      throws IOException, InterruptedException {
    Coverage batches = batchesByNode.values().stream().reduce(Coverage.EMPTY, Coverage::union);
    CompletableFuture<?> audit =
        reconciler.readLocalAuditProgress().selectPending(batches, scope.topology()).isEmpty()
            ? CompletableFuture.allOf()
            : reconciler.startSumAudit(batches);
    while (!environment.threads().awaitCompletion(audit, SITE_POLL_INTERVAL_MS)) {
      // The polls also tell the audit which nodes it must omit.
      var _ = gate.pollReplicas(scope.topology(), List.of());
      checkNoFurtherCutOff(scope);
    }
    return findSources(scope, batchesByNode);
  }

  /** Works like {@link #auditSums}, and then waits up to timeoutMs for runs to audit the rest. */
  ReconciledView.Sources awaitAudit(
      ViewScope scope, Map<String, Coverage> batchesByNode, long timeoutMs)
      throws IOException, InterruptedException {
    ReconciledView.Sources sources = auditSums(scope, batchesByNode);
    Clock clock = environment.clock();
    long startMs = clock.getMonotonicMs();
    long nextSitePollMs = startMs;
    while (sources == null) {
      if (clock.getMonotonicMs() >= nextSitePollMs) {
        checkNoFurtherCutOff(scope);
        nextSitePollMs = clock.getMonotonicMs() + SITE_POLL_INTERVAL_MS;
      }
      ServiceException refusal = gate.startReconciliation(scope.range());
      if (clock.getMonotonicMs() - startMs >= timeoutMs) {
        throw refusal;
      }
      environment.threads().sleep(RUN_POLL_INTERVAL_MS);
      sources = findSources(scope, batchesByNode);
    }
    return sources;
  }

  /** No audit can end once a further site is cut off, so the statement must start again. */
  private void checkNoFurtherCutOff(ViewScope scope) throws IOException, InterruptedException {
    if (!scope.cutOffGroups().containsAll(gate.fetchPosition().cutOffGroups())) {
      // This spares the next coordinator the same timeout.
      var _ = gate.pollReplicas(scope.topology(), List.of());
      throw StatementGate.createError("a site was cut off during the audit of its log");
    }
  }

  /**
   * Returns the sources of a statement that has read batchesByNode, with the unreadable batches
   * that may have events of its range; or null if an audit can still read some of them.
   */
  private ReconciledView.@Nullable Sources findSources(
      ViewScope scope, Map<String, Coverage> batchesByNode)
      throws IOException, InterruptedException {
    Coverage batches = batchesByNode.values().stream().reduce(Coverage.EMPTY, Coverage::union);
    AuditProgress progress = reconciler.readAuditProgress();
    Coverage pending = progress.selectPending(batches, environment.topology());
    SiteLogs logs =
        new SiteLogs(environment, reconciler.getFailureDetector(), StatementGate.NODE_TIMEOUT_MS);
    logs.locateBatches(pending);
    if (!logs.selectUnreachable(pending).equals(pending)
        || !scope
            .cutOffGroups()
            .containsAll(
                logs.findUnreachableGroups(group -> !pending.filterByGroup(group).isEmpty()))) {
      return null;
    }
    // A backfill can have any earlier time, so only a later period is certain to be unaffected.
    List<UnauditedRange> unauditedRanges =
        Stream.concat(
                progress.listDeleted(environment.topology().getLostCoverage()).stream()
                    .filter(
                        deleted ->
                            scope.range().fromMs()
                                < Objects.requireNonNull(deleted.detectedAt()).epochMs()
                                    + FUTURE_MARGIN_MS),
                UnauditedRange.splitByGroup(pending, UnauditedRange.Reason.UNREACHABLE, null)
                    .stream())
            .toList();
    return new ReconciledView.Sources(
        ReadPosition.of(
            scope.topology().getActiveShards(),
            shard ->
                shard.replicas().stream()
                    .map(name -> batchesByNode.getOrDefault(name, Coverage.EMPTY))
                    .reduce(Coverage.EMPTY, Coverage::union)),
        unauditedRanges);
  }
}
