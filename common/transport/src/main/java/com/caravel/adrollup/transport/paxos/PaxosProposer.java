package com.caravel.adrollup.transport.paxos;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Proposes values for the versions of one {@link PaxosProtocol}. Event loop only. */
public final class PaxosProposer {
  private final NodeEnvironment environment;
  private final PaxosProtocol protocol;
  private long highestRound;
  private long highestVersion;

  public PaxosProposer(NodeEnvironment environment, PaxosProtocol protocol) {
    this.environment = environment;
    this.protocol = protocol;
  }

  /**
   * Runs one round, and returns the value of version: candidate, or one that an earlier round may
   * have chosen. The result fails with {@code NAME_no_quorum} if the outcome is open.
   */
  public <T> CompletableFuture<T> chooseValue(
      List<String> acceptors, long version, T candidate, Class<T> type) {
    PaxosRound round =
        new PaxosRound(
            environment,
            protocol,
            acceptors,
            new PaxosProtocol.Ballot(version, ++highestRound, environment.random().nextLong()));
    return round
        .chooseValue(Json.MAPPER.valueToTree(candidate))
        .whenComplete(
            (_, _) -> {
              highestRound = Math.max(highestRound, round.getHighestBallot().round());
              highestVersion = Math.max(highestVersion, round.getHighestBallot().version());
            })
        .thenApply(chosen -> Json.MAPPER.convertValue(chosen, type));
  }

  /** Returns the highest version for which an acceptor has reported a promise. */
  public long getHighestVersion() {
    return highestVersion;
  }
}
