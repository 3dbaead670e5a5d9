package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;

/** Asks all replicas for their state, on behalf of statements. Thread-safe; methods block. */
final class ReplicaPoller {
  private static final long TIMEOUT_MS = 5_000;

  /** A replica lags if one of its watermarks is this much older than those of both peers. */
  private static final long MAX_LAG_MS = 5_000;

  private final NodeEnvironment environment;
  private final FailureDetector detector;
  private volatile Set<String> laggingReplicas = Set.of();

  ReplicaPoller(NodeEnvironment environment, FailureDetector detector) {
    this.environment = environment;
    this.detector = detector;
  }

  /**
   * Returns the responses by replica, or throws unless two replicas of each shard answer. It omits
   * a replica that lags, as after an outage, and the next poll makes all runs omit it too.
   */
  Map<String, ReconcileProtocol.CheckResponse> pollReplicas(
      Topology topology, List<TimeRange> ranges) throws InterruptedException {
    var request =
        Message.of(
            new ReconcileProtocol.CheckRequest(
                ranges, laggingReplicas, detector.listTimedOutSiteNodes()));
    Map<String, CompletableFuture<Message<ReconcileProtocol.CheckResponse>>> calls =
        new HashMap<>();
    for (Shard shard : topology.getActiveShards()) {
      for (String name : shard.replicas()) {
        calls.put(
            name,
            environment
                .rpc()
                .call(name, Lane.CONTROL, ReconcileProtocol.CHECK, request, TIMEOUT_MS));
      }
    }
    Map<String, ReconcileProtocol.CheckResponse> responses = new HashMap<>();
    detector.startPings(calls);
    for (var call : calls.entrySet()) {
      try {
        responses.put(
            call.getKey(),
            detector
                .awaitResponse(call.getKey(), call.getValue(), StatementGate.NODE_TIMEOUT_MS)
                .body());
      } catch (ServiceException | CompletionException _) {
        // The replica counts toward no quorum, and SnapshotCheck keeps its unverified rows unread.
      }
    }
    Set<String> lagging = new TreeSet<>();
    for (Shard shard : topology.getActiveShards()) {
      StatementGate.checkQuorum(shard, responses::containsKey);
      if (responses.keySet().containsAll(shard.replicas())) {
        shard.replicas().stream()
            .filter(name -> isLagging(topology, name, shard.getPeers(name), responses))
            .findFirst()
            .ifPresent(lagging::add);
      }
    }
    laggingReplicas = lagging;
    responses.keySet().removeAll(lagging);
    return responses;
  }

  private static boolean isLagging(
      Topology topology,
      String nodeName,
      List<String> peers,
      Map<String, ReconcileProtocol.CheckResponse> responses) {
    for (SiteGroup group : topology.getReportedGroups()) {
      ToLongFunction<String> watermarkMs =
          name ->
              Math.max(
                  0,
                  Objects.requireNonNull(responses.get(name)).watermarks().getWatermarkMs(group));
      if (peers.stream()
          .allMatch(
              peer ->
                  watermarkMs.applyAsLong(peer) - watermarkMs.applyAsLong(nodeName) > MAX_LAG_MS)) {
        return true;
      }
    }
    return false;
  }
}
