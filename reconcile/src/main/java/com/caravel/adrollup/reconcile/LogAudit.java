package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Reads the retained site logs again, without the mirrors, and looks every event up on each replica
 * of its shard by the hash of its body. An event that is absent is folded there: that changes
 * nothing if a better body has displaced it, and is otherwise a difference and its repair.
 */
final class LogAudit {
  private static final String DOCUMENT_KIND = "log-audit";
  private static final String DOCUMENT_NAME = "cursor";
  private static final int UNION_EVENT_COUNT = 1_000;

  private record Cursor(long version, Coverage audited) {}

  private final NodeEnvironment environment;
  private final DocumentStore documents;
  private final RunState run;
  private final LogClient logClient;
  private final AuditedReplicas replicas;

  /** The batches of each site node that has not failed. */
  private final Map<String, Coverage> storedByNode = new TreeMap<>();

  private final Set<String> groupsWithFailures = new HashSet<>();
  private Coverage audited = Coverage.EMPTY;

  LogAudit(NodeEnvironment environment, DocumentStore documents, RunState run) {
    this.environment = environment;
    this.documents = documents;
    this.run = run;
    logClient = new LogClient(environment.rpc());
    replicas = new AuditedReplicas(environment, run);
  }

  /**
   * Audits the retained batches in folded. Unless full is set, it skips those of earlier audits.
   */
  void auditLogs(Coverage folded, boolean full) throws IOException, InterruptedException {
    byte[] document = documents.getDocument(DOCUMENT_KIND, DOCUMENT_NAME);
    Cursor cursor =
        document == null
            ? new Cursor(0, Coverage.EMPTY)
            : Json.fromBytes(ByteBuffer.wrap(document), Cursor.class);
    audited = full ? Coverage.EMPTY : cursor.audited();
    fetchInventories();
    try {
      // After the failure of a node, its peers supply the rest of its ranges.
      int nodeCount;
      do {
        nodeCount = storedByNode.size();
        auditBatches(getRetainedCoverage().intersection(folded).difference(audited));
      } while (storedByNode.size() < nodeCount);
    } finally {
      Cursor next =
          new Cursor(
              cursor.version() + 1,
              groupsWithFailures.stream()
                  .map(audited::filterByGroup)
                  .reduce(audited.intersection(getRetainedCoverage()), Coverage::union));
      documents.putDocument(DOCUMENT_KIND, DOCUMENT_NAME, next.version(), Json.toBytes(next));
    }
  }

  private void fetchInventories() throws InterruptedException {
    Map<String, CompletableFuture<Inventory>> requests = new TreeMap<>();
    for (SiteGroup group : environment.topology().getReportedGroups()) {
      for (String node : group.nodes()) {
        requests.put(
            node,
            Futures.composeOn(
                environment.loop(),
                () -> logClient.getInventory(node, ReconcileProtocol.TIMEOUT_MS)));
      }
    }
    for (var request : requests.entrySet()) {
      try {
        storedByNode.put(request.getKey(), Futures.await(request.getValue()).stored());
      } catch (ServiceException | CompletionException e) {
        recordFailure(request.getKey(), e);
      }
    }
  }

  private void auditBatches(Coverage batches) throws InterruptedException {
    LogMerger reader = openReader(batches);
    for (AuditWindow window = readWindow(reader);
        !window.getCoverage().isEmpty();
        window = readWindow(reader)) {
      SortedHashes absentHashes = replicas.findAbsentBodies(window);
      Coverage unresolved =
          absentHashes.isEmpty()
              ? Coverage.EMPTY
              : uniteAbsentEvents(window.findBatches(absentHashes), absentHashes);
      audited = audited.union(window.getCoverage().difference(unresolved));
      run.recordAuditProgress(
          window.getEventCount(),
          (double) audited.intersection(batches).getBatchCount() / batches.getBatchCount());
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
  private Coverage uniteAbsentEvents(Coverage batches, SortedHashes absentHashes)
      throws InterruptedException {
    Coverage unread = batches;
    List<Event> events = new ArrayList<>();
    Coverage sources = Coverage.EMPTY;
    LogMerger reader = openReader(batches);
    for (LogMerger.Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
      for (LogRecord logRecord : chunk.records()) {
        events.addAll(absentHashes.selectRows(BatchCodec.decode(logRecord.getBatch())).toEvents());
      }
      sources = sources.union(chunk.getCoverage());
      if (events.size() >= UNION_EVENT_COUNT) {
        replicas.uniteEvents(EventBatch.of(events), sources);
        events.clear();
        sources = Coverage.EMPTY;
      }
      unread = unread.difference(chunk.getCoverage());
    }
    replicas.uniteEvents(EventBatch.of(events), sources);
    return unread;
  }

  private LogMerger openReader(Coverage batches) {
    LogMerger reader = new LogMerger(environment.loop(), logClient, this::recordFailure);
    Coverage unassigned = batches;
    for (var stored : storedByNode.entrySet()) {
      reader.addRanges(stored.getKey(), unassigned.intersection(stored.getValue()));
      unassigned = unassigned.difference(stored.getValue());
    }
    return reader;
  }

  private Coverage getRetainedCoverage() {
    return storedByNode.values().stream().reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Any two nodes of a group hold every acknowledged batch, so only a second failure is an error.
   */
  private void recordFailure(String siteNode, RuntimeException failure) {
    storedByNode.remove(siteNode);
    String group = environment.topology().getGroupOfNode(siteNode).name();
    if (!groupsWithFailures.add(group)) {
      run.addError(
          "The log of group=%s cannot be audited: %s".formatted(group, failure.getMessage()));
    }
  }
}
