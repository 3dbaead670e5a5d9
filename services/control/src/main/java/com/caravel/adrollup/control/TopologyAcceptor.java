package com.caravel.adrollup.control;

import com.caravel.adrollup.control.PaxosProtocol.AcceptorState;
import com.caravel.adrollup.control.PaxosProtocol.Ballot;
import com.caravel.adrollup.control.PaxosProtocol.Vote;
import com.caravel.adrollup.control.PaxosProtocol.VoteRequest;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Votes on topology versions. A started node may have an old or empty disk, so it votes only after
 * it has merged the state of both peers. Event loop only.
 */
final class TopologyAcceptor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyAcceptor.class);
  private static final StateFile<AcceptorState> FILE =
      new StateFile<>("topology-votes", 1, AcceptorState.class);
  private static final long RETRY_DELAY_MS = 500;

  private final NodeEnvironment environment;
  private final long incarnation;
  private final Set<String> awaitedPeers;
  private AcceptorState state = AcceptorState.EMPTY;
  private CompletableFuture<?> lastWrite = CompletableFuture.allOf();

  TopologyAcceptor(NodeEnvironment environment) {
    this.environment = environment;
    incarnation = environment.random().nextLong();
    awaitedPeers =
        new TreeSet<>(
            environment
                .topology()
                .getShardOfNode(environment.nodeName())
                .getPeers(environment.nodeName()));
  }

  CompletableFuture<Void> start() {
    return environment
        .loop()
        .offload(WorkerPool.DISK, this::readState)
        .thenAcceptAsync(
            stored -> {
              state = stored;
              environment
                  .rpc()
                  .register(
                      PaxosProtocol.GET_ACCEPTOR_STATE,
                      (_, _) -> CompletableFuture.completedFuture(Message.of(state)));
              environment
                  .rpc()
                  .register(PaxosProtocol.VOTE, (_, request) -> castVote(request.body()));
              List.copyOf(awaitedPeers).forEach(this::mergePeerState);
            },
            environment.loop());
  }

  private AcceptorState readState() throws IOException {
    try {
      return Objects.requireNonNullElse(FILE.read(environment.disk()), AcceptorState.EMPTY);
    } catch (CorruptFileException e) {
      LOGGER.warn("Copying the topology votes from the peers: {}", e.getMessage());
      return AcceptorState.EMPTY;
    }
  }

  private void mergePeerState(String peerName) {
    var _ =
        environment
            .rpc()
            .call(
                peerName,
                Lane.CONTROL,
                PaxosProtocol.GET_ACCEPTOR_STATE,
                Empty.MESSAGE,
                PaxosProtocol.REQUEST_TIMEOUT_MS)
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    state = state.mergeWith(response.body());
                    awaitedPeers.remove(peerName);
                  } else {
                    environment
                        .loop()
                        .schedule(
                            MirrorSettings.scaleTimeoutMs(environment.topology(), RETRY_DELAY_MS),
                            () -> mergePeerState(peerName));
                  }
                });
  }

  private CompletableFuture<Message<Vote>> castVote(VoteRequest request) {
    if (!awaitedPeers.isEmpty()) {
      throw ServiceException.unavailable(
          "acceptor_catching_up",
          "it has not reached %s since it started".formatted(String.join(" and ", awaitedPeers)),
          RETRY_DELAY_MS);
    }
    Ballot ballot = request.ballot();
    if (ballot.version() == environment.topology().version() + 1
        && ballot.compareTo(state.promisedBallot()) >= 0) {
      Topology proposal = request.proposal();
      if (proposal != null) {
        environment.topologyStore().verifySignature(proposal);
      }
      state =
          state.mergeWith(
              new AcceptorState(ballot, proposal == null ? Ballot.NONE : ballot, proposal));
    }
    Vote vote = new Vote(incarnation, state);
    CompletableFuture<Message<Vote>> write =
        lastWrite
            .handle((_, _) -> true)
            .thenCompose(
                _ ->
                    environment
                        .loop()
                        .offload(
                            WorkerPool.DISK,
                            () -> {
                              FILE.write(environment.disk(), vote.state());
                              return Message.of(vote);
                            }));
    lastWrite = write;
    return write;
  }
}
