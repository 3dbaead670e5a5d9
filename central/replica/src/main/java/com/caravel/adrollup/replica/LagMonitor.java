package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.mirror.NodeHealth;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica with its peers: how long it has lacked their batches, and how long its work
 * waits. It keeps the node's {@link NodeHealth} up to date. Event loop only.
 */
final class LagMonitor {
  /** A batch is overdue once a peer has held it for this long. */
  static final long OVERDUE_AGE_MS = 60_000;

  private static final String ISOLATION_REASON =
      "the node is too slow to poll its peers, and a watermark is over %d s old"
          .formatted(OVERDUE_AGE_MS / 1_000);

  private static final long SAMPLE_INTERVAL_MS = 1_000;

  /** Above this delay, a node's polls may time out although its peers run. */
  private static final long MAX_RELIABLE_DELAY_MS = 750;

  /** A machine is slower than a peer's if it takes this many times as long for the same work. */
  private static final double MIN_SLOWDOWN_FACTOR = 2;

  /**
   * What a replica tells its peers about its lag.
   *
   * @param recent the part of its coverage that it has held for less than {@link #OVERDUE_AGE_MS}
   * @param overdueBatchCount the overdue batches of its peers that it lacks
   * @param delayMs as {@link NodeHealth#getPeakDelayMs}
   * @param nanosPerByte its {@link DecodingSpeed}
   */
  record Report(
      Coverage recent,
      long overdueBatchCount,
      long delayMs,
      double nanosPerByte,
      boolean degraded) {}

  private record Sample(long timeMs, Coverage coverage) {}

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final NodeHealth health;
  private final DecodingSpeed speed;
  private final Deque<Sample> recentSamples = new ArrayDeque<>();
  private Coverage oldCoverage = Coverage.EMPTY;
  private long overdueBatchCount;
  private long nextRunMs;
  private long probeStartMs;
  private long probeEndMs;
  private boolean probing;
  private volatile @Nullable String lagReason;

  /** Creates the monitor, with a live view of peers. */
  LagMonitor(
      ReplicaContext context,
      Collection<PeerMonitor> peers,
      NodeHealth health,
      DecodingSpeed speed) {
    this.speed = speed;
    this.context = context;
    this.peers = peers;
    this.health = health;
    nextRunMs = context.getNowMs();
  }

  /** Says why a load balancer should prefer a peer, or returns null. Thread-safe. */
  @Nullable String getLagReason() {
    return lagReason;
  }

  Report createReport() {
    return new Report(
        context.store().getCoverage().difference(oldCoverage),
        overdueBatchCount,
        health.getPeakDelayMs(),
        speed.getNanosPerByte(),
        health.isDegraded());
  }

  /** Runs once per poll interval. */
  void runMaintenance(boolean answering) {
    sampleCoverage();
    sampleDelay();
    Map<String, PeerMonitor.State> statesByPeer =
        collectStates(peer -> peer.isReachable() || health.getDelayMs() > MAX_RELIABLE_DELAY_MS);
    overdueBatchCount =
        statesByPeer.values().stream()
            .map(PeerMonitor.State::getOverdueCoverage)
            .reduce(Coverage.EMPTY, Coverage::union)
            .difference(context.getFoldedOrLostCoverage())
            .getBatchCount();
    lagReason =
        statesByPeer.entrySet().stream()
            .filter(peer -> overdueBatchCount > 0 && isLessDelayed(peer.getKey(), peer.getValue()))
            .findFirst()
            .map(
                peer ->
                    "the replica has lacked %d batches of its peers for over %d s, and %s is less delayed"
                        .formatted(overdueBatchCount, OVERDUE_AGE_MS / 1_000, peer.getKey()))
            .orElseGet(() -> isIsolatedAndBehind(statesByPeer.values()) ? ISOLATION_REASON : null);
    boolean hasCurrentPeer =
        statesByPeer.values().stream().anyMatch(peer -> peer.ready() && !peer.lag().degraded());
    health.setStale(context.getNowMs(), hasCurrentPeer && (!answering || overdueBatchCount > 0));
  }

