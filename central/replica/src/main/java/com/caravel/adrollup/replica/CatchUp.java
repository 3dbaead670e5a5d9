package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides when a started or repaired replica may answer, and when it is ready. Event loop only. */
final class CatchUp {
  /** A replica that reaches this one so soon after its first answer is part of the same restart. */
  private static final long RESTART_WINDOW_MS = 10_000;

  private enum Phase {
    BEHIND,
    /** Contains the answer targets of the reachable peers. */
    ANSWERING,
    FLUSHING,
    READY
  }

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final Runnable readyListener;
  private volatile Phase phase = Phase.BEHIND;
  private @Nullable Coverage initialCoverage;
  private boolean hasAnswered;
  private long restartEndMs = Long.MAX_VALUE;

  /** Creates the state machine over a live view of peers. */
  CatchUp(ReplicaContext context, Collection<PeerMonitor> peers, Runnable readyListener) {
    this.context = context;
    this.peers = peers;
    this.readyListener = readyListener;
    initialCoverage = context.store().getCoverage();
  }

  /** Returns the coverage at the start, or null once the replica's restart has ended. */
  @Nullable Coverage getInitialCoverage() {
    return context.getNowMs() < restartEndMs ? initialCoverage : null;
  }

  /** Thread-safe. */
  boolean isAnswering() {
    return phase != Phase.BEHIND && getMissingRetired().isEmpty();
  }

  boolean isReady() {
    return phase == Phase.READY && isAnswering() && !context.isCorrupt();
  }

  /** Advances the phase; freshWatermarks says whether every group has a current checkpoint. */
  void updatePhase(boolean freshWatermarks) {
    if (context.isCorrupt() && (phase == Phase.READY || phase == Phase.FLUSHING)) {
      phase = Phase.ANSWERING;
    }
    if (context.isCorrupt() && phase == Phase.ANSWERING) {
      // The replica is ready again only with the batches that it defers meanwhile.
      peers.forEach(PeerMonitor::raiseCatchUpTarget);
      return;
    }
    if (phase == Phase.READY
        || phase == Phase.FLUSHING
        || !context.store().isReadable()
        || !peers.stream().allMatch(PeerMonitor::isAttempted)
        || !listPeersAhead(this::getAnswerTarget).isEmpty()) {
      return;
    }
    long intactCount = peers.stream().filter(PeerMonitor::isIntact).count();
    // A damaged peer cannot supply its batches, so it only confirms that none is missing.
    if (intactCount == 0
        && peers.stream()
            .noneMatch(
                peer ->
                    peer.isDamaged()
                        && context.getFoldedOrLostCoverage().containsAll(getAnswerTarget(peer)))) {
      return;
    }
    recordFirstAnswer();
    phase = Phase.ANSWERING;
    if (!context.isCorrupt()
        && listPeersAhead(PeerMonitor::getCatchUpTarget).isEmpty()
        && (intactCount == peers.size() || freshWatermarks)) {
      phase = Phase.FLUSHING;
      initialCoverage = null;
      context
          .getLoop()
          .haltOnFailure(
              context
                  .store()
                  .flush()
                  .handle(
                      (_, failure) -> {
                        if (phase == Phase.FLUSHING) {
                          phase = failure == null ? Phase.READY : Phase.ANSWERING;
                          readyListener.run();
                        }
                        return true;
                      }));
    }
  }

  /** Ends the restart at once if a peer has run throughout, so that the shard did not restart. */
  private void recordFirstAnswer() {
    if (!hasAnswered) {
      hasAnswered = true;
      boolean isShardRestart =
          peers.stream()
              .filter(PeerMonitor::isReachable)
              .allMatch(peer -> peer.getInitialCoverage() != null);
      restartEndMs = context.getNowMs() + (isShardRestart ? RESTART_WINDOW_MS : 0);
    }
  }

  /** Says what the replica waits for, or returns null if it is ready. */
  @Nullable String describeWait() {
    if (context.isCorrupt()) {
      return "the store must be repaired: " + context.store().getCorruption();
    } else if (!getMissingRetired().isEmpty()) {
      return "missing the batches %s of retired groups".formatted(getMissingRetired());
    } else if (phase == Phase.READY) {
      return null;
    } else if (phase == Phase.FLUSHING) {
      return "writing the caught-up state to disk";
    }
    List<String> peersAhead = listPeersAhead(PeerMonitor::getCatchUpTarget);
    if (!peersAhead.isEmpty()) {
      return "catching up with " + String.join(" and ", peersAhead);
    }
    String unresponsivePeers =
        peers.stream()
            .filter(peer -> !peer.isAttempted() || !peer.isIntact())
            .map(PeerMonitor::getNodeName)
            .collect(Collectors.joining(", "));
    return "waiting for an answer from "
        + unresponsivePeers
        + (phase == Phase.ANSWERING ? ", or for a current checkpoint of every site" : "");
  }

  /**
   * Returns the part of peer's catch-up target that this replica needs before it answers. Replicas
   * that restart together each lack batches of the others, so all would wait. Among those, the one
   * whose disk had the most batches answers at once, under its own watermarks.
   */
  private Coverage getAnswerTarget(PeerMonitor peer) {
    Coverage peerInitial = peer.getInitialCoverage();
    if (peerInitial == null || initialCoverage == null || hasAnswered) {
      return peer.getCatchUpTarget();
    }
    long ownBatchCount =
        initialCoverage.intersection(context.store().getCoverage()).getBatchCount();
    return ownBatchCount >= peerInitial.getBatchCount()
        ? Coverage.EMPTY
        : peer.getCatchUpTarget().intersection(peerInitial);
  }

  private Coverage getMissingRetired() {
    return context
        .environment()
        .topology()
        .getRetiredCoverage()
        .difference(context.store().getCoverage());
  }

  private List<String> listPeersAhead(Function<PeerMonitor, Coverage> target) {
    Coverage foldedOrLost = context.getFoldedOrLostCoverage();
    return peers.stream()
        .filter(peer -> peer.isIntact() && !foldedOrLost.containsAll(target.apply(peer)))
        .map(PeerMonitor::getNodeName)
        .toList();
  }
}
