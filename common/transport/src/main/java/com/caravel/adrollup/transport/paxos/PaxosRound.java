package com.caravel.adrollup.transport.paxos;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.paxos.PaxosProtocol.AcceptorState;
import com.caravel.adrollup.transport.paxos.PaxosProtocol.Ballot;
import com.caravel.adrollup.transport.paxos.PaxosProtocol.Vote;
import com.caravel.adrollup.transport.paxos.PaxosProtocol.VoteRequest;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to choose a value. It sends the accept request twice and counts only acceptors that
 * answer every request from one process. That proves that two of them held the value at the same
 * time, so that one which then loses its disk gets it back from the other. Event loop only.
 */
final class PaxosRound {
  private static final int QUORUM_SIZE = 2;
  private static final long RETRY_AFTER_MS = 1_000;
  // The wait for the last vote once a quorum has voted.
  private static final long STRAGGLER_TIMEOUT_MS = 100;

  private final NodeEnvironment environment;
  private final PaxosProtocol protocol;
  private final Ballot ballot;
  private final Set<String> voters;
  private final Map<String, Long> incarnationsByNode = new TreeMap<>();
  private final Map<String, String> problemsByNode = new TreeMap<>();
  private AcceptorState mergedState = AcceptorState.EMPTY;

  PaxosRound(
      NodeEnvironment environment, PaxosProtocol protocol, List<String> acceptors, Ballot ballot) {
    this.protocol = protocol;
    this.environment = environment;
    this.ballot = ballot;
    voters = new TreeSet<>(acceptors);
  }

  /** Returns the chosen value: candidate, or one that an earlier round may have chosen. */
  CompletableFuture<JsonNode> chooseValue(JsonNode candidate) {
    return collectVotes(null)
        .thenCompose(
            _ -> {
              JsonNode proposal =
                  mergedState.acceptedBallot().version() == ballot.version()
                      ? Objects.requireNonNull(mergedState.accepted())
                      : candidate;
              return collectVotes(proposal)
                  .thenCompose(_ -> collectVotes(proposal))
                  .thenApply(_ -> proposal);
            });
  }

  /** Returns the ballot that the next attempt must exceed. */
  Ballot getHighestBallot() {
    return mergedState.promisedBallot();
  }

  private CompletableFuture<Void> collectVotes(@Nullable JsonNode proposal) {
    Message<VoteRequest> request = Message.of(new VoteRequest(ballot, proposal));
    Set<String> pendingVoters = new TreeSet<>(voters);
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    for (String nodeName : List.copyOf(voters)) {
      var _ =
          environment
              .rpc()
              .call(
                  nodeName,
                  Lane.CONTROL,
                  protocol.getVoteEndpoint(),
                  request,
                  PaxosProtocol.REQUEST_TIMEOUT_MS)
              .whenComplete(
                  (response, failure) -> {
                    if (finished.isDone()) {
                      return;
                    }
                    pendingVoters.remove(nodeName);
                    if (failure == null) {
                      countVote(nodeName, response.body());
                    } else {
                      excludeVoter(
                          nodeName,
                          Futures.unwrap(failure) instanceof ServiceException error
                              ? error.getDetail()
                              : "no answer");
                    }
                    if (pendingVoters.isEmpty()) {
                      finished.complete(true);
                    } else if (voters.size() - pendingVoters.size() >= QUORUM_SIZE) {
                      environment
                          .loop()
                          .schedule(STRAGGLER_TIMEOUT_MS, () -> finished.complete(true));
                    }
                  });
    }
    return finished.thenAccept(
        _ -> {
          pendingVoters.forEach(nodeName -> excludeVoter(nodeName, "no answer"));
          if (voters.size() < QUORUM_SIZE) {
            throw ServiceException.unavailable(
                protocol.name() + "_no_quorum",
                "version=%d needs %d votes: %s"
                    .formatted(ballot.version(), QUORUM_SIZE, problemsByNode),
                RETRY_AFTER_MS);
          }
        });
  }

  private void countVote(String nodeName, Vote vote) {
    mergedState = mergedState.mergeWith(vote.state());
    if (incarnationsByNode.computeIfAbsent(nodeName, _ -> vote.incarnation())
        != vote.incarnation()) {
      excludeVoter(nodeName, "it restarted during the vote");
    } else if (!vote.state().promisedBallot().equals(ballot)) {
      excludeVoter(nodeName, "it voted in a later round");
    }
  }

  private void excludeVoter(String nodeName, String problem) {
    voters.remove(nodeName);
    problemsByNode.put(nodeName, problem);
  }
}
