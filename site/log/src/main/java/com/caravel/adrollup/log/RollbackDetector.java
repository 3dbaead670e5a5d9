package com.caravel.adrollup.log;

import com.caravel.adrollup.log.StartHistory.ConcurrentStart;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node and a peer recovered at the same time from disks with fewer batches than
 * another node had seen on them. Batches that only those two held may be lost, so it ends the trust
 * in the group's disks. Event loop only.
 */
final class RollbackDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);

  private final DiskIdentityStore identity;
  private final StartHistory history;
  private final DiskState start;
  private final Map<Long, DiskState> concurrentStartsByIncarnation = new TreeMap<>();
  private final Map<Long, DiskState> witnessedByIncarnation = new HashMap<>();
  // Includes every witnessed incarnation that is later than a concurrent one, since it caught up.
  private final Set<Long> callerIncarnations = new HashSet<>();
  private final Set<Long> rollbackIds = new HashSet<>();
  private boolean recovering = true;

  RollbackDetector(
      DiskIdentityStore identity, StartHistory history, long incarnation, long startBatchCount) {
    this.history = history;
    this.identity = identity;
    start =
        new DiskState(identity.getDiskId(), incarnation, history.getStartTimeMs(), startBatchCount);
  }

  long getIncarnation() {
    return start.incarnation();
  }

  boolean hasDetectedRollback() {
    return !rollbackIds.isEmpty();
  }

  void finishRecovery() {
    recovering = false;
  }

  StartReport createReport(List<DiskState> witnessed) {
    return new StartReport(
        start, recovering, List.copyOf(concurrentStartsByIncarnation.keySet()), witnessed);
  }

  void recordCatchUpRequest(long callerIncarnation) {
    callerIncarnations.add(callerIncarnation);
  }

  void addPeerReport(StartReport peer) {
    if ((recovering && peer.recovering())
        || peer.concurrentIncarnations().contains(start.incarnation())) {
      concurrentStartsByIncarnation.put(peer.start().incarnation(), peer.start());
      history.addConcurrentStart(new ConcurrentStart(start, peer.start()));
    }
    addWitnessedStates(peer.witnessed());
  }

  /** Checks the states in a mirror's request, and forgets the starts that they supersede. */
  void addMirrorStates(List<DiskState> states) {
    addWitnessedStates(states);
    for (DiskState state : states) {
      if (state.incarnation() == start.incarnation()) {
        history.removeStartsBefore(start.startTimeMs());
      }
    }
  }

  private void addWitnessedStates(List<DiskState> states) {
    for (DiskState state : states) {
      witnessedByIncarnation.merge(
          state.incarnation(),
          state,
          (known, added) -> added.batchCount() > known.batchCount() ? added : known);
    }
    for (ConcurrentStart starts : history.listConcurrentStarts()) {
      boolean isCurrent = starts.own().equals(start);
      long rollbackId = starts.own().incarnation() ^ starts.peer().incarnation();
      if (isRolledBack(starts.own(), isCurrent)
          && isRolledBack(starts.peer(), isCurrent)
          && rollbackIds.add(rollbackId)) {
        LOGGER.error(
            "Saved events may be lost: the disks {} and {} both lack batches that they once had",
            starts.own().disk(),
            starts.peer().disk());
        identity.recordRollback(rollbackId);
      }
    }
  }

  /**
   * Returns whether an earlier incarnation had more batches on the disk of startState.
   *
   * @param isCurrent whether this process saw that start, and so knows all later incarnations
   *     without a clock
   */
  private boolean isRolledBack(DiskState startState, boolean isCurrent) {
    return witnessedByIncarnation.values().stream()
        .anyMatch(
            witnessed ->
                witnessed.disk().equals(startState.disk())
                    && witnessed.batchCount() > startState.batchCount()
                    && witnessed.incarnation() != startState.incarnation()
                    && !callerIncarnations.contains(witnessed.incarnation())
                    && (isCurrent || witnessed.hasStartedBefore(startState)));
  }
}
