package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.Headroom;
import com.caravel.adrollup.query.admission.NodeLoad;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.NodeState;
import com.caravel.adrollup.query.session.ShardProtocol.ProbeRequest;
import com.caravel.adrollup.query.session.ShardProtocol.ProbeResponse;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * What a coordinator knows about one central node. Every response carries the node's state, and
 * probes fill the gaps: one for all sessions there, and none without queries. A node answers probes
 * on its event loop, so an unanswered probe distinguishes a paused node from a long scan. Confined
 * to the event loop.
 */
final class NodeMonitor {
  static final long PROBE_INTERVAL_MS = 25;

  /** The longest wait for a silent replica whose peers would give a partial answer. */
  static final long MAX_PAUSE_MS = 2_000;

  private static final long MAX_PROBE_INTERVAL_MS = 200;
  private static final long PROBE_TIMEOUT_MS = 4_000;
  private static final long MIN_PROBE_TIMEOUT_MS = 50;
  private static final long MAX_STATE_AGE_MS = 2_000;
  private static final long FAILURE_PENALTY_MS = 1_000;
  private static final int MAX_UNRESPONSIVE_BACKLOG_GROWTH = 4;
  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  /** A smaller slowdown is noise, or the result of having more than a third of the queries. */
  private static final double TOLERATED_SLOWDOWN = 1.25;

  // These convert a slowdown into a delay. They are of costly calls, which form the tail.
  private static final long SIMPLE_CALL_MS = 100;
  private static final long COMPLEX_CALL_MS = 1_000;

  /** A complex query shares the threads with the large backlog, instead of waiting for its end. */
  private static final int LARGE_BACKLOG_DIVISOR = 8;

  /** Spreads an advertiser's concurrent queries, which its replica's state does not show yet. */
  private static final long SESSION_LOAD_MS = 10;

  /** Exceeds the delay that the choice of replicas ignores, so that calls stay within a zone. */
  private static final long OTHER_ZONE_DELAY_MS = 25;

  private final NodeEnvironment environment;
  private final String name;
  private final LongConsumer busyFlowListener;
  private final Set<ReplicaSession> sessions = new LinkedHashSet<>();
  private final Map<Long, Integer> sessionCountByFlow = new HashMap<>();
  private CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(null);
  private NodeState state = NodeState.UNKNOWN;
  private Slowdown.Samples samples = Slowdown.Samples.NONE;
  private long probeSentMs = NEVER_MS;
  private long stateReceivedMs = NEVER_MS;
  private long failureTimeMs = NEVER_MS;
  private long tickTimeMs;
  private long unresponsiveMs;
  private int failedProbeCount;
  private double smoothedRoundTripMs;

  private boolean timerScheduled;
  private long zoneTopologyVersion = -1;
  private boolean isInOtherZone;

  NodeMonitor(NodeEnvironment environment, String name, LongConsumer busyFlowListener) {
    this.busyFlowListener = busyFlowListener;
    this.environment = environment;
    this.name = name;
  }

  String getName() {
    return name;
  }

  void addSession(ReplicaSession session) {
    if (sessions.add(session)) {
      sessionCountByFlow.merge(session.getFlowKey(), 1, Integer::sum);
    }
    scheduleTimer();
  }

