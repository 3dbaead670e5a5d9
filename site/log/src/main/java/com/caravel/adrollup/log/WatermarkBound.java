package com.caravel.adrollup.log;

import com.caravel.adrollup.log.ClockReading.Agreement;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.StateFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An upper bound of the group's watermark, which keeps live events out of closed periods however
 * slow the clocks are. A checkpoint needs two nodes, so this node or both peers took part in the
 * latest one. Event loop only, unless a method says otherwise.
 */
final class WatermarkBound {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatermarkBound.class);
  private static final StateFile<Long> FILE = new StateFile<>("watermark-bound", 1, Long.class);

  // Periods close one CLOCK_TOLERANCE after sites reject their events. Half of it is for requests
  // in progress, and the other half for the age of a peer's bound and of a stored one.
  private static final long MAX_REQUEST_DELAY_MS = CommonSettings.CLOCK_TOLERANCE.toMillis() / 2;
  private static final long MAX_PEER_AGE_MS = 180_000;
  private static final long REFRESH_INTERVAL_MS = 60_000;
  private static final long MAX_RECENT_PEER_AGE_MS = 15_000;
  private static final long REQUEST_TIMEOUT_MS = 5_000;

  private record PeerBound(long boundMs, long requestMonotonicMs, boolean caughtUp) {}

  private final NodeEnvironment environment;
  private final GroupClock clock;
  private final LogClient client;
  private final List<String> peerNames;
  private final StateFileWriter<Long> writer;
  private final Map<String, PeerBound> boundsByPeer = new ConcurrentHashMap<>();
  private volatile long ownBoundMs;
  private long storedBoundMs;
  private long lastRaiseMonotonicMs = Long.MIN_VALUE;

  /** Until a mirror arrives: an empty or old disk lacks a bound that this node's peers share. */
  private boolean adoptsPeerBounds = true;

  /** Whether the previous topology version had not yet enabled writes on this node's group. */
  private boolean isGroupNew;

  private CompletableFuture<Void> lastRefresh = CompletableFuture.allOf();

  WatermarkBound(
      NodeEnvironment environment,
      GroupClock clock,
      LogClient client,
      List<String> peerNames,
      long storedBoundMs) {
    this.environment = environment;
    this.clock = clock;
    this.client = client;
    this.peerNames = peerNames;
    this.storedBoundMs = storedBoundMs;
    long initialBoundMs = LatenessState.read(environment.settings()).initialBoundMs();
    boolean isNewAndSlow =
        storedBoundMs == 0 && initialBoundMs > environment.clock().getWallTimeMs();
    ownBoundMs = isNewAndSlow ? initialBoundMs : storedBoundMs;
    writer = new StateFileWriter<>(environment, FILE);
  }

  /** Blocks. Returns 0 if the file is missing or corrupt. */
  static long readBoundMs(Disk disk) throws IOException {
    try {
      Long boundMs = FILE.read(disk);
      return boundMs == null ? 0 : boundMs;
    } catch (CorruptFileException e) {
      LOGGER.warn("Using the watermark bounds of the peers: {}", e.getMessage());
      return 0;
    }
  }

  /** Applies each initial bound that is published until this node's group accepts writes. */
  void trackInitialBound() {
    isGroupNew = isGroupNewIn(environment.topology());
    applyInitialBound(environment.topology());
    environment.topologyStore().addListener(this::applyInitialBound);
  }

  private void applyInitialBound(Topology topology) {
    long initialBoundMs = LatenessState.read(topology.settings()).initialBoundMs();
    if (isGroupNew && initialBoundMs > environment.clock().getWallTimeMs()) {
      raiseBound(initialBoundMs);
    }
    isGroupNew = isGroupNewIn(topology);
  }

  private boolean isGroupNewIn(Topology topology) {
    return topology.groups().stream()
        .filter(group -> group.nodes().contains(environment.nodeName()))
        .map(SiteGroup::state)
        .anyMatch(state -> state == GroupState.PROVISIONING || state == GroupState.JOINING);
  }

  long getOwnBoundMs() {
    return ownBoundMs;
  }

  /** Records that a mirror may make a checkpoint from an inventory with the time wallTimeMs. */
  void recordCheckpoint(long mirrorTimeMs, long wallTimeMs) {
    adoptsPeerBounds = false;
    raiseBound(Math.min(mirrorTimeMs, wallTimeMs));
  }

  /** Records a time that has passed, unless several clocks are fast. */
  void raiseBound(long timeMs) {
    if (timeMs > ownBoundMs) {
      lastRaiseMonotonicMs = environment.clock().getMonotonicMs();
    }
    setOwnBound(Math.max(ownBoundMs, timeMs));
  }

  /** Returns whether {@link #correctBound} can lower the bound. */
  boolean isAheadOfGroupClocks() {
    return isFromFastClocks(environment.clock().getWallTimeMs());
  }

  /** Lowers a bound that is ahead of the group's clocks and of the latest central clock. */
  void correctBound(long maxCentralTimeMs) {
    long latestMs = Math.max(maxCentralTimeMs, environment.clock().getWallTimeMs());
    if (isFromFastClocks(latestMs)) {
      setOwnBound(latestMs);
    }
  }

  /** Returns whether the own bound exceeds the wall time and both peers' bounds. Thread-safe. */
  boolean isUnconfirmed() {
    List<PeerBound> peerBounds = listRecentPeerBounds();
    long wallTimeMs = environment.clock().getWallTimeMs();
    return !peerBounds.isEmpty()
        && ownBoundMs - computeMaxBoundMs(peerBounds, wallTimeMs) > REFRESH_INTERVAL_MS;
  }

  /** Lowers a bound that no checkpoint has reached, because neither peer shares it. */
  void lowerUnconfirmedBound(long maxCentralWatermarkMs) {
    List<PeerBound> peerBounds = listRecentPeerBounds();
    if (isUnconfirmed()
        && peerBounds.stream().allMatch(peer -> peer.requestMonotonicMs() > lastRaiseMonotonicMs)) {
      long minBoundMs = Math.max(maxCentralWatermarkMs, environment.clock().getWallTimeMs());
      setOwnBound(Math.min(ownBoundMs, computeMaxBoundMs(peerBounds, minBoundMs)));
    }
  }

  private void setOwnBound(long boundMs) {
    ownBoundMs = boundMs;
    if (Math.abs(ownBoundMs - storedBoundMs) >= REFRESH_INTERVAL_MS) {
      storedBoundMs = ownBoundMs;
      writer.writeValue(storedBoundMs);
    }
  }

  /** Repeats a failed write of the bound. */
  void persistBound() {
    writer.writePending();
  }

  /** Records the response to a request that was sent at requestMonotonicMs. */
  void recordPeerBound(Inventory inventory, long requestMonotonicMs) {
    String peerName = inventory.writerStream().node();
    // A peer can lower its bound once this node has caught up, which takes a response from it.
    if (adoptsPeerBounds || !boundsByPeer.containsKey(peerName)) {
      raiseBound(inventory.watermarkBoundMs());
    }
    boundsByPeer.merge(
        peerName,
        new PeerBound(inventory.watermarkBoundMs(), requestMonotonicMs, inventory.caughtUp()),
        (known, added) -> added.requestMonotonicMs() < known.requestMonotonicMs() ? known : added);
  }

  /**
   * Asks the peers unless one has answered recently, as after a start or a pause. Fails with {@code
   * no_quorum} if neither answers.
   */
  CompletableFuture<Void> refreshPeerBounds() {
    if (!listPeerBoundsWithin(REFRESH_INTERVAL_MS).isEmpty()) {
      return CompletableFuture.allOf();
    }
    if (lastRefresh.isDone()) {
      lastRefresh = requestPeerBounds();
    }
    return lastRefresh;
  }

  /** Throws a retryable error if minEventTimeMs may be in a closed period. Thread-safe. */
  void checkPeriodOpen(long minEventTimeMs) {
    List<PeerBound> peerBounds = listPeerBoundsWithin(MAX_PEER_AGE_MS);
    if (peerBounds.isEmpty()) {
      throw LogErrors.createNoQuorum(
          environment.nodeName(), List.of("none has answered for %dms".formatted(MAX_PEER_AGE_MS)));
    }
    long boundMs = computeGroupBoundMs(peerBounds, environment.clock().getWallTimeMs());
    if (minEventTimeMs < computeMinEventTimeMs(boundMs)) {
      throw LogErrors.createPeriodClosed(environment, minEventTimeMs, boundMs);
    }
  }

  /**
   * Returns the event time before which {@link #checkPeriodOpen} fails for every retry. Returns 0
   * if that is after wallTimeMs or {@link #isUnconfirmed}, because such a bound can be lowered.
   * Thread-safe.
   */
  long getOpenPeriodStartMs(long wallTimeMs) {
    long boundMs = computeGroupBoundMs(listPeerBoundsWithin(MAX_PEER_AGE_MS), wallTimeMs);
    long startMs = computeMinEventTimeMs(boundMs);
    return startMs > wallTimeMs || isUnconfirmed() ? 0 : startMs;
  }

  private long computeGroupBoundMs(List<PeerBound> peerBounds, long wallTimeMs) {
    long boundMs = Math.max(ownBoundMs, wallTimeMs);
    // A checkpoint without this node has raised the bounds of both peers.
    OptionalLong sharedBoundMs =
        listRecentPeerBounds().stream().mapToLong(PeerBound::boundMs).min();
    return sharedBoundMs.isPresent()
        ? Math.max(boundMs, sharedBoundMs.getAsLong())
        : computeMaxBoundMs(peerBounds, boundMs);
  }

  private static long computeMaxBoundMs(List<PeerBound> peerBounds, long minBoundMs) {
    return peerBounds.stream().mapToLong(PeerBound::boundMs).reduce(minBoundMs, Math::max);
  }

  /** Returns both peers' bounds, or none unless both have caught up and recently reported one. */
  private List<PeerBound> listRecentPeerBounds() {
    List<PeerBound> peerBounds = listPeerBoundsWithin(MAX_RECENT_PEER_AGE_MS);
    peerBounds.removeIf(peer -> !peer.caughtUp() || peer.boundMs() <= 0);
    return peerBounds.size() == peerNames.size() ? peerBounds : List.of();
  }

  private CompletableFuture<Void> requestPeerBounds() {
    long requestMonotonicMs = environment.clock().getMonotonicMs();
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<String> failures = new ArrayList<>();
    for (String peerName : peerNames) {
      var _ =
          client
              .getInventory(peerName, REQUEST_TIMEOUT_MS)
              .whenComplete(
                  (inventory, failure) -> {
                    if (failure == null) {
                      recordPeerBound(inventory, requestMonotonicMs);
                      result.complete(null);
                      return;
                    }
                    failures.add("peer=" + peerName + ": " + Futures.unwrap(failure).getMessage());
                    if (failures.size() == peerNames.size()) {
                      result.completeExceptionally(
                          LogErrors.createNoQuorum(environment.nodeName(), failures));
                    }
                  });
    }
    return result;
  }

  /**
   * Returns whether the own bound refuses even events of nowMs, and a peer confirms this node's
   * clock. A lower bound stays, because slow clocks look like corrected ones.
   */
  private boolean isFromFastClocks(long nowMs) {
    if (computeMinEventTimeMs(ownBoundMs) <= nowMs) {
      return false;
    }
    Agreement agreement = clock.readClock().agreement();
    return agreement == Agreement.UNANIMOUS || agreement == Agreement.CONFIRMED;
  }

  private List<PeerBound> listPeerBoundsWithin(long ageMs) {
    long oldestMs = environment.clock().getMonotonicMs() - ageMs;
    List<PeerBound> peerBounds = new ArrayList<>(boundsByPeer.values());
    peerBounds.removeIf(peer -> peer.requestMonotonicMs() < oldestMs);
    return peerBounds;
  }

  private long computeMinEventTimeMs(long boundMs) {
    return boundMs
        - LatenessState.read(environment.settings()).getAcceptedLatenessMs(boundMs)
        - CommonSettings.CLOCK_TOLERANCE.toMillis()
        - MAX_REQUEST_DELAY_MS;
  }
}
