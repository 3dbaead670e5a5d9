package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.Connectivity;
import com.caravel.adrollup.mirror.MirrorAssignment;
import com.caravel.adrollup.mirror.MirrorProtocol;
import com.caravel.adrollup.mirror.MirrorProtocol.ProbeRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.ProbeResponse;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Chooses a replica's mirror for one site group: the best-ranked candidate among those with the
 * best access to the site, and of those, one that is neither slow nor stale. All replicas apply
 * this rule, so they converge on one mirror. Event loop only.
 */
final class MirrorSelector {
  private static final long PROBE_INTERVAL_MS = 500;
  private static final long PROBE_TIMEOUT_MS = 1_000;
  private static final long FAILURE_MEMORY_MS = 5_000;

  /**
   * How long a candidate must be preferable, since mirrors notice a link change at different times.
   */
  private static final int CONFIRMATION_ROUNDS = 2;

  /**
   * The number of live candidates that poll an unreachable site. If every node did, they would all
   * connect when a cut ends, and many would mirror the same batches over the link.
   */
  private static final int LIVE_PROBE_COUNT = 3;

  /**
   * The time without a connected mirror after which the nodes of one shard after another also poll
   * the site, in case only the candidates are cut off from it.
   */
  private static final long SEARCH_DELAY_MS = 15_000;

  private static final long SEARCH_STEP_MS = 5_000;

  /** A node that the search found yields to candidates that reconnect a little later. */
  private static final int SEARCH_CONFIRMATION_ROUNDS = 10;

  private static final Comparator<ProbeResponse> ACCESS_ORDER =
      Comparator.comparing(ProbeResponse::connectivity)
          .thenComparing(access -> !access.clockSlow())
          .thenComparing(access -> !access.degraded());

  private final ReplicaContext context;
  private final String groupName;
  private List<String> candidates = List.of();
  private long topologyVersion;
  private String mirror = "";
  private String proposedMirror = "";
  private int confirmationCount;
  private int unresponsiveCount;
  private long nextProbeMs;
  private long failureExpiryMs;
  private long lastConnectedMs;
  private boolean wasDegraded;

  MirrorSelector(ReplicaContext context, String groupName) {
    this.context = context;
    this.groupName = groupName;
    lastConnectedMs = context.getNowMs();
    updateCandidates();
  }

  String getMirror() {
    return mirror;
  }

  /**
   * Leaves a mirror that timed out or failed twice. One quick failure may be a closed connection.
   */
  void recordFailure(String nodeName, boolean timedOut) {
    boolean repeated = context.getNowMs() < failureExpiryMs;
    failureExpiryMs = context.getNowMs() + context.scaleTimeoutMs(FAILURE_MEMORY_MS);
    if (nodeName.equals(mirror) && (timedOut || repeated)) {
      selectNextCandidate();
    }
  }

  /**
   * Probes the candidates, unless the preferred one is in use and healthy. The parameters describe
   * the current mirror. While releaseBlocked is set, the probed candidates release batches.
   */
  void runMaintenance(ProbeResponse access, boolean releaseBlocked) {
    updateCandidates();
    boolean connected = access.connectivity() == Connectivity.CONNECTED;
    lastConnectedMs = connected ? context.getNowMs() : lastConnectedMs;
    if (access.degraded() && !wasDegraded) {
      // Probes would take a second to find the successor. They correct this choice if it is worse.
      selectNextCandidate();
    }
    wasDegraded = access.degraded();
    boolean healthy = connected && !access.clockSlow() && !access.degraded() && !releaseBlocked;
    if (context.getNowMs() < nextProbeMs || (healthy && mirror.equals(candidates.getFirst()))) {
      return;
    }
    nextProbeMs = context.getNowMs() + context.scaleTimeoutMs(PROBE_INTERVAL_MS);
    int rank = candidates.indexOf(mirror);
    int probeCount =
        Math.max(rank + 1, healthy && rank >= 0 ? 0 : LIVE_PROBE_COUNT + unresponsiveCount);
    List<String> preferred =
        Stream.concat(candidates.stream().limit(probeCount), Stream.of(mirror)).distinct().toList();
    List<String> probed =
        Stream.concat(preferred.stream(), listSearchedNodes()).distinct().toList();
    List<CompletableFuture<Optional<ProbeResponse>>> probes =
        probed.stream().map(nodeName -> probeCandidate(nodeName, releaseBlocked)).toList();
    context
        .getLoop()
        .haltOnFailure(
            Futures.collectAll(probes)
                .thenAccept(results -> acceptProbes(probed, preferred.size(), results)));
  }

  /** The wall clock selects the shard, so that all replicas make the same nodes poll. */
  private Stream<String> listSearchedNodes() {
    if (context.getNowMs() - lastConnectedMs < context.scaleTimeoutMs(SEARCH_DELAY_MS)) {
      return Stream.empty();
    }
    List<Shard> shards = context.environment().topology().getActiveShards();
    long step =
        context.environment().clock().getWallTimeMs() / context.scaleTimeoutMs(SEARCH_STEP_MS);
    Shard shard = shards.get(Math.floorMod(step, shards.size()));
    return Stream.concat(Stream.of(proposedMirror), shard.replicas().stream());
  }

  /** The nodes in probed after the first preferredCount are those of the search. */
  private void acceptProbes(
      List<String> probed, int preferredCount, List<Optional<ProbeResponse>> results) {
    unresponsiveCount = Collections.frequency(results.subList(0, preferredCount), Optional.empty());
    results.stream()
        .flatMap(Optional::stream)
        .max(ACCESS_ORDER)
        .map(best -> results.indexOf(Optional.of(best)))
        .ifPresent(
            index ->
                proposeMirror(
                    probed.get(index),
                    index < preferredCount ? CONFIRMATION_ROUNDS : SEARCH_CONFIRMATION_ROUNDS));
  }

  private CompletableFuture<Optional<ProbeResponse>> probeCandidate(
      String nodeName, boolean releaseRequested) {
    return context
        .environment()
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            MirrorProtocol.PROBE,
            Message.of(new ProbeRequest(groupName, releaseRequested)),
            PROBE_TIMEOUT_MS)
        .handle(
            (response, failure) ->
                failure == null ? Optional.of(response.body()) : Optional.empty());
  }

  private void proposeMirror(String nodeName, int requiredRounds) {
    confirmationCount = nodeName.equals(proposedMirror) ? confirmationCount + 1 : 1;
    proposedMirror = nodeName;
    if (confirmationCount >= requiredRounds && isActiveNode(nodeName)) {
      selectMirror(nodeName);
    }
  }

  private boolean isActiveNode(String nodeName) {
    return context.environment().topology().getActiveShards().stream()
        .anyMatch(shard -> shard.replicas().contains(nodeName));
  }

  private void selectNextCandidate() {
    selectMirror(candidates.get((candidates.indexOf(mirror) + 1) % candidates.size()));
  }

  private void selectMirror(String nodeName) {
    mirror = nodeName;
    proposedMirror = nodeName;
    confirmationCount = 0;
    nextProbeMs = context.getNowMs() + context.scaleTimeoutMs(PROBE_INTERVAL_MS);
  }

  private void updateCandidates() {
    Topology topology = context.environment().topology();
    if (topology.version() != topologyVersion) {
      topologyVersion = topology.version();
      candidates =
          MirrorAssignment.rankCandidates(topology, groupName, context.environment().nodeName());
      if (!candidates.contains(mirror)) {
        selectMirror(candidates.getFirst());
      } else if (!isActiveNode(proposedMirror)) {
        proposedMirror = mirror;
      }
    }
  }
}
