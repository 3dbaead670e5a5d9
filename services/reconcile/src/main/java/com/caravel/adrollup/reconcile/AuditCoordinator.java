package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the unaudited log batches among central nodes, and records those that they audit. */
record AuditCoordinator(NodeEnvironment environment, DocumentStore documents, RunState run) {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditCoordinator.class);
  private static final String DOCUMENT_KIND = "log-audit";
  private static final String DOCUMENT_NAME = "cursor";
  private static final int SHARDS_PER_NODE = 4;

  private record Cursor(long version, Coverage audited) {}

  /**
   * Audits the retained batches in folded. Unless full is set, it skips those of earlier audits.
   */
  void auditLogs(Coverage folded, boolean full) throws IOException, InterruptedException {
    byte[] document = documents.getDocument(DOCUMENT_KIND, DOCUMENT_NAME);
    Cursor cursor =
        document == null
            ? new Cursor(0, Coverage.EMPTY)
            : Json.fromBytes(ByteBuffer.wrap(document), Cursor.class);
    Coverage skipped = full ? Coverage.EMPTY : cursor.audited();
    SiteLogs logs = new SiteLogs(environment, run::addError);
    logs.fetchInventories();
    Coverage batches = logs.getRetainedCoverage().intersection(folded).difference(skipped);
    List<String> nodeNames = selectNodes();
    Queue<Coverage> results = new ConcurrentLinkedQueue<>();
    run.runInParallel(
        nodeNames,
        name ->
            results.add(
                auditSlice(name, selectSlice(batches, nodeNames.indexOf(name), nodeNames.size()))));
    Cursor next =
        new Cursor(
            cursor.version() + 1,
            logs.removeDeleted(results.stream().reduce(skipped, Coverage::union)));
    documents.putDocument(DOCUMENT_KIND, DOCUMENT_NAME, next.version(), Json.toBytes(next));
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
        .limit(configuredCount > 0 ? configuredCount : Math.ceilDiv(shards.size(), SHARDS_PER_NODE))
        .toList();
  }

  /** Returns the audited part of slice. This node takes over from another one that fails. */
  private Coverage auditSlice(String nodeName, Coverage slice) throws InterruptedException {
    if (slice.isEmpty()) {
      return slice;
    }
    long taskId = environment.random().nextLong();
    TaskStatus result =
        ReconcileProtocol.runTask(
            environment,
            nodeName,
            ReconcileProtocol.AUDIT,
            new ReconcileProtocol.AuditRequest(taskId, slice),
            status -> run.recordAuditStatus(taskId, status));
    if (result.error() == null) {
      return result.audited();
    }
    if (nodeName.equals(environment.nodeName())) {
      run.addError(result.error());
      return result.audited();
    }
    LOGGER.warn("The log audit continues without node={}: {}", nodeName, result.error());
    return result
        .audited()
        .union(auditSlice(environment.nodeName(), slice.difference(result.audited())));
  }
}
