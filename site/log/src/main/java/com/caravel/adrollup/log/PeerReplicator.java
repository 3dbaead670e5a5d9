package com.caravel.adrollup.log;

import com.caravel.adrollup.log.PeerProtocol.ReplicateRequest;
import com.caravel.adrollup.log.PeerProtocol.ReplicateResponse;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a writer's records to one peer and tracks its confirmations. Event loop only.
 *
 * <p>One request is in flight at a time and carries everything queued, which is the peer's group
 * commit. When the peer fails or its queue is full, records that no append waits for are dropped;
 * the peer copies them later as a gap.
 */
final class PeerReplicator {
  private static final int MAX_REQUEST_BYTES = 4 << 20;
  private static final long REQUEST_TIMEOUT_MS = 5_000;
  private static final long MIN_RETRY_DELAY_MS = 10;
  private static final long MAX_RETRY_DELAY_MS = 500;

  private final NodeEnvironment environment;
  private final String peerName;
  private final StreamId stream;
  private final Consumer<List<LogRecord>> confirmationListener;
  // The records of the appends in progress, and the offsets among them confirmed in this epoch.
  private final Map<Long, LogRecord> pendingRecords = new TreeMap<>();
  private final Set<Long> confirmedOffsets = new HashSet<>();
  private final NavigableMap<Long, LogRecord> queuedRecords = new TreeMap<>();
  // The queued records that no append waits for.
  private final NavigableSet<Long> finishedOffsets = new TreeSet<>();
  private long queuedBytes;
  private long epoch;
  private boolean requestInFlight;
  private int consecutiveFailureCount;
  private String lastFailure = "";
  private @Nullable Timer retryTimer;

  PeerReplicator(
      NodeEnvironment environment,
      String peerName,
      StreamId stream,
      Consumer<List<LogRecord>> confirmationListener) {
    this.environment = environment;
    this.peerName = peerName;
    this.stream = stream;
    this.confirmationListener = confirmationListener;
  }

  /** Sends record until the peer confirms it or {@link #finishAppend} is called. */
  void startAppend(LogRecord record) {
    pendingRecords.put(record.getOffset(), record);
    enqueueRecord(record);
    sendQueuedRecords();
  }

  void finishAppend(long offset) {
    pendingRecords.remove(offset);
    confirmedOffsets.remove(offset);
    if (queuedRecords.containsKey(offset)) {
      finishedOffsets.add(offset);
    }
    if (isUnavailable()
        || queuedBytes > environment.settings().get(LogSettings.MAX_PENDING_BYTES)) {
      dropFinishedRecords();
    }
  }

  boolean hasConfirmed(long offset) {
    return confirmedOffsets.contains(offset);
  }

  /** Returns whether a request and its retry have both failed, with no success since. */
  boolean isUnavailable() {
    return consecutiveFailureCount > 1;
  }

  String describeFailure() {
    return "peer=" + peerName + ": " + lastFailure;
  }

  /** Discards the peer's confirmations, past and in flight, because it may have lost its disk. */
  void incrementEpoch() {
    epoch++;
    confirmedOffsets.clear();
    pendingRecords.values().forEach(this::enqueueRecord);
    requestInFlight = false;
    consecutiveFailureCount = 0;
    retryNow();
  }

  private void enqueueRecord(LogRecord record) {
    if (queuedRecords.put(record.getOffset(), record) == null) {
      queuedBytes += record.getSizeBytes();
    }
  }

  private void dropFinishedRecords() {
    while (!finishedOffsets.isEmpty()) {
      dequeueRecord(finishedOffsets.first());
    }
  }

  private void dequeueRecord(long offset) {
    finishedOffsets.remove(offset);
    queuedBytes -= Objects.requireNonNull(queuedRecords.remove(offset)).getSizeBytes();
  }

  private void sendQueuedRecords() {
    // After a failure, an empty request probes whether the peer is available again.
    if (requestInFlight
        || retryTimer != null
        || (queuedRecords.isEmpty() && consecutiveFailureCount == 0)) {
      return;
    }
    requestInFlight = true;
    List<LogRecord> run = pollRun();
    ReplicateRequest request = new ReplicateRequest(stream, epoch);
    environment
        .loop()
        .haltOnFailure(
            environment
                .rpc()
                .call(
                    peerName,
                    Lane.FRESH,
                    PeerProtocol.REPLICATE,
                    new Message<>(request, LogRecord.encodeAll(run)),
                    REQUEST_TIMEOUT_MS)
                .handle(
                    (response, failure) -> {
                      if (failure == null) {
                        handleConfirmation(response.body(), run);
                      } else if (request.epoch() == epoch) {
                        handleFailure(Futures.unwrap(failure), run);
                      }
                      return run;
                    }));
  }

  private List<LogRecord> pollRun() {
    List<LogRecord> run = new ArrayList<>();
    long runBytes = 0;
    LogRecord record = queuedRecords.isEmpty() ? null : queuedRecords.firstEntry().getValue();
    while (record != null
        && (run.isEmpty() || runBytes + record.getSizeBytes() <= MAX_REQUEST_BYTES)) {
      dequeueRecord(record.getOffset());
      run.add(record);
      runBytes += record.getSizeBytes();
      record = queuedRecords.get(record.getOffset() + 1);
    }
    return run;
  }

  private void handleConfirmation(ReplicateResponse response, List<LogRecord> run) {
    if (response.epoch() != epoch) {
      return;
    }
    requestInFlight = false;
    consecutiveFailureCount = 0;
    List<LogRecord> confirmed = filterPending(run);
    confirmed.forEach(record -> confirmedOffsets.add(record.getOffset()));
    sendQueuedRecords();
    confirmationListener.accept(confirmed);
  }

  private void handleFailure(Throwable cause, List<LogRecord> run) {
    requestInFlight = false;
    lastFailure = Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    long delayMs =
        Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS << Math.min(consecutiveFailureCount, 10));
    consecutiveFailureCount++;
    filterPending(run).forEach(this::enqueueRecord);
    dropFinishedRecords();
    retryTimer = environment.loop().schedule(delayMs, this::retryNow);
  }

  private void retryNow() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
    sendQueuedRecords();
  }

  private List<LogRecord> filterPending(List<LogRecord> records) {
    List<LogRecord> pending = new ArrayList<>(records);
    pending.removeIf(record -> !pendingRecords.containsKey(record.getOffset()));
    return pending;
  }
}
