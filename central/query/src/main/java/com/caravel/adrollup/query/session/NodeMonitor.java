package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.query.admission.FlowKeys;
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
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows about one central node. It probes the node while it has sessions there,
 * however many, and sends nothing when it has no queries. A node answers probes on its event loop,
 * so an unanswered probe distinguishes a paused node from a long scan. Confined to the event loop.
 */
final class NodeMonitor {
  static final long PROBE_INTERVAL_MS = 25;

  /** The longest wait for a silent replica whose peers would give a partial answer. */
  static final long MAX_PAUSE_MS = 2_000;

  private static final long MAX_PROBE_INTERVAL_MS = 200;
  private static final long PROBE_TIMEOUT_MS = 4_000;
  private static final long MIN_SILENCE_LIMIT_MS = 50;
  private static final long REFRESH_INTERVAL_MS = 500;
  private static final long MAX_STATE_AGE_MS = 2_000;
  private static final long FAILURE_PENALTY_MS = 1_000;
  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  /** Spreads an advertiser's concurrent queries, which share one fair queue on each replica. */
  private static final long SESSION_LOAD_MS = 10;

  private final NodeEnvironment environment;
  private final String name;
  private final LongConsumer busyFlowListener;
  private final Set<ReplicaSession> sessions = new LinkedHashSet<>();
  private CompletableFuture<?> lastProbe = CompletableFuture.completedFuture(null);
  private @Nullable Map<String, Long> watermarkMsByGroup;
  private final Map<Long, Integer> sessionCountByFlow = new HashMap<>();
  private long loadMs;
  // The node's wall time minus the coordinator's monotonic time.
  private @Nullable Long clockOffsetMs;
  private long probeSentMs = NEVER_MS;
  private long stateReceivedMs = NEVER_MS;
  private long responseReceivedMs = NEVER_MS;
  private long failureTimeMs = NEVER_MS;
  private double smoothedRoundTripMs;
  private boolean timerScheduled;
  private boolean lastProbeFailed;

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

  /** Probes the node unless its state is recent. Returns the probe if that state is obsolete. */
  @Nullable CompletableFuture<?> refreshState() {
    boolean obsolete = isStateObsolete();
    return sendProbe(REFRESH_INTERVAL_MS) && obsolete ? lastProbe : null;
  }

  boolean isStateObsolete() {
    return getAgeMs(probeSentMs) > MAX_STATE_AGE_MS;
  }

  void recordCallResponse() {
    responseReceivedMs = environment.clock().getMonotonicMs();
  }

  void recordFailure() {
    failureTimeMs = environment.clock().getMonotonicMs();
  }

  /** Returns the age of the unanswered probe, or 0 if there is none. */
  long getSilenceMs() {
    return lastProbe.isDone() ? 0 : getAgeMs(probeSentMs);
  }

  /** Returns whether a probe is unanswered for much longer than is usual for this node. */
  boolean isUnresponsive() {
    return getSilenceMs() > Math.max(MIN_SILENCE_LIMIT_MS, (long) (4 * smoothedRoundTripMs));
  }

  boolean isHealthy() {
    return watermarkMsByGroup != null
        && !isUnresponsive()
        && getAgeMs(failureTimeMs) > FAILURE_PENALTY_MS;
  }

  /** Returns whether the node is healthy, or was until at most {@link #MAX_PAUSE_MS} ago. */
  boolean isHealthyOrBrieflySilent() {
    return watermarkMsByGroup != null
        && getSilenceMs() < MAX_PAUSE_MS
        && getAgeMs(failureTimeMs) > FAILURE_PENALTY_MS;
  }

  /** Returns whether the node's state is unknown or obsolete, and a probe may soon replace it. */
  boolean isAwaitingState() {
    return !lastProbe.isDone()
        && !lastProbeFailed
        && getSilenceMs() < MAX_PAUSE_MS
        && probeSentMs - stateReceivedMs > MAX_STATE_AGE_MS;
  }

  /** Returns whether the node has reported a watermark within max_lag for every site group. */
  boolean hasCurrentWatermarks() {
    Map<String, Long> watermarksMs = watermarkMsByGroup;
    long oldestMs = environment.clock().getWallTimeMs() - getMaxLagMs();
    return watermarksMs != null
        && environment.topology().getReportedGroups().stream()
            .allMatch(group -> watermarksMs.getOrDefault(group.name(), 0L) >= oldestMs);
  }

