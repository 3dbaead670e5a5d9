package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends to this incarnation's stream, and acknowledges a batch once it is on this node's disk and
 * one peer has confirmed it in its current epoch. Event loop only.
 */
final class StreamWriter {
  private record PendingAppend(
      LogRecord record, long minEventTimeMs, long startedAtMs, CompletableFuture<Long> result) {}

  private final NodeEnvironment environment;
  private final StreamId stream;
  private final LogStore store;
  private final Map<String, PeerReplicator> replicatorsByPeer = new TreeMap<>();
  private final NavigableMap<Long, PendingAppend> pendingAppends = new TreeMap<>();
  private long nextOffset;
  // Includes the records of appends that have timed out, which stay queued while the disk stalls.
  private long unwrittenBytes;
  private boolean timeoutScheduled;
  private long acknowledgedBatchCount;
  private long acknowledgedEventCount;

  StreamWriter(
      NodeEnvironment environment, StreamId stream, List<String> peerNames, LogStore store) {
    this.environment = environment;
    this.stream = stream;
    this.store = store;
    for (String peerName : peerNames) {
      replicatorsByPeer.put(
          peerName,
          new PeerReplicator(
              environment,
              peerName,
              stream,
              records -> records.forEach(this::acknowledgeIfDurable)));
    }
  }

  /** Returns the batch's offset once it is acknowledged. A failed batch may still be mirrored. */
  CompletableFuture<Long> appendBatch(ByteBuffer batch, int eventCount, long minEventTimeMs) {
    // An expiry's barrier is final once the inventories have the floor, but a request can be
    // validated long before it gets here. Replicas would disagree on its expired events.
    if (isBeforeIngestFloor(minEventTimeMs)) {
      return CompletableFuture.failedFuture(LogErrors.createRetentionChanged(minEventTimeMs));
    }
    LogRecord record =
        LogRecord.create(
            stream, nextOffset++, environment.clock().getWallTimeMs(), eventCount, batch);
    PendingAppend append =
        new PendingAppend(
            record,
            minEventTimeMs,
            environment.clock().getMonotonicMs(),
            new CompletableFuture<>());
    pendingAppends.put(record.getOffset(), append);
    unwrittenBytes += record.getSizeBytes();
    replicatorsByPeer.values().forEach(replicator -> replicator.startAppend(record));
    environment
        .loop()
        .haltOnFailure(
            store
                .writeRecords(stream, List.of(record))
                .handle(
                    (_, failure) -> {
                      unwrittenBytes -= record.getSizeBytes();
                      if (failure == null) {
                        acknowledgeIfDurable(record);
                      } else {
                        failAppend(
                            append, LogErrors.createWriteFailed(environment.nodeName(), failure));
                      }
                      return record;
                    }));
    if (!timeoutScheduled) {
      expireAppends();
    }
    return append.result();
  }

  void incrementEpoch(String peerName) {
    Objects.requireNonNull(replicatorsByPeer.get(peerName)).incrementEpoch();
  }

  /**
   * Returns why a batch would not be acknowledged, so that clients' retries do not fill the disk.
   */
  @Nullable ServiceException findRefusal() {
    if (!isGroupActive()) {
      return LogErrors.createGroupInactive(stream.group());
    }
    long maxPendingBytes = environment.settings().get(LogSettings.MAX_PENDING_BYTES);
    if (unwrittenBytes > maxPendingBytes) {
      return LogErrors.createOverloaded(environment.nodeName(), unwrittenBytes, maxPendingBytes);
    }
    Collection<PeerReplicator> replicators = replicatorsByPeer.values();
    for (PeerReplicator replicator : replicators) {
      if (!replicator.isUnavailable()) {
        return null;
      }
    }
    return LogErrors.createNoQuorum(
        environment.nodeName(), replicators.stream().map(PeerReplicator::describeFailure).toList());
  }

  long getAcknowledgedBatchCount() {
    return acknowledgedBatchCount;
  }

  long getAcknowledgedEventCount() {
    return acknowledgedEventCount;
  }

  private void acknowledgeIfDurable(LogRecord record) {
    long offset = record.getOffset();
    PendingAppend append = pendingAppends.get(offset);
    if (append == null || !isDurable(offset)) {
      return;
    }
    // A draining group may be removed on the basis of an inventory that did not list this batch.
    if (!isGroupActive()) {
      failAppend(append, LogErrors.createGroupInactive(stream.group()));
    } else if (isBeforeIngestFloor(append.minEventTimeMs())) {
      // Likewise, the barrier may lack it.
      failAppend(append, LogErrors.createRetentionChanged(append.minEventTimeMs()));
    } else {
      acknowledgedBatchCount++;
      acknowledgedEventCount += record.getEventCount();
      finishAppend(offset);
      append.result().complete(offset);
    }
  }

  /**
   * Two peers' confirmations do not suffice: only this node knows that a confirmation is current.
   */
  private boolean isDurable(long offset) {
    return store.getStored().contains(stream, offset) && countConfirmations(offset) > 0;
  }

  private boolean isBeforeIngestFloor(long eventTimeMs) {
    return eventTimeMs < environment.settings().get(RetentionSettings.INGEST_FLOOR);
  }

  private boolean isGroupActive() {
    SiteGroup group = environment.topology().findGroup(stream.group());
    return group != null && group.acceptsWrites();
  }

  private int countConfirmations(long offset) {
    int confirmationCount = 0;
    for (PeerReplicator replicator : replicatorsByPeer.values()) {
      confirmationCount += replicator.hasConfirmed(offset) ? 1 : 0;
    }
    return confirmationCount;
  }

  private void expireAppends() {
    long timeoutMs = environment.settings().getMillis(LogSettings.APPEND_TIMEOUT);
    timeoutScheduled = false;
    while (!pendingAppends.isEmpty() && !timeoutScheduled) {
      PendingAppend oldest = pendingAppends.firstEntry().getValue();
      long remainingMs = timeoutMs - (environment.clock().getMonotonicMs() - oldest.startedAtMs());
      if (remainingMs > 0) {
        timeoutScheduled = true;
        environment.loop().schedule(remainingMs, this::expireAppends);
      } else {
        failAppend(oldest, LogErrors.createAppendTimeout(environment.nodeName(), timeoutMs));
      }
    }
  }

  private void failAppend(PendingAppend append, ServiceException error) {
    finishAppend(append.record().getOffset());
    append.result().completeExceptionally(error);
  }

  private void finishAppend(long offset) {
    pendingAppends.remove(offset);
    replicatorsByPeer.values().forEach(replicator -> replicator.finishAppend(offset));
  }
}
