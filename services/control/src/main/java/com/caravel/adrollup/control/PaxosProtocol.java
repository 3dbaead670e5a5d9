package com.caravel.adrollup.control;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Single-decree Paxos on the successor of each topology version. The acceptors are the replicas of
 * that version's first active shard.
 */
final class PaxosProtocol {
  static final Endpoint<VoteRequest, Vote> VOTE =
      new Endpoint<>("topology.vote", VoteRequest.class, Vote.class, Access.CENTRAL);
  static final Endpoint<Empty, AcceptorState> GET_ACCEPTOR_STATE =
      new Endpoint<>(
          "topology.get_acceptor_state", Empty.class, AcceptorState.class, Access.CENTRAL);
  static final long REQUEST_TIMEOUT_MS = 2_000;

  private PaxosProtocol() {}

  static List<String> getAcceptors(Topology topology) {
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

  record AcceptorState(Ballot promisedBallot, Ballot acceptedBallot, @Nullable Topology accepted) {
    static final AcceptorState EMPTY = new AcceptorState(Ballot.NONE, Ballot.NONE, null);

    /** Returns the higher promise together with the more recently accepted topology. */
    AcceptorState mergeWith(AcceptorState other) {
      AcceptorState latest = acceptedBallot.compareTo(other.acceptedBallot) >= 0 ? this : other;
      return new AcceptorState(
          Collections.max(List.of(promisedBallot, other.promisedBallot)),
          latest.acceptedBallot,
          latest.accepted);
    }
  }

  /** Asks for a promise if proposal is null, and otherwise for its acceptance. */
  record VoteRequest(Ballot ballot, @Nullable Topology proposal) {}

  /** An acceptor's durable state after a request. incarnation identifies its process. */
  record Vote(long incarnation, AcceptorState state) {}
}
