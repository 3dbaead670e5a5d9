package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.QuorumCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes that nodes submit to this one, several in each entry. Clients select the
 * first voter that answers them in time, so slow answers can make two propose. The later one then
 * forwards its changes to the earlier one, so that they stop preempting each other. Event loop
 * only.
 */
final class Proposer {
  private static final int MAX_QUEUED_CHANGES = 1_000;
  private static final int MAX_ROUND_COUNT = 4;
  private static final int MAX_BACKOFF_MS = 100;

  /** How long an earlier voter counts as the proposer after its last request for a vote. */
  private static final long FORWARDING_PERIOD_MS = 2_000;

  private record PendingChange(
      Change change, CompletableFuture<MetadataProtocol.Outcome> outcome) {}

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentStore segments;
  private final Acceptor acceptor;
  private final MetadataClient client;
  private final List<PendingChange> queue = new ArrayList<>();
  private boolean hasRunningBatch;
  private long highestRound;

  /** Whether another proposer has won a round against this one since it last committed an entry. */
  private boolean hasCompetitor;

  Proposer(
      NodeEnvironment environment,
      MetadataReplica replica,
      SegmentStore segments,
      Acceptor acceptor,
      MetadataClient client) {
    this.acceptor = acceptor;
    this.client = client;
    this.environment = environment;
    this.replica = replica;
    this.segments = segments;
    environment
        .rpc()
        .register(
            MetadataProtocol.SUBMIT,
            (caller, request) ->
                submitChange(caller.nodeName(), request.body().change()).thenApply(Message::of));
  }

  private CompletableFuture<MetadataProtocol.Outcome> submitChange(String caller, Change change) {
    LogHead head = replica.getHead();
    // This saves the copy of a segment. The other conflicts depend on the head being current.
    if (change instanceof Change.Write
        && !new EntryBuilder(head, environment.topology()).applyChange(change)) {
      return CompletableFuture.completedFuture(new MetadataProtocol.Outcome(false, head));
    }
    return segments
        .fetchSegments(change.listNewSegments(), List.of(caller))
        .thenCompose(
            _ -> {
              if (queue.size() >= MAX_QUEUED_CHANGES) {
                throw MetadataProtocol.createUnavailableError(
                    "node=%s has %d queued changes"
                        .formatted(environment.nodeName(), queue.size()));
              }
              var pending = new PendingChange(change, new CompletableFuture<>());
              queue.add(pending);
              startNextBatch();
              return pending.outcome();
            });
  }

  private void startNextBatch() {
    if (hasRunningBatch || queue.isEmpty()) {
      return;
    }
    hasRunningBatch = true;
    List<PendingChange> batch = List.copyOf(queue);
    queue.clear();
    var _ =
        Futures.invokeSafely(() -> commitBatch(batch, MAX_ROUND_COUNT))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    batch.forEach(pending -> pending.outcome().completeExceptionally(failure));
                  }
                  hasRunningBatch = false;
                  startNextBatch();
                },
                environment.loop());
  }

  private CompletableFuture<Void> commitBatch(List<PendingChange> batch, int remainingRoundCount) {
    LogHead base = replica.getHead();
    EntryBuilder builder = new EntryBuilder(base, environment.topology());
    List<Boolean> results =
        batch.stream().map(pending -> builder.applyChange(pending.change())).toList();
    LogHead candidate = builder.buildEntry();
    if (candidate == null) {
      completeBatch(batch, results, base);
      return CompletableFuture.allOf();
    }
    String earlierProposer = hasCompetitor ? findEarlierProposer(base) : null;
    if (earlierProposer != null) {
      return forwardBatch(batch, earlierProposer);
    } else if (remainingRoundCount == 0) {
      throw MetadataProtocol.createUnavailableError(
          "Other nodes are committing changes to the metadata log");
    }
    PaxosRound round = new PaxosRound(environment, replica, base, ++highestRound);
    return round
        .chooseEntry(candidate)
        .thenCompose(
            decision ->
                announceDecision(decision, base).thenApply(_ -> decision.head().equals(candidate)))
        .exceptionallyCompose(
            failure -> {
              boolean isPreempted = round.isPreempted();
              highestRound = Math.max(highestRound, round.getHighestRound());
              // A random delay keeps two proposers from preempting each other in every round.
              return isPreempted
                  ? MetadataProtocol.sleep(
                          environment.loop(), environment.random().nextInt(MAX_BACKOFF_MS))
                      .thenApply(_ -> false)
                  : CompletableFuture.failedFuture(failure);
            })
        .thenCompose(
            isChosen -> {
              hasCompetitor = !isChosen;
              if (!isChosen) {
                return commitBatch(batch, remainingRoundCount - 1);
              }
              completeBatch(batch, results, candidate);
              return CompletableFuture.allOf();
            });
  }

  private @Nullable String findEarlierProposer(LogHead base) {
    long sinceMs = environment.clock().getMonotonicMs() - FORWARDING_PERIOD_MS;
    return base.selectVoters(environment.topology()).stream()
        .takeWhile(voter -> !voter.equals(environment.nodeName()))
        .filter(voter -> acceptor.hasProposedSince(voter, sinceMs))
        .findFirst()
        .orElse(null);
  }

  /** The next batch does not wait, because proposer combines all forwarded changes. */
  private CompletableFuture<Void> forwardBatch(List<PendingChange> batch, String proposer) {
    for (PendingChange pending : batch) {
      var _ =
          client
              .callProposer(proposer, pending.change())
              .whenComplete(
                  (outcome, failure) -> {
                    if (failure == null) {
                      pending.outcome().complete(outcome);
                    } else {
                      hasCompetitor = false;
                      pending.outcome().completeExceptionally(failure);
                    }
                  });
    }
    return CompletableFuture.allOf();
  }

  /** Sends decision to all nodes. It waits for the voters, whose copies serve cached reads. */
  private CompletableFuture<?> announceDecision(PaxosRound.Decision decision, LogHead base) {
    List<String> voters = base.selectVoters(environment.topology());
    return replica
        .learnHead(decision.head(), decision.holder())
        .thenCompose(
            _ -> {
              for (String nodeName : MetadataProtocol.listCentralNodes(environment.topology())) {
                if (!voters.contains(nodeName)) {
                  var _ = sendHead(nodeName, decision.head());
                }
              }
              return QuorumCall.callNodes(
                  environment.loop(),
                  voters,
                  voter -> sendHead(voter, decision.head()),
                  responses -> responses.size() >= LogHead.QUORUM_SIZE,
                  0);
            });
  }

  private CompletableFuture<Empty> sendHead(String nodeName, LogHead head) {
    return MetadataProtocol.callNode(
        environment, nodeName, MetadataProtocol.LEARN, head, MetadataProtocol.REQUEST_TIMEOUT_MS);
  }

  private static void completeBatch(
      List<PendingChange> batch, List<Boolean> results, LogHead head) {
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).outcome().complete(new MetadataProtocol.Outcome(results.get(index), head));
    }
  }
}
