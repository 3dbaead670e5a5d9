package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the unaudited log batches among central nodes, and records those that they audit. */
record AuditCoordinator(
    NodeEnvironment environment, ReplicaClient client, DocumentStore documents, RunState run) {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditCoordinator.class);

  private static final int SHARDS_PER_NODE = 4;

  /** Audits the retained batches in folded, and reports those that it cannot read as errors. */
  void auditLogs(Coverage folded, AuditKind kind) throws IOException, InterruptedException {
    boolean full = kind == AuditKind.FULL;
    AuditProgress progress = AuditProgress.read(documents);
    Coverage selected = full ? folded : selectUnaudited(folded, progress);
    SiteLogs logs = new SiteLogs(environment, client.detector(), client.nodeTimeoutMs());
    if (full) {
      for (SiteGroup group : logs.findUnreachableGroups(_ -> true)) {
        run.addError(
            "The log of group=%s cannot be audited: fewer than two of its nodes answer"
                .formatted(group.name()));
      }
    }
    if (selected.isEmpty()) {
      return;
    }
    logs.locateBatches(selected);
    Coverage batches = logs.getRetainedCoverage().intersection(selected);
    Coverage missing = selected.difference(batches);
    Coverage unreachable = logs.selectUnreachable(missing);
    Coverage deleted = missing.difference(unreachable);
    Coverage summed =
        full || batches.isEmpty()
            ? Coverage.EMPTY
            : auditSums(batches, progress.computeCoverage().union(deleted));
    Coverage unsummed = batches.difference(summed);
    boolean isRun = full || kind == AuditKind.INCREMENTAL;
    if (!isRun || !unsummed.isEmpty()) {
      // No statement should wait for the lookups of batches that it has not read.
      recordAudited(summed);
    }
    // Once a site deletes batches first, slow lookups would void the next sums too, without end.
    if (kind == AuditKind.SUMS_ONLY || (kind == AuditKind.BACKGROUND && !deleted.isEmpty())) {
      return;
    }
    Coverage lookedUp = lookUpEvents(unsummed);
    reportUnaudited(unsummed.difference(lookedUp), "their audit failed");
    if (isRun) {
      recordResults(summed.union(lookedUp), deleted, unreachable);
    } else {
      recordAudited(lookedUp);
    }
  }

  /** Returns the audited part of unsummed. */
  private Coverage lookUpEvents(Coverage unsummed) {
    List<String> nodeNames = selectNodes();
    Queue<Coverage> results = new ConcurrentLinkedQueue<>();
    run.runInParallel(
        nodeNames,
        name ->
            results.add(
                auditSlice(
                    name, selectSlice(unsummed, nodeNames.indexOf(name), nodeNames.size()))));
    return results.stream().reduce(Coverage.EMPTY, Coverage::union);
  }

  private void recordAudited(Coverage audited) throws IOException, InterruptedException {
    if (!audited.isEmpty()) {
      AuditProgress.update(
          documents,
          progress -> progress.addResults(audited, Coverage.EMPTY, false, getCurrentTime()));
    }
  }

  /** A concurrent audit may have read the batches that are now deleted or unreachable. */
  private void recordResults(Coverage audited, Coverage deleted, Coverage unreachable)
      throws IOException, InterruptedException {
    Topology topology = environment.topology();
    AuditProgress previous =
        AuditProgress.update(
            documents,
            progress ->
                progress.addResults(
                    audited,
                    progress.selectPending(deleted, topology),
                    progress.selectPending(unreachable, topology).isEmpty(),
                    getCurrentTime()));
    reportUnaudited(
        previous.selectPending(unreachable, topology),
        "the site nodes that have them do not answer");
    if (!previous.migrating()) {
      reportUnaudited(previous.selectPending(deleted, topology), "their site has deleted them");
    }
  }

  private Timestamp getCurrentTime() {
    return new Timestamp(environment.clock().getWallTimeMs());
  }

  /** Returns the accepted part of batches. The sums of the others in unneeded are forgotten. */
  private Coverage auditSums(Coverage batches, Coverage unneeded) throws InterruptedException {
    TaskState state = new TaskState();
    try {
      new SumAudit(client)
          .auditBatches(
              batches,
              unneeded.union(environment.topology().getLostCoverage()).difference(batches),
              state);
    } finally {
      state.setProgress(1);
      run.recordAuditStatus(environment.random().nextLong(), state.getStatus());
    }
    return state.getStatus().batches();
  }

  /** An audit records a retired group's batches as deleted, although its nodes may store them. */
  private Coverage selectUnaudited(Coverage folded, AuditProgress progress) {
    Topology topology = environment.topology();
    Coverage deleted =
        progress
            .computeDeletedCoverage()
            .intersection(folded)
            .difference(topology.getLostCoverage());
    return topology.groups().stream()
        .filter(group -> group.state() == GroupState.RECOVERING)
        .map(group -> deleted.filterByGroup(group.name()))
        .reduce(progress.selectPending(folded, topology), Coverage::union);
  }

  private void reportUnaudited(Coverage batches, String reason) {
    if (!batches.isEmpty()) {
      run.addError("The log batches %s were not audited: %s".formatted(batches, reason));
    }
  }

  /**
   * Returns one of sliceCount equal parts of every range. A slice is thus about one period of all
   * sites, whose events are consecutive rows. Dividing by site would read each row many times.
   */
  static Coverage selectSlice(Coverage batches, int sliceIndex, int sliceCount) {
    Coverage slice = Coverage.EMPTY;
    for (StreamId stream : batches.getStreams()) {
      for (OffsetRange range : batches.getRanges(stream)) {
        slice =
            slice.with(
                stream,
                range.start() + range.size() * sliceIndex / sliceCount,
                range.start() + range.size() * (sliceIndex + 1) / sliceCount);
      }
    }
    return slice;
  }

  private List<String> selectNodes() {
    List<Shard> shards = environment.topology().getActiveShards();
    int configuredCount = environment.settings().get(ReconcileSettings.AUDIT_NODES);
    List<String> candidates = new ArrayList<>();
    shards.forEach(shard -> candidates.addAll(shard.replicas()));
    Collections.shuffle(candidates, environment.random());
    candidates.addFirst(environment.nodeName());
    return candidates.stream()
        .distinct()
        .limit(
            configuredCount > 0
                ? configuredCount
                : Math.ceilDiv(
                    shards.size(), client.detector().isStatementWaiting() ? 1 : SHARDS_PER_NODE))
        .toList();
  }

  /** Returns the audited part of slice. This node takes over from another one that fails. */
  private Coverage auditSlice(String nodeName, Coverage slice) throws InterruptedException {
    if (slice.isEmpty()) {
      return slice;
    }
    long taskId = environment.random().nextLong();
    TaskStatus result =
        client.runTask(
            nodeName,
            ReconcileProtocol.AUDIT,
            new ReconcileProtocol.AuditRequest(taskId, slice, client.nodeTimeoutMs()),
            status -> run.recordAuditStatus(taskId, status));
    if (result.error() == null) {
      return result.batches();
    }
    if (nodeName.equals(environment.nodeName())) {
      run.addError(result.error());
      return result.batches();
    }
    LOGGER.warn("The log audit continues without node={}: {}", nodeName, result.error());
    return result
        .batches()
        .union(auditSlice(environment.nodeName(), slice.difference(result.batches())));
  }
}
