package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.admission.Striping;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The first call to one shard, which selects the replica for the rest of the session. It tries the
 * next replica when one fails, stops answering probes, or is slow on a small task. A large scan on
 * a responsive node is never duplicated. Confined to the event loop.
 */
final class HedgedCall<R> {
  private static final long SMALL_TASK_DELAY_MS = 300;

  /** A large scan is not repeated because of a garbage collection pause. */
  private static final long LARGE_TASK_SILENCE_MS = 500;

  /** The result of the first replica that answered. */
  record Winner<R>(ReplicaSession session, R result) {}

  private final SessionManager manager;
  private final Queue<NodeMonitor> candidates;
  private final Function<NodeMonitor, ReplicaSession> sessionFactory;
  private final Function<ReplicaSession, CompletableFuture<R>> call;
  private final CompletableFuture<Winner<R>> winner;
  private final List<Shard> shards;
  private final Striping striping;
  private final long maxPauseMs;
  private final List<ReplicaSession> attempts = new ArrayList<>();
  private final Map<String, Throwable> failuresByNode = new TreeMap<>();
  private Timer timer = () -> {};

  /** Creates a call that completes {@code winner}, and that stops when another party does. */
  HedgedCall(
      SessionManager manager,
      List<Shard> shards,
      DayStripe stripe,
      SessionOptions options,
      List<NodeMonitor> candidates,
      Function<ReplicaSession, CompletableFuture<R>> call,
      CompletableFuture<Winner<R>> winner) {
    this.manager = manager;
    this.shards = shards;
    this.candidates = new ArrayDeque<>(candidates);
    this.sessionFactory = node -> manager.createReplicaSession(node, shards, stripe, options);
    striping = options.striping();
    maxPauseMs = ReplicaSelector.getMaxPauseMs(options);
    this.call = call;
    this.winner = winner;
  }

  void start() {
    var _ = winner.whenComplete((_, _) -> stopAttempts());
    if (!winner.isDone()) {
      scheduleHedgeCheck();
      startAttempt();
    }
  }

  private void startAttempt() {
    ReplicaSession session = sessionFactory.apply(candidates.remove());
    attempts.add(session);
    var _ =
        call.apply(session)
            .whenComplete(
                (result, failure) -> {
                  if (winner.isDone()) {
                    return;
                  }
                  attempts.remove(session);
                  if (failure == null) {
                    winner.complete(new Winner<>(session, result));
                  } else {
                    handleFailure(session, failure);
                  }
                });
  }

  private void handleFailure(ReplicaSession session, Throwable failure) {
    session.close(failure);
    if (!SessionErrors.allowsFailover(failure)) {
      winner.completeExceptionally(failure);
      return;
    }
    if (SessionErrors.hasCategory(failure, ErrorCategory.OVERLOADED)) {
      // A refusal must not wait for the timeout of a paused node.
      candidates.removeIf(candidate -> !candidate.isHealthy());
    } else if (!SessionErrors.isCorruption(failure)
        && !SessionErrors.hasCode(failure, SessionErrors.REPLICA_LAGGING)
        && !SessionErrors.hasCode(failure, SessionErrors.BATCH_MISSING)) {
      session.getNode().recordFailure();
    }
    failuresByNode.put(session.getNode().getName(), failure);
    if (!attempts.isEmpty()) {
      return;
    }
    if (!candidates.isEmpty()) {
      manager.countFailover();
      startAttempt();
    } else if (striping == Striping.ON_DEMAND
        && failuresByNode.values().stream().filter(SessionErrors::isCorruption).count() > 1) {
      // The replicas may be damaged on different days.
      winner.completeExceptionally(AdmissionErrors.createStripingRequest());
    } else {
      winner.completeExceptionally(SessionErrors.combineFailures(shards, failuresByNode));
    }
  }

  private void scheduleHedgeCheck() {
    timer =
        manager.getEnvironment().loop().schedule(NodeMonitor.PROBE_INTERVAL_MS, this::checkHedge);
  }

  private void checkHedge() {
    if (winner.isDone() || candidates.isEmpty()) {
      return;
    }
    scheduleHedgeCheck();
    boolean isStale =
        attempts.stream()
            .map(ReplicaSession::getNode)
            .anyMatch(candidates.element()::isSupersededBy);
    if (attempts.stream()
            .allMatch(attempt -> isUnresponsive(attempt) && !shouldDeferHedge(attempt.getNode()))
        || (attempts.size() == 1
            && isSlow(attempts.getFirst())
            && !isStale
            && manager.getSelector().tryAcquireHedge())) {
      manager.countHedge();
      startAttempt();
    }
  }

  private static boolean isUnresponsive(ReplicaSession attempt) {
    return attempt.getNode().isUnresponsive()
        && (!attempt.isLarge() || attempt.getNode().getSilenceMs() > LARGE_TASK_SILENCE_MS);
  }

  private static boolean isSlow(ReplicaSession attempt) {
    return !attempt.isLarge() && attempt.getRunningTimeMs() > SMALL_TASK_DELAY_MS;
  }

  /**
   * Returns whether the pause of node is short, and the next candidate's answer would be partial.
   */
  private boolean shouldDeferHedge(NodeMonitor node) {
    return node.getSilenceMs() < maxPauseMs && candidates.element().isSupersededBy(node);
  }

  private void stopAttempts() {
    timer.cancel();
    attempts.forEach(attempt -> attempt.close(SessionErrors.createCancelledError()));
  }
}
