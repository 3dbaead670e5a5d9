package com.caravel.adrollup.control;

import com.caravel.adrollup.control.PaxosProtocol.AcceptorState;
import com.caravel.adrollup.control.PaxosProtocol.Ballot;
import com.caravel.adrollup.control.PaxosProtocol.Vote;
import com.caravel.adrollup.control.PaxosProtocol.VoteRequest;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to choose a successor. It sends the accept request twice and counts only acceptors
 * that answer every request from one process. That proves that two of them held the value at the
 * same time, so that one which then loses its disk gets it back from the other. Event loop only.
 */
final class PaxosRound {
  private static final int QUORUM_SIZE = 2;
  private static final long RETRY_AFTER_MS = 1_000;

  private final NodeEnvironment environment;
  private final Ballot ballot;
  private final Set<String> voters;
  private final Map<String, Long> incarnationsByNode = new TreeMap<>();
  private final Map<String, String> problemsByNode = new TreeMap<>();
  private AcceptorState mergedState = AcceptorState.EMPTY;

  PaxosRound(NodeEnvironment environment, List<String> acceptors, Ballot ballot) {
    this.environment = environment;
    this.ballot = ballot;
    voters = new TreeSet<>(acceptors);
  }

  /** Returns the chosen topology: candidate, or one that an earlier round may have chosen. */
  CompletableFuture<Topology> chooseTopology(Topology candidate) {
    return collectVotes(null)
        .thenCompose(
            _ -> {
              Topology proposal =
                  mergedState.acceptedBallot().version() == ballot.version()
                      ? Objects.requireNonNull(mergedState.accepted())
                      : candidate;
              return collectVotes(proposal)
                  .thenCompose(_ -> collectVotes(proposal))
                  .thenApply(_ -> proposal);
            });
  }

  /** Returns the round that the next attempt must exceed. */
  long getHighestRound() {
    return mergedState.promisedBallot().round();
  }

  private CompletableFuture<Void> collectVotes(@Nullable Topology proposal) {
    Message<VoteRequest> request = Message.of(new VoteRequest(ballot, proposal));
    List<CompletableFuture<Boolean>> calls =
        List.copyOf(voters).stream()
            .map(
                nodeName ->
                    environment
                        .rpc()
                        .call(
                            nodeName,
                            Lane.CONTROL,
                            PaxosProtocol.VOTE,
                            request,
                            PaxosProtocol.REQUEST_TIMEOUT_MS)
                        .handle(
                            (response, failure) ->
                                failure == null
                                    ? countVote(nodeName, response.body())
                                    : excludeVoter(
                                        nodeName,
                                        Futures.unwrap(failure) instanceof ServiceException error
                                            ? error.getDetail()
                                            : "no answer")))
            .toList();
    return Futures.collectAll(calls)
        .thenAccept(
            _ -> {
              if (voters.size() < QUORUM_SIZE) {
                throw ServiceException.unavailable(
                    "topology_no_quorum",
                    "version=%d needs %d votes: %s"
                        .formatted(ballot.version(), QUORUM_SIZE, problemsByNode),
                    RETRY_AFTER_MS);
              }
            });
  }

  private boolean countVote(String nodeName, Vote vote) {
    mergedState = mergedState.mergeWith(vote.state());
    if (incarnationsByNode.computeIfAbsent(nodeName, _ -> vote.incarnation())
        != vote.incarnation()) {
      return excludeVoter(nodeName, "it restarted during the vote");
    }
    return vote.state().promisedBallot().equals(ballot)
        || excludeVoter(nodeName, "it voted in a later round");
  }

  private boolean excludeVoter(String nodeName, String problem) {
    voters.remove(nodeName);
    problemsByNode.put(nodeName, problem);
    return false;
  }
}