  /** A node whose polls time out cannot learn what its peers hold, so its watermarks decide. */
  private boolean isIsolatedAndBehind(Collection<PeerMonitor.State> lastStates) {
    long oldestMs = context.environment().clock().getWallTimeMs() - OVERDUE_AGE_MS;
    return peers.stream().noneMatch(PeerMonitor::isReachable)
        && lastStates.stream().anyMatch(PeerMonitor.State::ready)
        && context.store().getWatermarksMs().values().stream()
            .anyMatch(timeMs -> timeMs < oldestMs);
  }

  /** Returns the last answers of those peers in this shard that meet condition. */
  private Map<String, PeerMonitor.State> collectStates(Predicate<PeerMonitor> condition) {
    Map<String, PeerMonitor.State> statesByPeer = new TreeMap<>();
    for (PeerMonitor peer : peers) {
      PeerMonitor.State state = peer.getLastState();
      if (state != null && peer.isSameShard() && condition.test(peer)) {
        statesByPeer.put(peer.getNodeName(), state);
      }
    }
    return statesByPeer;
  }

  /** The name breaks a tie, so that exactly one of several delayed replicas stays in use. */
  private boolean isLessDelayed(String peerName, PeerMonitor.State peer) {
    int order = Long.compare(peer.lag().overdueBatchCount(), overdueBatchCount);
    return peer.ready()
        && (order < 0 || (order == 0 && peerName.compareTo(context.environment().nodeName()) < 0));
  }

  private void sampleCoverage() {
    long nowMs = context.getNowMs();
    if (recentSamples.isEmpty() || nowMs - recentSamples.getLast().timeMs() >= SAMPLE_INTERVAL_MS) {
      recentSamples.add(new Sample(nowMs, context.store().getCoverage()));
    }
    while (nowMs - recentSamples.getFirst().timeMs() >= OVERDUE_AGE_MS) {
      oldCoverage = recentSamples.remove().coverage();
    }
  }

  /**
   * Measures the lateness of this timer, the round trip to the nearest peer, and the wait of an
   * empty task for a fold thread.
   */
  private void sampleDelay() {
    boolean hasReachablePeer = peers.stream().anyMatch(PeerMonitor::isReachable);
    List<Report> reports =
        collectStates(peer -> peer.isReachable() || !hasReachablePeer).values().stream()
            .map(PeerMonitor.State::lag)
            .toList();
    long nowMs = context.getNowMs();
    boolean slowerThanPeer =
        reports.stream()
            .mapToDouble(Report::nanosPerByte)
            .anyMatch(nanos -> nanos > 0 && speed.getNanosPerByte() > MIN_SLOWDOWN_FACTOR * nanos);
    speed.decayWeights();
    long waitMs = (probing ? nowMs : probeEndMs) - probeStartMs;

    long roundTripMs =
        peers.stream()
            .filter(PeerMonitor::isReachable)
            .mapToLong(PeerMonitor::getRoundTripMs)
            .min()
            .orElse(0);
    health.recordSample(
        nowMs,
        Math.max(nowMs - nextRunMs, roundTripMs),
        waitMs,
        slowerThanPeer,
        reports.stream().mapToLong(Report::delayMs).min());
    if (health.isSuspected()) {
      peers.forEach(PeerMonitor::requestEarlyPoll);
    }
    nextRunMs = nowMs + MirrorSettings.getPollIntervalMs(context.environment().topology());
    if (!probing) {
      probing = true;
      probeStartMs = nowMs;
      context
          .getLoop()
          .haltOnFailure(
              context
                  .getLoop()
                  .offload(WorkerPool.FOLD, () -> true)
                  .thenRun(
                      () -> {
                        probing = false;
                        probeEndMs = context.getNowMs();
                      }));
    }
  }
}
