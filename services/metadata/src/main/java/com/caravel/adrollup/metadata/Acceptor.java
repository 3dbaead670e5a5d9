package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Votes on entries. A started node may have an old or empty disk, so its votes count only once it
 * has merged the states of all other voters. Event loop only.
 */
final class Acceptor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentStore segments;
  private final BooleanSupplier hasUnimportedDocuments;
  private final Set<String> mergedPeers = new ConcurrentSkipListSet<>();
  private final Map<String, Long> lastRequestTimesMs = new HashMap<>();
  private long incarnation;

  Acceptor(
      NodeEnvironment environment,
      MetadataReplica replica,
      SegmentStore segments,
      BooleanSupplier hasUnimportedDocuments) {
    this.environment = environment;
    this.replica = replica;
    this.segments = segments;
    this.hasUnimportedDocuments = hasUnimportedDocuments;
    incarnation = environment.random().nextLong();
    environment
        .rpc()
        .register(
            MetadataProtocol.VOTE,
            (caller, request) -> castVote(caller.nodeName(), request.body()));
    environment
        .rpc()
        .register(
            MetadataProtocol.GET_STATE,
            (caller, request) -> {
              // A caller selects a node that answers as its proposer.
              environment.checkDiskNotStalled();
              if (request.body().requestsMerge() && !mergedPeers.contains(caller.nodeName())) {
                mergePeerState(caller.nodeName(), /* requestsMerge= */ false);
              }
              return CompletableFuture.completedFuture(describeState(request.body().knownIndex()));
            });
  }

  /** Returns whether this node is one of voters, and has merged the others' states. Thread-safe. */
  boolean canVote(List<String> voters) {
    return voters.stream()
        .filter(voter -> !mergedPeers.contains(voter))
        .toList()
        .equals(List.of(environment.nodeName()));
  }

  /** Returns whether proposer has requested a vote since sinceMs, by the monotonic clock. */
  boolean hasProposedSince(String proposer, long sinceMs) {
    return lastRequestTimesMs.getOrDefault(proposer, Long.MIN_VALUE) >= sinceMs;
  }

  /** Starts to merge the states that this node needs in order to vote. Call it regularly. */
  void mergeMissingStates() {
    forgetUnreadableEntry();
    List<String> peers = replica.getHead().listVotersAndCandidates(environment.topology());
    if (peers.contains(environment.nodeName())) {
      peers.stream()
          .filter(peer -> !peer.equals(environment.nodeName()) && !mergedPeers.contains(peer))
          .forEach(peer -> mergePeerState(peer, /* requestsMerge= */ true));
    }
  }

  /** No proposer could complete such an entry, so the node recovers as from an old disk. */
  private void forgetUnreadableEntry() {
    List<SegmentId> added = new ArrayList<>(replica.getVote().listSegments());
    added.removeAll(Set.copyOf(replica.getHead().segments()));
    if (!segments.hasSegments(added)) {
      mergedPeers.clear();
      incarnation = environment.random().nextLong();
      Ballot ballot = replica.getVote().acceptedBallot();
      var _ =
          replica.updateVote(
              vote -> vote.acceptedBallot().equals(ballot) ? vote.dropAccepted() : vote);
    }
  }

  private void mergePeerState(String peer, boolean requestsMerge) {
    long startIncarnation = incarnation;
    var request = new MetadataProtocol.StateRequest(replica.getHead().index(), requestsMerge);
    var _ =
        MetadataProtocol.callNode(
                environment,
                peer,
                MetadataProtocol.GET_STATE,
                request,
                MetadataProtocol.REQUEST_TIMEOUT_MS)
            .thenCompose(state -> mergeState(peer, state))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    LOGGER.debug("Cannot merge the votes of node={}", peer, failure);
                  } else if (incarnation == startIncarnation) {
                    mergedPeers.add(peer);
                  }
                });
  }

  private CompletableFuture<?> mergeState(String peer, MetadataProtocol.NodeState state) {
    LogHead accepted = state.vote().accepted();
    return (state.newerHead() == null
            ? CompletableFuture.allOf()
            : replica.learnHead(state.newerHead(), peer))
        .thenCompose(
            _ ->
                accepted == null
                    ? CompletableFuture.allOf()
                    : replica.fetchSegments(accepted, peer))
        .thenCompose(_ -> replica.updateVote(vote -> vote.mergeWith(state.vote())));
  }

  private CompletableFuture<Message<MetadataProtocol.NodeState>> castVote(
      String proposer, MetadataProtocol.VoteRequest request) {
    lastRequestTimesMs.put(proposer, environment.clock().getMonotonicMs());
    long baseIndex = request.base().index();
    if (replica.getHead().index() > baseIndex) {
      return CompletableFuture.completedFuture(describeState(baseIndex));
    }
    Ballot ballot = request.ballot();
    LogHead proposal = request.proposal();
    if (proposal != null && proposal.publishedTopology() != null) {
      environment.topologyStore().verifySignature(proposal.publishedTopology());
    }
    Vote requested = new Vote(ballot, proposal == null ? Ballot.NONE : ballot, proposal);
    return replica
        .learnHead(request.base(), proposer)
        .thenCompose(
            _ ->
                proposal == null
                    ? CompletableFuture.allOf()
                    : replica.fetchSegments(proposal, proposer))
        .thenCompose(
            _ ->
                replica.updateVote(
                    vote ->
                        ballot.compareTo(vote.promisedBallot()) >= 0
                            ? vote.mergeWith(requested)
                            : vote))
        .thenApply(_ -> describeState(baseIndex));
  }

  private Message<MetadataProtocol.NodeState> describeState(long knownIndex) {
    LogHead head = replica.getHead();
    return Message.of(
        new MetadataProtocol.NodeState(
            incarnation,
            head.index() > knownIndex ? head : null,
            replica.getVote(),
            List.copyOf(mergedPeers),
            hasUnimportedDocuments.getAsBoolean()));
  }
}
