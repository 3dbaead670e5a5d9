package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.RowPage;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Reads from a snapshot that a peer has pinned. Event loop only. */
final class PeerSession {
  private static final long INITIAL_TIMEOUT_MS = 3_000;
  private static final int MAX_RETRY_COUNT = 8;

  private final ReplicaContext context;
  private final PeerMonitor peer;
  private final long id;

  PeerSession(ReplicaContext context, PeerMonitor peer) {
    this.context = context;
    this.peer = peer;
    id = context.environment().random().nextLong();
  }

  long getId() {
    return id;
  }

  /** Calls an idempotent endpoint, with longer and longer timeouts while the peer answers polls. */
  <Q, R> CompletableFuture<Message<R>> callPeer(Endpoint<Q, R> endpoint, Q request) {
    return callPeer(endpoint, request, INITIAL_TIMEOUT_MS, 0);
  }

  /** Returns a function that reads the next page of one of the session's cursors. */
  Supplier<CompletableFuture<Message<RowPage>>> createPageReader(long snapshotId, int cursorIndex) {
    AtomicLong pageCount = new AtomicLong();
    return () ->
        callPeer(
            ReplicaProtocol.READ_ROWS,
            new ReadRowsRequest(id, snapshotId, cursorIndex, pageCount.getAndIncrement()));
  }

  /** Returns task, and keeps the session from expiring until it is done. */
  <T> CompletableFuture<T> keepOpenDuring(CompletableFuture<T> task) {
    if (!task.isDone()) {
      context.sendRequest(
          peer.getNodeName(),
          Lane.BACKLOG,
          ReplicaProtocol.EXTEND_SESSION,
          new ReplicaProtocol.SessionRequest(id),
          INITIAL_TIMEOUT_MS,
          _ -> {});
      context
          .getLoop()
          .schedule(
              ReplicaProtocol.SESSION_TIMEOUT_MS / 4,
              () -> {
                var _ = keepOpenDuring(task);
              });
    }
    return task;
  }

  /** Unpins the snapshot. */
  void close() {
    // If this request is lost, the session expires.
    context.sendRequest(
        peer.getNodeName(),
        Lane.BACKLOG,
        ReplicaProtocol.CLOSE_SESSION,
        new ReplicaProtocol.SessionRequest(id),
        INITIAL_TIMEOUT_MS,
        _ -> {});
  }

  private <Q, R> CompletableFuture<Message<R>> callPeer(
      Endpoint<Q, R> endpoint, Q request, long timeoutMs, int retryCount) {
    Lane lane = endpoint.equals(ReplicaProtocol.READ_FILE) ? Lane.FILES : Lane.BACKLOG;
    return context
        .environment()
        .rpc()
        .call(peer.getNodeName(), lane, endpoint, Message.of(request), timeoutMs)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Futures.unwrap(failure);
              // A refused connection fails at once. If it doubled the timeout, a message that was
              // lost after a few of those would stall the copy for minutes.
              long nextTimeoutMs = cause instanceof TimeoutException ? 2 * timeoutMs : timeoutMs;
              boolean alive = retryCount == 0 || peer.isReachable();
              return alive && retryCount < MAX_RETRY_COUNT && !(cause instanceof ServiceException)
                  ? callPeer(endpoint, request, nextTimeoutMs, retryCount + 1)
                  : CompletableFuture.failedFuture(failure);
            });
  }
}
