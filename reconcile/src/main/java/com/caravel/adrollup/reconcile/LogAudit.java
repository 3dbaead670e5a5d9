package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one group's retained log again, without the mirrors, and unites it with every replica. A
 * replica whose coverage has a batch must already hold its events, so any change is a difference.
 */
final class LogAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogAudit.class);
  private static final String DOCUMENT_KIND = "log-audit";
  private static final int FETCH_BYTES = 8 << 20;
  private static final int MAX_CONCURRENT_BATCHES = 8;

  private record Cursor(long version, Coverage audited) {}

  private final NodeEnvironment environment;
  private final DocumentStore documents;
  private final SiteGroup group;
  private final RunState run;
  private final LogClient logClient;
  private final Set<String> failedReplicas = ConcurrentHashMap.newKeySet();
  private Coverage audited = Coverage.EMPTY;

  LogAudit(NodeEnvironment environment, DocumentStore documents, SiteGroup group, RunState run) {
    this.environment = environment;
    this.documents = documents;
    this.group = group;
    this.run = run;
    logClient = new LogClient(environment.rpc());
  }

  /**
   * Audits the retained batches in folded. Unless full is set, it skips those of earlier audits.
   */
  void auditGroup(Coverage folded, boolean full) throws IOException, InterruptedException {
    byte[] document = documents.getDocument(DOCUMENT_KIND, group.name());
    Cursor cursor =
        document == null
            ? new Cursor(0, Coverage.EMPTY)
            : Json.fromBytes(ByteBuffer.wrap(document), Cursor.class);
    audited = full ? Coverage.EMPTY : cursor.audited();
    Coverage retained = Coverage.EMPTY;
    int failureCount = 0;
    for (String siteNode : group.nodes()) {
      try {
        Coverage stored =
            Futures.await(
                    Futures.composeOn(
                        environment.loop(),
                        () -> logClient.getInventory(siteNode, ReconcileProtocol.TIMEOUT_MS)))
                .stored();
        retained = retained.union(stored);
        for (var entry : stored.intersection(folded).difference(audited).asMap().entrySet()) {
          for (OffsetRange range : entry.getValue()) {
            auditRange(siteNode, entry.getKey(), range);
          }
        }
      } catch (ServiceException | CompletionException e) {
        // Any two nodes hold every acknowledged batch.
        if (++failureCount == 2) {
          run.addError(
              "The log of group=%s cannot be audited: %s".formatted(group.name(), e.getMessage()));
        }
      }
    }
    Cursor next =
        new Cursor(
            cursor.version() + 1, failureCount == 0 ? audited.intersection(retained) : audited);
    documents.putDocument(DOCUMENT_KIND, group.name(), next.version(), Json.toBytes(next));
  }

  private void auditRange(String siteNode, StreamId stream, OffsetRange range)
      throws InterruptedException {
    for (long offset = range.start(); offset < range.end(); ) {
      var request = new LogProtocol.FetchRequest(stream, offset, range.end(), FETCH_BYTES, 0);
      List<LogRecord> records =
          Futures.await(
              Futures.composeOn(
                  environment.loop(),
                  () ->
                      logClient.fetchRecords(
                          siteNode, Lane.BACKLOG, request, ReconcileProtocol.TIMEOUT_MS)));
      audited =
          records.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_BATCHES,
                      logRecord ->
                          auditBatch(
                              BatchCodec.decode(logRecord.getBatch()),
                              Coverage.of(
                                  stream, logRecord.getOffset(), logRecord.getOffset() + 1))))
              .reduce(audited, Coverage::union);
      offset = records.isEmpty() ? range.end() : records.getLast().getOffset() + 1;
    }
  }

  /** Returns position once the batch is audited. Thread-safe. */
  private Coverage auditBatch(EventBatch batch, Coverage position) {
    List<Shard> shards = environment.topology().getActiveShards();
    List<EventBatch> parts = BatchSplitter.split(batch, shards.stream().map(Shard::range).toList());
    for (int index = 0; index < shards.size(); index++) {
      var request =
          new Message<>(
              new ReconcileProtocol.UnionRequest(position), BatchCodec.encode(parts.get(index)));
      for (String replica : shards.get(index).replicas()) {
        if (parts.get(index).getRowCount() > 0 && !failedReplicas.contains(replica)) {
          uniteWithReplica(replica, request);
        }
      }
      StatementGate.checkQuorum(shards.get(index), replica -> !failedReplicas.contains(replica));
    }
    run.addLogEvents(batch.getRowCount());
    return position;
  }

  private void uniteWithReplica(String replica, Message<ReconcileProtocol.UnionRequest> request) {
    try {
      long missingCount =
          ReconcileProtocol.callReplica(environment, replica, ReconcileProtocol.UNION, request);
      if (missingCount > 0) {
        run.addDifference(
            new Difference(
                Difference.Kind.SITE_LOG,
                replica,
                "%d events of the log batch %s were missing"
                    .formatted(missingCount, request.body().requiredCoverage())));
      }
    } catch (ServiceException | CompletionException e) {
      LOGGER.warn("The log audit skips replica={}: {}", replica, e.getMessage());
      failedReplicas.add(replica);
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
