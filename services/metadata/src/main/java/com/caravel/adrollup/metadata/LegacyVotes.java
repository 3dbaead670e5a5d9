package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The votes of releases up to 0.3.0, which chose each topology version by a separate Paxos
 * instance. Methods block.
 */
final class LegacyVotes {
  private static final StateFile<AcceptorState> TOPOLOGY_FILE =
      new StateFile<>("topology-votes", 1, AcceptorState.class);

  /** A ledger entry was confirmed only once it was a document, so these votes do not matter. */
  private static final String LEDGER_PATH = "ledger-votes";

  /** Keeps the order of ballots by version, and then by round. */
  private static final int ROUND_BITS = 24;

  private record LegacyBallot(long version, long round, long nonce) {}

  private record AcceptorState(
      LegacyBallot promisedBallot, LegacyBallot acceptedBallot, @Nullable Topology accepted) {}

  private LegacyVotes() {}

  /**
   * Returns the accepted topology as a vote on the log's first entry. That version may be chosen,
   * and installed only on a node that misses the upgrade, so no other content may take its number.
   */
  static Vote readVote(Disk disk, Topology installed) throws IOException {
    AcceptorState state;
    try {
      state = TOPOLOGY_FILE.read(disk);
    } catch (CorruptFileException | UnreadableFileException _) {
      // As with an empty disk, the peers have every chosen version.
      return Vote.NONE;
    }
    Topology accepted = state == null ? null : state.accepted();
    // The vote for an installed version must still outrank a peer's vote for a competitor.
    if (state == null || accepted == null || accepted.version() < installed.version()) {
      return Vote.NONE;
    }
    long index = LogHead.createInitial(installed).index() + 1;
    LegacyBallot legacy = state.acceptedBallot();
    Ballot ballot =
        new Ballot(index, (legacy.version() << ROUND_BITS) + legacy.round(), legacy.nonce());
    return new Vote(
        ballot,
        ballot,
        new LogHead(
            index,
            accepted.version(),
            List.of(),
            List.of(),
            Map.of(LogHead.TOPOLOGY, index),
            List.of(),
            false,
            accepted));
  }

  static void deleteFiles(Disk disk) throws IOException {
    for (String path : List.of(TOPOLOGY_FILE.path(), LEDGER_PATH)) {
      disk.delete(path);
    }
  }
}