  /** Returns whether this node is over max_lag behind {@code peer}, which may answer soon. */
  boolean isSupersededBy(NodeMonitor peer) {
    return peer.isHealthyOrBrieflySilent() && computeLagMs(peer) > getMaxLagMs();
  }

  /** Returns whether this node's wall clock is known to be over 5 s ahead of that of peer. */
  boolean isClockAheadOf(NodeMonitor peer) {
    return clockOffsetMs != null
        && peer.clockOffsetMs != null
        && CommonSettings.isInFuture(clockOffsetMs, peer.clockOffsetMs);
  }

  private long getMaxLagMs() {
    return environment.settings().getMillis(CommonSettings.MAX_LAG);
  }

  /** Returns the most by which a watermark of this node is behind that of {@code peer}. */
  long computeLagMs(NodeMonitor peer) {
    if (watermarkMsByGroup == null || peer.watermarkMsByGroup == null) {
      return 0;
    }
    long lagMs = 0;
    for (Map.Entry<String, Long> entry : peer.watermarkMsByGroup.entrySet()) {
      lagMs =
          Math.max(lagMs, entry.getValue() - watermarkMsByGroup.getOrDefault(entry.getKey(), 0L));
    }
    return lagMs - Math.max(0, peer.stateReceivedMs - stateReceivedMs);
  }

  /** Returns the node's reported load, plus this coordinator's sessions of {@code advertiser}. */
  long estimateLoadMs(@Nullable Long advertiser) {
    return Math.max(0, loadMs - getAgeMs(stateReceivedMs))
        + SESSION_LOAD_MS
            * sessionCountByFlow.getOrDefault(FlowKeys.getAdvertiserKey(advertiser), 0);
  }

  private void scheduleTimer() {
    if (timerScheduled || sessions.isEmpty()) {
      return;
    }
    timerScheduled = true;
    environment
        .loop()
        .schedule(
            PROBE_INTERVAL_MS,
            () -> {
              timerScheduled = false;
              if (!sessions.isEmpty()) {
                sendProbe(sessions.stream().anyMatch(this::needsProbe) ? 0 : MAX_PROBE_INTERVAL_MS);
              }
              scheduleTimer();
            });
  }

  /**
   * Any response shows that the node is alive, and a session tolerates a silence of half its age.
   */
  private boolean needsProbe(ReplicaSession session) {
    long ageMs = getAgeMs(session.getStartTimeMs());
    return Math.min(ageMs, getAgeMs(responseReceivedMs)) >= Math.max(PROBE_INTERVAL_MS, ageMs / 2);
  }

  private boolean sendProbe(long minIntervalMs) {
    if (!lastProbe.isDone() || getAgeMs(probeSentMs) < minIntervalMs) {
      return false;
    }
    probeSentMs = environment.clock().getMonotonicMs();
    List<ReplicaSession> probedSessions = List.copyOf(sessions);
    ProbeRequest request =
        new ProbeRequest(probedSessions.stream().map(ReplicaSession::getSessionId).toList());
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
    return true;
  }

  private void recordResponse(ProbeResponse response, List<ReplicaSession> probedSessions) {
    watermarkMsByGroup = response.watermarkMsByGroup();
    lastProbeFailed = false;
    loadMs = response.loadMs();
    stateReceivedMs = environment.clock().getMonotonicMs();
    responseReceivedMs = stateReceivedMs;
    clockOffsetMs = response.wallTimeMs() == 0 ? null : response.wallTimeMs() - stateReceivedMs;
    response.busyFlows().forEach(busyFlowListener::accept);
    // The cap keeps one long pause from hiding the next.
    smoothedRoundTripMs +=
        ((double) Math.min(getAgeMs(probeSentMs), 4 * MIN_SILENCE_LIMIT_MS) - smoothedRoundTripMs)
            / 8;
    for (int index = 0; index < probedSessions.size(); index++) {
      probedSessions.get(index).recordActivity(response.activities().get(index), stateReceivedMs);
    }
  }

  private void recordProbeFailure(Throwable failure, List<ReplicaSession> probedSessions) {
    watermarkMsByGroup = null;
    lastProbeFailed = true;
    if (getAgeMs(stateReceivedMs) >= PROBE_TIMEOUT_MS) {
      probedSessions.forEach(session -> session.close(failure));
    }
  }

  private long getAgeMs(long timeMs) {
    return environment.clock().getMonotonicMs() - timeMs;
  }
}
