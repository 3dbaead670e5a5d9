package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits the log batches soon after their folds, so that a statement waits for the sums of a few
 * seconds, and a fault that voids a sum leaves few events to look up.
 *
 * <p>Every audit calls every replica. The first shard's replicas therefore take turns without an
 * election: the n-th starts an audit once none has called it for n intervals. Methods block.
 */
final class ContinuousAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuousAudit.class);

  /**
   * Failed lookups have loaded the site links, so the next attempt waits this many times as long.
   */
  private static final int FAILURE_DELAY_FACTOR = 4;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final DocumentStore documents;
  private final FailureDetector detector;
  private long earliestStartMs = Long.MIN_VALUE;

  ContinuousAudit(
      NodeEnvironment environment,
      Replica replica,
      DocumentStore documents,
      FailureDetector detector) {
    this.environment = environment;
    this.replica = replica;
    this.documents = documents;
    this.detector = detector;
  }

  /**
   * Returns the differences that it has found and repaired. For one thread only.
   *
   * @param lastAuditTimeMs when an audit last called this node, by the monotonic clock
   */
  List<Difference> auditIfDue(long lastAuditTimeMs) throws InterruptedException {
    Topology topology = environment.topology();
    int rank = topology.getActiveShards().getFirst().replicas().indexOf(environment.nodeName());
    long intervalMs = environment.settings().getMillis(ReconcileSettings.AUDIT_INTERVAL);
    long startMs = environment.clock().getMonotonicMs();
    if (rank < 0
        || startMs < earliestStartMs
        || startMs - lastAuditTimeMs < (rank + 1) * intervalMs) {
      return List.of();
    }
    RunState state = new RunState(environment, /* logsResults= */ false);
    try {
      Coverage folded;
      try (StoreSnapshot snapshot = replica.pinSnapshot()) {
        folded = snapshot.getCoverage();
      }
      if (!AuditProgress.readLocalCopy(documents).selectPending(folded, topology).isEmpty()) {
        // Without a quorum, the results could not be recorded.
        var _ = documents.readSnapshot();
        createCoordinator(state, StatementGate.SITE_TIMEOUT_MS)
            .auditLogs(folded, AuditKind.BACKGROUND);
      }
    } catch (IOException | ServiceException | CompletionException e) {
      LOGGER.debug("The background audit failed, and will be repeated", e);
    }
    long endMs = environment.clock().getMonotonicMs();
    earliestStartMs =
        state.hasFailedAudit()
            ? endMs + intervalMs + FAILURE_DELAY_FACTOR * (endMs - startMs)
            : startMs + intervalMs;
    return state.getStatus().differences();
  }

  /** Records those of batches whose sums agree as audited. Thread-safe. */
  void auditSums(Coverage batches) {
    RunState state = new RunState(environment, /* logsResults= */ false);
    state.runTask(
        coordinator -> coordinator.auditLogs(batches, AuditKind.SUMS_ONLY),
        createCoordinator(state, StatementGate.NODE_TIMEOUT_MS));
  }

  private AuditCoordinator createCoordinator(RunState state, long nodeTimeoutMs) {
    return new AuditCoordinator(
        environment, new ReplicaClient(environment, detector, nodeTimeoutMs), documents, state);
  }
}
