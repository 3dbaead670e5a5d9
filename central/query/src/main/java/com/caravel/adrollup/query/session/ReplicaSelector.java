package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.Headroom;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders a shard's replicas for a query: healthy before unhealthy, fresh before stale, and then by
 * the expected delay of a call. A briefly silent replica precedes one that is over max_lag behind
 * it. Among equals an advertiser that is not busy always gets the same one, so that each replica
 * caches a third of the advertisers. Confined to the event loop.
 */
final class ReplicaSelector {
  private static final long MAX_LAG_MS = 1_500;
  private static final long MAX_EXTRA_DELAY_MS = 20;
  private static final long REFRESH_WAIT_MS = 20;
  private static final long REFRESH_INTERVAL_MS = 1_000;
  private static final int MAX_TRACKED_FLOW_COUNT = 1_024;

  /** Near a limit, the shard that decides about admission is probed this often. */
  private static final long BOTTLENECK_REFRESH_INTERVAL_MS = 25;

  /** Moving a stripe costs its cached pages, so only a warm-up or a slow disk does. */
  private static final long MAX_STRIPE_PENALTY_MS = 500;

  /** Two replicas with half of the days each are faster than a replica of this slowdown. */
  private static final double MAX_STRIPE_SLOWDOWN = 1.5;

  /** This node forwards its reports from the first slowdown, until it falls below the second. */
  private static final double MIN_FORWARDING_SLOWDOWN = 2;

  private static final double MAX_COORDINATING_SLOWDOWN = 1.3;

  private record Candidate(
      NodeMonitor node, boolean preferred, boolean unhealthy, long lagMs, long extraDelayMs) {
    boolean isUsable() {
      return !unhealthy && lagMs <= MAX_LAG_MS;
    }
  }

  private static final Comparator<Candidate> PREFERENCE_ORDER =
      Comparator.comparing(Candidate::preferred, Comparator.reverseOrder())
          .thenComparing(Candidate::unhealthy)
          .thenComparingLong(candidate -> Math.max(candidate.lagMs(), MAX_LAG_MS))
          .thenComparingLong(candidate -> Math.max(candidate.extraDelayMs(), MAX_EXTRA_DELAY_MS));

  private final NodeEnvironment environment;
  private final Map<String, NodeMonitor> monitorsByNode = new HashMap<>();
  private final BusyFlows busyFlows;
  private final SequencedMap<Long, List<NodeMonitor>> busyNodesByFlow = new LinkedHashMap<>();
  private int nextRotation;
  private boolean forwarding;

  ReplicaSelector(NodeEnvironment environment) {
    this.environment = environment;
    busyFlows = new BusyFlows(environment.clock());
  }

  /**
   * Returns the rotation of every shard's replicas for one query. Load reports are too old to
   * spread a busy advertiser's queries, which many coordinators send, so these take the replicas in
   * turn. With one rotation for all shards, a query waits behind the same queries on each.
   */
  int selectRotation(@Nullable Long advertiser) {
    long flowKey = FlowKeys.getAdvertiserKey(advertiser);
    return busyFlows.listFlows().contains(flowKey)
        ? nextRotation++ + environment.nodeName().hashCode()
        : new SplittableRandom(flowKey).nextInt(Topology.REPLICATION_FACTOR);
  }

