package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.replica.ReplicaProtocol.SessionRequest;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** One copy from a snapshot that a peer has pinned. Event loop only. */
abstract sealed class Repair permits FileRepair, RowRepair {
  private static final long INITIAL_TIMEOUT_MS = 3_000;
  private static final int MAX_RETRY_COUNT = 8;

  final ReplicaContext context;
  final long sessionId;
  private final PeerMonitor source;
  private final String unit;
  private final DrainEstimator drainEstimator = new DrainEstimator();
  private Coverage coverage;
  private long completedCount;
  private long totalCount;

  Repair(ReplicaContext context, PeerMonitor source, String unit) {
    this.context = context;
    this.source = source;
    this.unit = unit;
    sessionId = context.environment().random().nextLong();
    coverage = source.getCoverage();
  }

  /** Completes with whether the store now contains the snapshot's coverage. */
  final CompletableFuture<Boolean> run() {
    return Futures.invokeSafely(this::copySnapshot)
        .whenComplete(
            (_, _) ->
                // If this request is lost, the session expires.
                context.sendRequest(
                    source.getNodeName(),
                    Lane.BACKLOG,
                    ReplicaProtocol.CLOSE_SESSION,
                    new SessionRequest(sessionId),
                    INITIAL_TIMEOUT_MS,
                    _ -> {}));
  }

  /** Returns the batches that this copy is expected to supply. */
  final Coverage getCoverage() {
    return coverage;
  }

  final ReplicaStatus.Repair createStatus() {
    return new ReplicaStatus.Repair(
        source.getNodeName(),
        unit,
        completedCount,
        totalCount,
        drainEstimator.estimateRemainingMs(
            context.getNowMs(), Math.max(0, totalCount - completedCount)));
  }

  abstract CompletableFuture<Boolean> copySnapshot();

  final void recordSnapshot(Coverage snapshotCoverage, long snapshotCount) {
    coverage = snapshotCoverage;
    totalCount += snapshotCount;
  }

  final void recordProgress(long count) {
    completedCount += count;
  }

  /** Calls an idempotent endpoint, with longer and longer timeouts while the peer is reachable. */
  final <Q, R> CompletableFuture<Message<R>> callSource(Endpoint<Q, R> endpoint, Q request) {
    return callSource(endpoint, request, INITIAL_TIMEOUT_MS, 0);
  }

  private <Q, R> CompletableFuture<Message<R>> callSource(
      Endpoint<Q, R> endpoint, Q request, long timeoutMs, int retryCount) {
    Lane lane = endpoint.equals(ReplicaProtocol.READ_FILE) ? Lane.FILES : Lane.BACKLOG;
    return context
        .environment()
        .rpc()
        .call(source.getNodeName(), lane, endpoint, Message.of(request), timeoutMs)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Futures.unwrap(failure);
              // A refused connection fails at once. If it doubled the timeout, a message that was
              // lost after a few of those would stall the copy for minutes.
              long nextTimeoutMs = cause instanceof TimeoutException ? 2 * timeoutMs : timeoutMs;
              boolean alive = retryCount == 0 || source.isReachable();
              return alive && retryCount < MAX_RETRY_COUNT && !(cause instanceof ServiceException)
                  ? callSource(endpoint, request, nextTimeoutMs, retryCount + 1)
                  : CompletableFuture.failedFuture(failure);
            });
  }
}