  void removeSession(ReplicaSession session) {
    if (sessions.remove(session)) {
      sessionCountByFlow.computeIfPresent(
          session.getFlowKey(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Probes the node if its state is older than {@code maxAgeMs}, and returns whether it did. */
  boolean refreshState(long maxAgeMs) {
    return getAgeMs(stateReceivedMs) >= maxAgeMs && sendProbe(maxAgeMs);
  }

  CompletableFuture<?> getLastProbe() {
    return lastProbe;
  }

  void recordState(NodeState newState) {
    state = newState;
    stateReceivedMs = environment.clock().getMonotonicMs();
    unresponsiveMs = 0;
    failedProbeCount = 0;
    newState.busyFlows().forEach(busyFlowListener::accept);
  }

  void recordFailure() {
    failureTimeMs = environment.clock().getMonotonicMs();
  }

  /** Records that a call took {@code durationMs} here, and {@code referenceMs} on other shards. */
  void recordDuration(long durationMs, long referenceMs) {
    samples = samples.addCall(durationMs, referenceMs);
  }

  /** Returns the measurements since the previous call, for a request to the node. */
  Slowdown.Samples takeSamples() {
    Slowdown.Samples taken = samples;
    samples = Slowdown.Samples.NONE;
    return taken;
  }

  double getSlowdown() {
    return state.slowdown();
  }

  /** Returns the time for which probes have been unanswered while this node was running. */
  long getUnresponsiveMs() {
    return unresponsiveMs;
  }

  /** Returns whether a probe is unanswered for much longer than is usual for this node. */
  boolean isUnresponsive() {
    return unresponsiveMs >= Math.max(MIN_PROBE_TIMEOUT_MS, (long) (4 * smoothedRoundTripMs));
  }

  boolean isHealthy() {
    return isHealthyOrBrieflyUnresponsive() && !isUnresponsive();
  }

  /** Returns whether the node is healthy, or was until at most {@link #MAX_PAUSE_MS} ago. */
  boolean isHealthyOrBrieflyUnresponsive() {
    return state.watermarkMsByGroup() != null
        && failedProbeCount == 0
        && unresponsiveMs < MAX_PAUSE_MS
        && getAgeMs(failureTimeMs) > FAILURE_PENALTY_MS;
  }

  /**
   * Returns false only if the node is known to be unreachable, or to give partial answers. One
   * failed probe proves nothing, because a pause of this node also breaks connections.
   */
  boolean mayAnswerCompletely(long maxUnresponsiveMs) {
    if (unresponsiveMs >= maxUnresponsiveMs || failedProbeCount > 1) {
      return false;
    }
    Map<String, Long> watermarksMs = state.watermarkMsByGroup();
    long receivedWallTimeMs = environment.clock().getWallTimeMs() - getAgeMs(stateReceivedMs);
    return isStateObsolete()
        || (watermarksMs != null
            && !Completeness.isPartial(
                environment.topology(), new SnapshotWatermarks(receivedWallTimeMs, watermarksMs)));
  }

  /** Returns whether this node is over max_lag behind {@code peer}, which may answer soon. */
  boolean isSupersededBy(NodeMonitor peer) {
    return peer.isHealthyOrBrieflyUnresponsive()
        && computeLagMs(peer) > environment.settings().getMillis(CommonSettings.MAX_LAG);
  }

  /** Returns the most by which a watermark of this node is behind that of {@code peer}. */
  long computeLagMs(NodeMonitor peer) {
    Map<String, Long> watermarksMs = state.watermarkMsByGroup();
    Map<String, Long> peerWatermarksMs = peer.state.watermarkMsByGroup();
    if (watermarksMs == null || peerWatermarksMs == null) {
      return 0;
    }
    long lagMs = 0;
    for (Map.Entry<String, Long> entry : peerWatermarksMs.entrySet()) {
      lagMs = Math.max(lagMs, entry.getValue() - watermarksMs.getOrDefault(entry.getKey(), 0L));
    }
    return lagMs - Math.max(0, peer.stateReceivedMs - stateReceivedMs);
  }

  /**
   * Returns the time that the network, the backlog and a slowdown add to a call of {@code flowKey}.
   * A further call often follows, so the round trip to another zone counts twice.
   */
  long estimateDelayMs(long flowKey) {
    NodeLoad load = state.load();
    long backlogMs =
        load.shared().smallMs()
            + load.getFlowBacklog(flowKey).smallMs()
            + (FlowKeys.isSimpleFlow(flowKey)
                ? 0
                : load.shared().largeMs() / LARGE_BACKLOG_DIVISOR);
    return Math.max(0, backlogMs - getAgeMs(stateReceivedMs))
        + state.penaltyMs()
        + (isInOtherZone() ? OTHER_ZONE_DELAY_MS + (long) smoothedRoundTripMs : 0)
        + (long)
            (smoothedRoundTripMs
                + (FlowKeys.isSimpleFlow(flowKey) ? SIMPLE_CALL_MS : COMPLEX_CALL_MS)
                    * Math.max(0, state.slowdown() - TOLERATED_SLOWDOWN))
        + SESSION_LOAD_MS * sessionCountByFlow.getOrDefault(flowKey, 0);
  }

  /** Returns the time that the node needs for all of its tasks. */
  long getBacklogMs() {
    NodeLoad.Backlog backlog = state.load().shared();
    return Math.max(0, backlog.smallMs() + backlog.largeMs() - getAgeMs(stateReceivedMs));
  }

  long getPenaltyMs() {
    return state.penaltyMs();
  }

  long getToleranceMs() {
    return state.load().toleranceMs();
  }

  /** Returns the headroom if the limits are {@code toleranceMs} higher than their settings. */
  Headroom computeHeadroom(long flowKey, long toleranceMs) {
    // A backlog shrinks as time passes, but may be growing while its node does not answer.
    long backlogMs =
        state.load().shared().smallMs() + state.load().getFlowBacklog(flowKey).smallMs();
    long drainedMs =
        isUnresponsive()
            ? -Math.min(unresponsiveMs, MAX_UNRESPONSIVE_BACKLOG_GROWTH * backlogMs)
            : getAgeMs(stateReceivedMs);
    // The event loops' queues are a backlog that no task shows.
    long creditMs = drainedMs - (long) smoothedRoundTripMs;
    return Headroom.compute(state.load(), creditMs, toleranceMs, flowKey, environment.settings());
  }

  boolean isStateObsolete() {
    return getAgeMs(stateReceivedMs) > MAX_STATE_AGE_MS;
  }

  private boolean isInOtherZone() {
    Topology topology = environment.topology();
    if (zoneTopologyVersion != topology.version()) {
      zoneTopologyVersion = topology.version();
      NodeSpec own = topology.findNode(environment.nodeName());
      NodeSpec other = topology.findNode(name);
      isInOtherZone = own != null && other != null && !own.zone().equals(other.zone());
    }
    return isInOtherZone;
  }

  private void scheduleTimer() {
    if (!timerScheduled && !(sessions.isEmpty() && lastProbe.isDone())) {
      timerScheduled = true;
      tickTimeMs = environment.clock().getMonotonicMs();
      environment.loop().schedule(PROBE_INTERVAL_MS, this::handleTimer);
    }
  }

  private void handleTimer() {
    timerScheduled = false;
    if (!lastProbe.isDone()) {
      // A late timer shows that this node was paused, which says nothing about the other one.
      long startMs = Math.max(tickTimeMs, Math.max(probeSentMs, stateReceivedMs));
      unresponsiveMs += Math.min(getAgeMs(startMs), PROBE_INTERVAL_MS);
    } else if (!sessions.isEmpty()) {
      sendProbe(sessions.stream().anyMatch(this::needsProbe) ? 0 : MAX_PROBE_INTERVAL_MS);
    }
    scheduleTimer();
  }

  /**
   * Any response shows that the node is alive, and a session tolerates a silence of half its age.
   */
  private boolean needsProbe(ReplicaSession session) {
    long ageMs = getAgeMs(session.getStartTimeMs());
    return Math.min(ageMs, getAgeMs(stateReceivedMs)) >= Math.max(PROBE_INTERVAL_MS, ageMs / 2);
  }

  private boolean sendProbe(long minIntervalMs) {
    if (!lastProbe.isDone() || getAgeMs(probeSentMs) < minIntervalMs) {
      return false;
    }
    probeSentMs = environment.clock().getMonotonicMs();
    List<ReplicaSession> probedSessions = List.copyOf(sessions);
    ProbeRequest request =
        new ProbeRequest(
            probedSessions.stream().map(ReplicaSession::getSessionId).toList(), takeSamples());
    lastProbe =
        environment
            .rpc()
            .call(name, Lane.CONTROL, ShardProtocol.PROBE, Message.of(request), PROBE_TIMEOUT_MS)
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    recordResponse(response.body(), probedSessions);
                  } else {
                    recordProbeFailure(Futures.unwrap(failure), probedSessions);
                  }
                });
    scheduleTimer();
    return true;
  }

  private void recordResponse(ProbeResponse response, List<ReplicaSession> probedSessions) {
    recordState(response.state());
    // The cap keeps one long pause from hiding the next.
    long roundTripMs = Math.min(getAgeMs(probeSentMs), 4 * MIN_PROBE_TIMEOUT_MS);
    smoothedRoundTripMs += ((double) roundTripMs - smoothedRoundTripMs) / 8;

    for (int index = 0; index < probedSessions.size(); index++) {
      probedSessions.get(index).recordActivity(response.activities().get(index), stateReceivedMs);
    }
  }

  private void recordProbeFailure(Throwable failure, List<ReplicaSession> probedSessions) {
    failedProbeCount++;
    if (getAgeMs(stateReceivedMs) >= PROBE_TIMEOUT_MS
        && (unresponsiveMs >= MAX_PAUSE_MS || failedProbeCount > 1)) {
      probedSessions.forEach(session -> session.close(failure));
    }
  }

  private long getAgeMs(long timeMs) {
    return environment.clock().getMonotonicMs() - timeMs;
  }
}
