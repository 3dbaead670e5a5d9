package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.admission.Striping;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The first call to one shard, which selects the replica for the rest of the session. It tries the
 * next replica when one fails, stops answering probes, or falls far behind the other shards. While
 * another replica may answer completely, a replica refuses the call if its own answer would be
 * partial. Confined to the event loop.
 */
final class HedgedCall<R> {
  /** Without other shards to compare with, a small task is slow after this time. */
  private static final long SMALL_TASK_DELAY_MS = 300;

  /** A shorter silence may be a collector pause, which is no reason to repeat a large scan. */
  private static final long LONG_SILENCE_MS = 500;

  /** The result of the first replica that answered. */
  record Winner<R>(ReplicaSession session, R result) {}

  private final SessionManager manager;
  private final SessionTarget.Scope scope;
  private final CallRound round;
  private final UnaryOperator<List<NodeMonitor>> ranker;
  private final List<NodeMonitor> replicas;
  private final Function<ReplicaSession, CompletableFuture<R>> call;
  private final CompletableFuture<Winner<R>> winner;
  private final List<ReplicaSession> attempts = new ArrayList<>();
  private final Map<String, Throwable> failuresByNode = new TreeMap<>();

  /** The nodes that have refused to give a partial answer. They are the last resort. */
  private final Set<String> staleNodes = new HashSet<>();

  private Timer timer = () -> {};

  /** Creates a call that completes {@code winner}, and that stops when another party does. */
  HedgedCall(
      SessionManager manager,
      SessionTarget.Scope scope,
      CallRound round,
      List<NodeMonitor> replicas,
      UnaryOperator<List<NodeMonitor>> ranker,
      Function<ReplicaSession, CompletableFuture<R>> call,
      CompletableFuture<Winner<R>> winner) {
    this.manager = manager;
    this.scope = scope;
    this.round = round;
    this.replicas = replicas;
    this.ranker = ranker;
    this.call = call;
    this.winner = winner;
  }

  void start() {
    var _ = winner.whenComplete((_, _) -> stopAttempts());
    if (!winner.isDone()) {
      manager.getRetryBudget().recordFirstCall();
      scheduleHedgeCheck();
      startAttempt(Objects.requireNonNull(selectCandidate()));
    }
  }

  /** Returns the best replica without an attempt, or null if none is worth trying now. */
  private @Nullable NodeMonitor selectCandidate() {
    boolean requiresComplete = replicas.stream().anyMatch(this::mayAnswerCompletely);
    // A refusal must not wait for the timeout of a paused node.
    boolean requiresHealthy =
        failuresByNode.values().stream()
            .anyMatch(failure -> SessionErrors.hasCategory(failure, ErrorCategory.OVERLOADED));
    for (NodeMonitor node : ranker.apply(replicas)) {
      if (!failuresByNode.containsKey(node.getName())
          && attempts.stream().noneMatch(attempt -> attempt.getNode().equals(node))
          && (!requiresComplete || mayAnswerCompletely(node))
          && (!requiresHealthy || node.isHealthy())) {
        return node;
      }
    }
    return null;
  }

  private boolean mayAnswerCompletely(NodeMonitor node) {
    return !staleNodes.contains(node.getName())
        && !failuresByNode.containsKey(node.getName())
        && node.mayAnswerCompletely(ReplicaSelector.getMaxPauseMs(scope.options()));
  }

  private void startAttempt(NodeMonitor node) {
    ReplicaSession session = manager.createReplicaSession(node, scope);
    if (replicas.stream().anyMatch(peer -> !peer.equals(node) && mayAnswerCompletely(peer))) {
      session.requireCompleteSnapshot();
    }
    attempts.add(session);
    var _ =
        call.apply(session)
            .whenComplete(
                (result, failure) -> {
                  if (winner.isDone()) {
                    return;
                  }
                  if (failure == null) {
                    recordDurations(session);
                    attempts.remove(session);
                    winner.complete(new Winner<>(session, result));
                  } else {
                    attempts.remove(session);
                    handleFailure(session, failure);
                  }
                });
  }

