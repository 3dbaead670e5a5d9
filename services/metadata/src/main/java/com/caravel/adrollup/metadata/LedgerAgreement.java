package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.paxos.PaxosAcceptor;
import com.caravel.adrollup.transport.paxos.PaxosProposer;
import com.caravel.adrollup.transport.paxos.PaxosProtocol;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Chooses one entry for each sequence number of the {@link Ledger}. Event loop only. */
final class LedgerAgreement {
  private static final PaxosProtocol PROTOCOL = new PaxosProtocol("ledger");
  private static final int MAX_ROUND_COUNT = 6;
  private static final int MAX_BACKOFF_MS = 200;
  private static final long CATCH_UP_RETRY_DELAY_MS = 250;

  private final NodeEnvironment environment;
  private final PaxosProposer proposer;
  private final PaxosAcceptor acceptor;

  LedgerAgreement(NodeEnvironment environment) {
    this.environment = environment;
    proposer = new PaxosProposer(environment, PROTOCOL);
    acceptor =
        new PaxosAcceptor(environment, PROTOCOL, () -> CATCH_UP_RETRY_DELAY_MS, _ -> true, _ -> {});
  }

  /** Starts this node's acceptor. */
  CompletableFuture<Void> start() {
    return acceptor.start();
  }

  /** See {@link PaxosAcceptor#exchangeStates}. */
  CompletableFuture<Void> exchangeStates() {
    return acceptor.exchangeStates();
  }

  /**
   * Returns the entry chosen for sequence. It is empty once the vote on a later sequence number has
   * begun, because acceptors keep only their latest vote.
   */
  CompletableFuture<Optional<String>> chooseEntry(
      Topology topology, long sequence, String candidate) {
    return runRounds(PaxosProtocol.getAcceptors(topology), sequence, candidate, MAX_ROUND_COUNT);
  }

  private CompletableFuture<Optional<String>> runRounds(
      List<String> acceptors, long sequence, String candidate, int remainingRoundCount) {
    return proposer
        .chooseValue(acceptors, sequence, candidate, String.class)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure -> {
              if (proposer.getHighestVersion() > sequence) {
                return CompletableFuture.completedFuture(Optional.empty());
              } else if (remainingRoundCount == 1) {
                return CompletableFuture.failedFuture(failure);
              }
              // A random delay keeps concurrent proposers from preempting each other in every
              // round.
              CompletableFuture<Boolean> backoff = new CompletableFuture<>();
              environment
                  .loop()
                  .schedule(
                      environment.random().nextInt(MAX_BACKOFF_MS), () -> backoff.complete(true));
              return backoff.thenCompose(
                  _ -> runRounds(acceptors, sequence, candidate, remainingRoundCount - 1));
            });
  }
}