  /**
   * Returns the monitors of {@code nodeNames}, rotated. After an idle period it probes them first.
   */
  CompletableFuture<List<NodeMonitor>> refreshReplicas(List<String> nodeNames, int rotation) {
    List<NodeMonitor> replicas = new ArrayList<>(getMonitors(nodeNames));
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (NodeMonitor replica : replicas) {
      if (replica.refreshState(REFRESH_INTERVAL_MS) && replica.isStateObsolete()) {
        probes.add(replica.getLastProbe());
      }
    }
    Collections.rotate(replicas, rotation);
    CompletableFuture<@Nullable Void> refreshed =
        CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new));
    if (!refreshed.isDone()) {
      environment.loop().schedule(REFRESH_WAIT_MS, () -> refreshed.complete(null));
    }
    return refreshed.handle((_, _) -> replicas);
  }

  /** Returns {@code replicas}, best first. Equal ones keep their order. */
  static List<NodeMonitor> rankReplicas(List<NodeMonitor> replicas, long flowKey) {
    return describeReplicas(replicas, flowKey).stream()
        .sorted(PREFERENCE_ORDER)
        .map(Candidate::node)
        .toList();
  }

  /**
   * Works like {@link #rankReplicas}, but starts with a stripe's {@code owner} if it is healthy and
   * not stale.
   */
  static List<NodeMonitor> rankStripeReplicas(
      List<NodeMonitor> replicas, long flowKey, String owner) {
    return rankReplicas(replicas, flowKey).stream()
        .sorted(
            Comparator.comparing(
                replica ->
                    !(replica.getName().equals(owner)
                        && replica.isHealthy()
                        && replicas.stream().noneMatch(replica::isSupersededBy))))
        .toList();
  }

  /**
   * Returns {@code nodeNames}, which need not be of one shard, healthy and fast ones first. While
   * all of them have a backlog, they count toward the admission of the flow's next queries.
   */
  List<String> rankNodes(List<String> nodeNames, long flowKey) {
    List<NodeMonitor> nodes = getMonitors(nodeNames);
    nodes.forEach(node -> node.refreshState(REFRESH_INTERVAL_MS));
    trackBusyNodes(nodes, flowKey);
    long toleratedMs = findMinDelayMs(nodes, flowKey) + MAX_EXTRA_DELAY_MS;
    return nodes.stream()
        .sorted(
            Comparator.comparing((NodeMonitor node) -> !node.isHealthy())
                .thenComparingLong(node -> Math.max(toleratedMs, node.estimateDelayMs(flowKey))))
        .map(NodeMonitor::getName)
        .toList();
  }

  /**
   * Returns the replicas of {@code shard} that get a stripe, or all if none is known to qualify.
   */
  List<String> listLiveReplicas(Shard shard) {
    List<NodeMonitor> usable = listUsableReplicas(shard);
    double minSlowdown = usable.stream().mapToDouble(NodeMonitor::getSlowdown).min().orElse(1);
    long minPenaltyMs = usable.stream().mapToLong(NodeMonitor::getPenaltyMs).min().orElse(0);
    List<String> liveReplicas =
        usable.stream()
            .filter(
                node ->
                    node.getSlowdown() <= MAX_STRIPE_SLOWDOWN * minSlowdown
                        && node.getPenaltyMs() <= minPenaltyMs + MAX_STRIPE_PENALTY_MS)
            .map(NodeMonitor::getName)
            .toList();
    return liveReplicas.isEmpty() ? shard.replicas() : liveReplicas;
  }

  /** Returns the headroom of {@code flowKey} on the best node of the most loaded group it needs. */
  Headroom computeHeadroom(List<Shard> shards, long flowKey) {
    List<List<NodeMonitor>> groups = new ArrayList<>();
    for (Shard shard : shards) {
      List<NodeMonitor> usable = listUsableReplicas(shard);
      // An overload can make all replicas answer their probes late.
      groups.add(
          usable.isEmpty()
              ? getMonitors(shard.replicas()).stream()
                  .filter(NodeMonitor::isHealthyOrBrieflyUnresponsive)
                  .toList()
              : usable);
    }
    List<NodeMonitor> busyNodes = busyNodesByFlow.remove(flowKey);
    if (busyNodes != null) {
      groups.add(trackBusyNodes(busyNodes, flowKey));
    }
    Headroom minimum = Headroom.UNLIMITED;
    List<NodeMonitor> bottleneck = List.of();
    for (List<NodeMonitor> group : groups) {
      Headroom headroom = computeGroupHeadroom(group, flowKey);
      if (headroom.anyMs() < minimum.anyMs()) {
        bottleneck = group;
      }
      minimum = minimum.selectMinimum(headroom);
    }
    if (isNearLimit(minimum)) {
      bottleneck.forEach(node -> node.refreshState(BOTTLENECK_REFRESH_INTERVAL_MS));
    }
    return minimum;
  }

  /** Returns the healthy {@code nodes}, and remembers them if all have a backlog. */
  private List<NodeMonitor> trackBusyNodes(List<NodeMonitor> nodes, long flowKey) {
    List<NodeMonitor> healthy = nodes.stream().filter(NodeMonitor::isHealthy).toList();
    if (isNearLimit(computeGroupHeadroom(healthy, flowKey))) {
      busyNodesByFlow.putLast(flowKey, nodes);
      if (busyNodesByFlow.size() > MAX_TRACKED_FLOW_COUNT) {
        busyNodesByFlow.pollFirstEntry();
      }
    }
    return healthy;
  }

  private static Headroom computeGroupHeadroom(List<NodeMonitor> nodes, long flowKey) {
    // One warm node can answer in time, so only a cold group accepts a longer backlog.
    long toleranceMs = nodes.stream().mapToLong(NodeMonitor::getToleranceMs).min().orElse(0);
    return nodes.stream()
        .map(node -> node.computeHeadroom(flowKey, toleranceMs))
        .reduce(Headroom::selectMaximum)
        .orElse(Headroom.UNLIMITED);
  }

  private boolean isNearLimit(Headroom headroom) {
    return headroom.anyMs() < environment.settings().getMillis(QuerySettings.MAX_QUEUE_DELAY) / 4;
  }

  /**
   * Returns whether this node, whose slowdown is {@code ownSlowdown}, is much slower than a healthy
   * replica of its shard. So a cluster that is slow everywhere keeps all of its coordinators.
   */
  boolean shouldForward(double ownSlowdown) {
    String ownName = environment.nodeName();
    double ratio = 1;
    if (ownSlowdown > MAX_COORDINATING_SLOWDOWN
        && environment.topology().findNode(ownName) != null) {
      for (NodeMonitor peer :
          getMonitors(environment.topology().getShardOfNode(ownName).getPeers(ownName))) {
        peer.refreshState(REFRESH_INTERVAL_MS);
        if (peer.isHealthy()) {
          ratio = Math.max(ratio, ownSlowdown / Math.max(1, peer.getSlowdown()));
        }
      }
    }
    forwarding = ratio > (forwarding ? MAX_COORDINATING_SLOWDOWN : MIN_FORWARDING_SLOWDOWN);
    return forwarding;
  }

  /** Returns how long a first call may wait for a silent replica, to avoid a partial answer. */
  static long getMaxPauseMs(SessionOptions options) {
    return Math.min(NodeMonitor.MAX_PAUSE_MS, options.timeoutMs() / 4);
  }

  NodeMonitor getMonitor(String nodeName) {
    return monitorsByNode.computeIfAbsent(
        nodeName, name -> new NodeMonitor(environment, name, busyFlows::addFlow));
  }

  private List<NodeMonitor> getMonitors(List<String> nodeNames) {
    return nodeNames.stream().map(this::getMonitor).toList();
  }

  private List<NodeMonitor> listUsableReplicas(Shard shard) {
    return describeReplicas(getMonitors(shard.replicas()), 0).stream()
        .filter(Candidate::isUsable)
        .map(Candidate::node)
        .toList();
  }

  private static long findMinDelayMs(List<NodeMonitor> nodes, long flowKey) {
    return nodes.stream()
        .filter(NodeMonitor::isHealthy)
        .mapToLong(node -> node.estimateDelayMs(flowKey))
        .min()
        .orElse(0);
  }

  private static List<Candidate> describeReplicas(List<NodeMonitor> replicas, long flowKey) {
    long minDelayMs = findMinDelayMs(replicas, flowKey);
    List<Candidate> candidates = new ArrayList<>();
    for (NodeMonitor replica : replicas) {
      long lagMs = 0;
      boolean preferred = replica.isHealthyOrBrieflyUnresponsive();
      for (NodeMonitor peer : replicas) {
        long peerLagMs = peer.equals(replica) ? 0 : replica.computeLagMs(peer);
        lagMs = Math.max(lagMs, peerLagMs);
        preferred &= peerLagMs <= 0 || !replica.isSupersededBy(peer);
      }
      candidates.add(
          new Candidate(
              replica,
              preferred,
              !replica.isHealthy(),
              lagMs,
              replica.estimateDelayMs(flowKey) - minDelayMs));
    }
    return candidates;
  }
}
