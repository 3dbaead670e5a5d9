package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.PeerSession;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One branch of a {@link ClusterSession}: a shard, a stripe of one, or a subtree of shards.
 * Confined to the event loop.
 */
final class SessionTarget {
  private final SessionManager manager;
  private final List<Shard> shards;
  private final SessionOptions options;
  private final DayStripe stripe;
  private final Supplier<CompletableFuture<List<NodeMonitor>>> replicaRanker;
  private final CompletableFuture<ReplicaSession> selectedSession = new CompletableFuture<>();
  private boolean started;

  /** Creates a target whose first call tries the nodes of {@code replicaRanker} in order. */
  SessionTarget(
      SessionManager manager,
      List<Shard> shards,
      DayStripe stripe,
      SessionOptions options,
      Supplier<CompletableFuture<List<NodeMonitor>>> replicaRanker) {
    this.manager = manager;
    this.shards = List.copyOf(shards);
    this.options = options;
    this.stripe = stripe;
    this.replicaRanker = replicaRanker;
  }

  /** Creates a target whose calls all go to {@code session}. */
  SessionTarget(SessionManager manager, ReplicaSession session, SessionOptions options) {
    this(
        manager,
        session.getAddress().shards(),
        session.getAddress().stripe(),
        options,
        () -> CompletableFuture.completedFuture(List.of(session.getNode())));
    started = true;
    selectedSession.complete(session);
  }

  /** Throws unless a call has been answered. */
  PeerSession getAddress() {
    return selectedSession.resultNow().getAddress();
  }

  <P, R> CompletableFuture<R> callOperation(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    if (claimFirstCall()) {
      return selectReplica(session -> session.callOperation(operation, request));
    }
    return selectedSession.thenCompose(
        session ->
            session
                .callOperation(operation, request)
                .exceptionallyCompose(
                    failure -> CompletableFuture.failedFuture(translateFailure(session, failure))));
  }

  List<SnapshotWatermarks> getWatermarks() {
    return selectedSession.resultNow().getWatermarks();
  }

  void close(Throwable cause) {
    selectedSession.completeExceptionally(cause);
    if (!selectedSession.isCompletedExceptionally()) {
      selectedSession.resultNow().close(cause);
    }
  }

  /**
   * Returns the node that holds the snapshot if it has been silent for over {@code maxSilenceMs},
   * and a peer is healthy.
   */
  Optional<String> findSilentNode(long maxSilenceMs) {
    if (selectedSession.state() != Future.State.SUCCESS
        || !selectedSession.resultNow().isOpenOnNode()) {
      return Optional.empty();
    }
    NodeMonitor node = selectedSession.resultNow().getNode();
    return node.getSilenceMs() > maxSilenceMs
            && shards.getFirst().replicas().stream()
                .map(manager.getSelector()::getMonitor)
                .anyMatch(NodeMonitor::isHealthy)
        ? Optional.of(node.getName())
        : Optional.empty();
  }

  private boolean claimFirstCall() {
    boolean isFirst = !started;
    started = true;
    return isFirst;
  }

  private <R> CompletableFuture<R> selectReplica(
      Function<ReplicaSession, CompletableFuture<R>> call) {
    CompletableFuture<HedgedCall.Winner<R>> winner = new CompletableFuture<>();
    var _ =
        selectedSession.handle(
            (_, failure) -> failure != null && winner.completeExceptionally(failure));
    var _ =
        replicaRanker
            .get()
            .thenAccept(
                replicas ->
                    new HedgedCall<>(manager, shards, stripe, options, replicas, call, winner)
                        .start())
            .handle((_, failure) -> failure != null && winner.completeExceptionally(failure));
    return winner
        .whenComplete(
            (first, failure) -> {
              if (failure == null) {
                selectedSession.complete(first.session());
              } else {
                selectedSession.completeExceptionally(failure);
              }
            })
        .thenApply(HedgedCall.Winner::result);
  }

  /** No other replica has the same snapshot, so a failed later call cannot fail over. */
  private static Throwable translateFailure(ReplicaSession session, Throwable failure) {
    if (!SessionErrors.allowsFailover(failure)
        || SessionErrors.hasCategory(failure, ErrorCategory.OVERLOADED)) {
      return failure;
    }
    session.getNode().recordFailure();
    return SessionErrors.isSessionLost(failure)
        ? failure
        : SessionErrors.createSessionLostError(
            session.getNode().getName(), SessionErrors.describeFailure(failure));
  }
}
