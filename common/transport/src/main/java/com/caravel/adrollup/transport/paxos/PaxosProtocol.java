package com.caravel.adrollup.transport.paxos;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.StateFile;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Single-decree Paxos on each version of a sequence of JSON values. A version is proposed only once
 * its predecessor is chosen and stored elsewhere, so acceptors keep only their latest vote.
 *
 * @param name the prefix of the sequence's endpoints, state file and error code
 */
public record PaxosProtocol(String name) {
  static final long REQUEST_TIMEOUT_MS = 2_000;

  Endpoint<VoteRequest, Vote> getVoteEndpoint() {
    return new Endpoint<>(name + ".vote", VoteRequest.class, Vote.class, Access.CENTRAL);
  }

  Endpoint<Empty, AcceptorState> getStateEndpoint() {
    return new Endpoint<>(
        name + ".get_acceptor_state", Empty.class, AcceptorState.class, Access.CENTRAL);
  }

  /** Asks an acceptor to merge the caller's state now. */
  Endpoint<String, Empty> getMergeEndpoint() {
    return new Endpoint<>(
        name + ".merge_acceptor_state", String.class, Empty.class, Access.CENTRAL);
  }

  StateFile<AcceptorState> getStateFile() {
    return new StateFile<>(name + "-votes", 1, AcceptorState.class);
  }

  /** Returns the replicas of the first active shard. */
  public static List<String> getAcceptors(Topology topology) {
    return topology.getActiveShards().getFirst().replicas();
  }

  /** Orders attempts, first by the version that they try to publish. nonce is random. */
  record Ballot(long version, long round, long nonce) implements Comparable<Ballot> {
    static final Ballot NONE = new Ballot(0, 0, 0);
    private static final Comparator<Ballot> ORDER =
        Comparator.comparingLong(Ballot::version)
            .thenComparingLong(Ballot::round)
            .thenComparingLong(Ballot::nonce);

    @Override
    public int compareTo(Ballot other) {
      return ORDER.compare(this, other);
    }
  }

  record AcceptorState(Ballot promisedBallot, Ballot acceptedBallot, @Nullable JsonNode accepted) {
    static final AcceptorState EMPTY = new AcceptorState(Ballot.NONE, Ballot.NONE, null);

    AcceptorState {
      accepted = accepted instanceof NullNode ? null : accepted;
    }

    /** Returns the higher promise together with the more recently accepted value. */
    AcceptorState mergeWith(AcceptorState other) {
      AcceptorState latest = acceptedBallot.compareTo(other.acceptedBallot) >= 0 ? this : other;
      return new AcceptorState(
          Collections.max(List.of(promisedBallot, other.promisedBallot)),
          latest.acceptedBallot,
          latest.accepted);
    }
  }

  /** Asks for a promise if proposal is null, and otherwise for its acceptance. */
  record VoteRequest(Ballot ballot, @Nullable JsonNode proposal) {
    VoteRequest {
      proposal = proposal instanceof NullNode ? null : proposal;
    }
  }

  /** An acceptor's durable state after a request. incarnation identifies its process. */
  record Vote(long incarnation, AcceptorState state) {}
}