  /** An attempt that started after {@code answered} has not had the time to show its speed. */
  private void recordDurations(ReplicaSession answered) {
    attempts.subList(0, attempts.indexOf(answered)).forEach(round::recordOvertakenAttempt);
    round.recordServiceTime(answered);
  }

  private void handleFailure(ReplicaSession session, Throwable failure) {
    session.close(failure);
    if (!SessionErrors.allowsFailover(failure)) {
      winner.completeExceptionally(failure);
      return;
    }
    NodeMonitor node = session.getNode();
    if (SessionErrors.hasCode(failure, SessionErrors.REPLICA_STALE)) {
      staleNodes.add(node.getName());
    } else {
      failuresByNode.put(node.getName(), failure);
      if (SessionErrors.isNodeFailure(failure)) {
        node.recordFailure();
      }
    }
    if (!attempts.isEmpty()) {
      return;
    }
    NodeMonitor candidate = selectCandidate();
    if (candidate != null) {
      manager.countFailover();
      manager.getRetryBudget().recordRequiredRetry();
      startAttempt(candidate);
    } else if (scope.options().striping() == Striping.ON_DEMAND
        && failuresByNode.values().stream().filter(SessionErrors::isCorruption).count() > 1) {
      // The replicas may be damaged on different days.
      winner.completeExceptionally(AdmissionErrors.createStripingRequest());
    } else {
      winner.completeExceptionally(SessionErrors.combineFailures(scope.shards(), failuresByNode));
    }
  }

  private void scheduleHedgeCheck() {
    timer =
        manager.getEnvironment().loop().schedule(NodeMonitor.PROBE_INTERVAL_MS, this::checkHedge);
  }

  private void checkHedge() {
    if (winner.isDone()) {
      return;
    }
    scheduleHedgeCheck();
    boolean isRequired =
        attempts.stream()
            .allMatch(attempt -> attempt.getNode().getUnresponsiveMs() >= LONG_SILENCE_MS);
    boolean isSilent = attempts.stream().allMatch(HedgedCall::isSilent);
    boolean mayBeSlow =
        attempts.size() == 1 && (round.getCallCount() == 1 || round.getMedianMs() >= 0);
    if (!isRequired && !isSilent && !mayBeSlow) {
      return;
    }
    NodeMonitor candidate = selectCandidate();
    if (candidate == null
        || attempts.stream().anyMatch(attempt -> isWorthWaitingFor(attempt, candidate))) {
      return;
    }
    if (isRequired) {
      manager.getRetryBudget().recordRequiredRetry();
    } else if (!(isSilent || isSlow(attempts.getFirst(), candidate))
        || !manager.getRetryBudget().tryAcquireHedges(1)) {
      return;
    }
    manager.countHedge();
    startAttempt(candidate);
  }

  private static boolean isSilent(ReplicaSession attempt) {
    return attempt.getNode().isUnresponsive() && !attempt.isLarge();
  }

  /** Returns whether {@code attempt} is late, and {@code candidate} would probably not be. */
  private boolean isSlow(ReplicaSession attempt, NodeMonitor candidate) {
    boolean isLate =
        round.getCallCount() > 1
            ? round.isStraggler(attempt.getCallAgeMs(), candidate)
            : !attempt.isLarge() && attempt.getRunningTimeMs() > SMALL_TASK_DELAY_MS;
    return isLate
        && candidate.isHealthy()
        && candidate.estimateDelayMs(scope.options().flowKey()) < attempt.getCallAgeMs();
  }

  /** Returns whether the answer of {@code attempt} would be much fresher, and may come soon. */
  private boolean isWorthWaitingFor(ReplicaSession attempt, NodeMonitor candidate) {
    return attempt.getNode().getUnresponsiveMs() < ReplicaSelector.getMaxPauseMs(scope.options())
        && candidate.isSupersededBy(attempt.getNode());
  }

  private void stopAttempts() {
    timer.cancel();
    attempts.forEach(attempt -> attempt.close(SessionErrors.createCancelledError()));
  }
}
