package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.QuorumCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to choose the entry after base. It sends the accept request twice and counts only
 * acceptors that answer every request from one incarnation. That proves that two of them held the
 * entry at the same time, so that one which then loses its disk gets it back from the other. Event
 * loop only.
 */
final class PaxosRound {
  /** A committed head after base, and a node that has its segments. */
  record Decision(LogHead head, String holder) {}

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final LogHead base;
  private final Ballot ballot;
  private final List<String> voters;
  private final List<String> remainingVoters;
  private final Map<String, Long> incarnationsByNode = new TreeMap<>();
  private final Map<String, String> problemsByNode = new TreeMap<>();
  private Vote mergedVote = Vote.NONE;
  private String acceptedHolder;
  private @Nullable Decision laterDecision;

  PaxosRound(NodeEnvironment environment, MetadataReplica replica, LogHead base, long round) {
    this.environment = environment;
    this.replica = replica;
    this.base = base;
    ballot = new Ballot(base.index() + 1, round, environment.random().nextLong());
    voters = base.selectVoters(environment.topology());
    remainingVoters = new ArrayList<>(voters);
    acceptedHolder = environment.nodeName();
  }

  /**
   * Returns candidate, an entry that an earlier round may have chosen, or a later head. The result
   * fails if the outcome is open.
   */
  CompletableFuture<Decision> chooseEntry(LogHead candidate) {
    return collectVotes(null)
        .thenCompose(
            _ -> {
              LogHead proposal =
                  mergedVote.acceptedBallot().index() == ballot.index()
                      ? Objects.requireNonNull(mergedVote.accepted())
                      : candidate;
              return replica
                  .fetchSegments(proposal, acceptedHolder)
                  .thenCompose(_ -> collectVotes(proposal))
                  .thenCompose(_ -> collectVotes(proposal))
                  .thenApply(_ -> new Decision(proposal, remainingVoters.getFirst()));
            })
        .exceptionallyCompose(
            failure ->
                laterDecision == null
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(laterDecision));
  }

  /** Returns whether a voter has promised a higher ballot. */
  boolean isPreempted() {
    return mergedVote.promisedBallot().compareTo(ballot) > 0;
  }

  /** Returns the round that the next attempt must exceed. */
  long getHighestRound() {
    return mergedVote.promisedBallot().round();
  }

  private CompletableFuture<Void> collectVotes(@Nullable LogHead proposal) {
    var request = new MetadataProtocol.VoteRequest(base, ballot, proposal);
    List<SegmentId> added = new ArrayList<>(proposal == null ? List.of() : proposal.segments());
    added.removeAll(Set.copyOf(base.segments()));
    long timeoutMs = MetadataProtocol.computeTimeoutMs(added);
    return QuorumCall.callNodes(
            environment.loop(),
            List.copyOf(remainingVoters),
            voter ->
                MetadataProtocol.callNode(
                    environment, voter, MetadataProtocol.VOTE, request, timeoutMs),
            states ->
                states.values().stream().anyMatch(this::isSupersededAt)
                    || states.entrySet().stream()
                            .filter(
                                entry ->
                                    findProblem(entry.getKey(), entry.getValue(), proposal) == null)
                            .count()
                        >= LogHead.QUORUM_SIZE,
            MetadataProtocol.STRAGGLER_TIMEOUT_MS)
        .thenAccept(
            call -> {
              problemsByNode.putAll(call.getProblems());
              call.getResponses().forEach((voter, state) -> countVote(voter, state, proposal));
              remainingVoters.removeAll(problemsByNode.keySet());
              if (laterDecision != null || remainingVoters.size() < LogHead.QUORUM_SIZE) {
                throw MetadataProtocol.createNoQuorumError(problemsByNode);
              }
            });
  }

  /** A superseded round ends without waiting for an unresponsive voter. */
  private boolean isSupersededAt(MetadataProtocol.NodeState state) {
    return state.newerHead() != null || state.vote().promisedBallot().compareTo(ballot) > 0;
  }

  private void countVote(
      String voter, MetadataProtocol.NodeState state, @Nullable LogHead proposal) {
    if (state.newerHead() != null) {
      laterDecision = new Decision(state.newerHead(), voter);
    }
    if (state.vote().acceptedBallot().compareTo(mergedVote.acceptedBallot()) > 0) {
      acceptedHolder = voter;
    }
    mergedVote = mergedVote.mergeWith(state.vote());
    String problem = findProblem(voter, state, proposal);
    if (problem != null) {
      problemsByNode.put(voter, problem);
    }
    incarnationsByNode.put(voter, state.incarnation());
  }

  /** Returns why the vote of voter does not count, or null. */
  private @Nullable String findProblem(
      String voter, MetadataProtocol.NodeState state, @Nullable LogHead proposal) {
    if (!state.canVote(voter, voters)) {
      return state.describeAwaitedPeers(voter, voters);
    } else if (incarnationsByNode.getOrDefault(voter, state.incarnation()) != state.incarnation()) {
      return "it restarted during the vote";
    } else if (!state.vote().promisedBallot().equals(ballot)
        || (proposal != null && !state.vote().acceptedBallot().equals(ballot))) {
      return "it voted in a later round";
    }
    return null;
  }
}
