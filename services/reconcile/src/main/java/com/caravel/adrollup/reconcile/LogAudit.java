package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a part of the site logs again, without the mirrors, and checks that each replica of its
 * shard has every event, by the hash of its body. An event that is absent is folded there: that
 * changes nothing if a better body has displaced it, and is otherwise a difference and its repair.
 */
final class LogAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogAudit.class);
  private static final int UNION_EVENT_COUNT = 1_000;

  private final NodeEnvironment environment;
  private final Coverage assigned;
  private final TaskState state;
  private final SiteLogs logs;
  private final AuditedReplicas replicas;

  LogAudit(ReplicaClient client, Coverage assigned, TaskState state) {
    environment = client.environment();
    this.assigned = assigned;
    this.state = state;
    logs = new SiteLogs(environment, client.detector(), client.nodeTimeoutMs());
    replicas = new AuditedReplicas(client, state);
  }

  /** Audits the assigned batches, and sets an error if it cannot read them all. */
  void auditBatches() throws InterruptedException {
    // After the failure of a node, its peers supply the rest of its ranges.
    Coverage remaining = assigned;
    int failureCount;
    do {
      logs.locateBatches(remaining);
      failureCount = logs.getFailureCount();
      auditWindows(logs.openReader(remaining));
      remaining = assigned.difference(state.getStatus().batches());
    } while (logs.getFailureCount() > failureCount);
    LOGGER.info(
        "Audited {} log events with {} lookups on replicas",
        state.getStatus().rowCount(),
        replicas.getLookupCount());
    if (!remaining.isEmpty()) {
      state.setError(
          "node=%s cannot read the log batches %s".formatted(environment.nodeName(), remaining));
    }
  }

  private void auditWindows(LogMerger reader) throws InterruptedException {
    for (AuditWindow window = readWindow(reader);
        !window.getCoverage().isEmpty();
        window = readWindow(reader)) {
      SortedHashes absentHashes = replicas.findAbsentBodies(window);
      Coverage unresolved =
          absentHashes.isEmpty()
              ? Coverage.EMPTY
              : mergeAbsentEvents(window.findBatches(absentHashes), absentHashes);
      state.addBatches(window.getCoverage().difference(unresolved));
      state.addRows(window.getEventCount());
      state.setProgress(
          (double) state.getStatus().batches().getBatchCount() / assigned.getBatchCount());
    }
  }

  private AuditWindow readWindow(LogMerger reader) throws InterruptedException {
    AuditWindow window = new AuditWindow(environment.topology().getActiveShards());
    while (!window.isFull()) {
      LogMerger.Chunk chunk = reader.readChunk();
      if (chunk == null) {
        break;
      }
      window.addChunk(chunk);
    }
    return window;
  }

  /**
   * Reads batches again to fold their events with absentHashes. Returns those that it cannot read.
   */
  private Coverage mergeAbsentEvents(Coverage batches, SortedHashes absentHashes)
      throws InterruptedException {
    Coverage unread = batches;
    List<Event> events = new ArrayList<>();
    Coverage sources = Coverage.EMPTY;
    LogMerger reader = logs.openReader(batches);
    for (LogMerger.Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
      for (LogRecord logRecord : chunk.records()) {
        events.addAll(absentHashes.selectRows(BatchCodec.decode(logRecord.getBatch())).toEvents());
      }
      sources = sources.union(chunk.getCoverage());
      if (events.size() >= UNION_EVENT_COUNT) {
        replicas.mergeEvents(EventBatch.of(events), sources);
        events.clear();
        sources = Coverage.EMPTY;
      }
      unread = unread.difference(chunk.getCoverage());
    }
    replicas.mergeEvents(EventBatch.of(events), sources);
    return unread;
  }
}
