package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders a shard's replicas for a query: healthy before unhealthy, fresh before stale, and idle
 * before busy. A briefly silent replica precedes one that is over max_lag behind it. Among equals
 * an advertiser that is not busy always gets the same one, so that each replica caches a third of
 * the advertisers. Confined to the event loop.
 */
final class ReplicaSelector {
  private static final long MAX_LAG_MS = 1_500;
  private static final long MAX_EXTRA_LOAD_MS = 20;
  private static final long REFRESH_WAIT_MS = 20;

  /** Moving a stripe costs its cached pages, so only a warm-up or a long queue does. */
  private static final long MAX_STRIPE_EXTRA_LOAD_MS = 500;

  /** Hedges of slow calls on responsive nodes add at most this share of calls. */
  private static final double HEDGE_RATIO = 0.05;

  private static final double MAX_HEDGE_BURST = 10;

  private record Candidate(
      NodeMonitor node,
      boolean preferred,
      boolean unhealthy,
      boolean clockFast,
      long lagMs,
      long extraLoadMs) {}

  private static final Comparator<Candidate> PREFERENCE_ORDER =
      Comparator.comparing(Candidate::preferred, Comparator.reverseOrder())
          .thenComparing(Candidate::unhealthy)
          .thenComparing(Candidate::clockFast)
          .thenComparingLong(candidate -> Math.max(candidate.lagMs(), MAX_LAG_MS))
          .thenComparingLong(candidate -> Math.max(candidate.extraLoadMs(), MAX_EXTRA_LOAD_MS));

  private final NodeEnvironment environment;
  private final Map<String, NodeMonitor> monitorsByNode = new HashMap<>();
  private final BusyFlows busyFlows;
  private int nextRotation;
  private double hedgeBudget = MAX_HEDGE_BURST;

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
        ? nextRotation++
        : new SplittableRandom(flowKey).nextInt(Topology.REPLICATION_FACTOR);
  }

  /**
   * Returns the replicas of {@code shard}, best first. After an idle period it probes them first.
   */
  CompletableFuture<List<NodeMonitor>> rankReplicas(
      Shard shard, SessionOptions options, int rotation) {
    Long advertiser = options.advertiser();
    hedgeBudget = Math.min(MAX_HEDGE_BURST, hedgeBudget + HEDGE_RATIO);
    List<NodeMonitor> replicas = new ArrayList<>();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (String nodeName : shard.replicas()) {
      replicas.add(getMonitor(nodeName));
      CompletableFuture<?> probe = replicas.getLast().refreshState();
      if (probe != null) {
        probes.add(probe);
      }
    }
    Collections.rotate(replicas, rotation);
    CompletableFuture<@Nullable Void> refreshed =
        CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new));
    if (!refreshed.isDone()) {
      environment.loop().schedule(REFRESH_WAIT_MS, () -> refreshed.complete(null));
    }
    long deadlineMs = environment.clock().getMonotonicMs() + getMaxPauseMs(options);
    CompletableFuture<@Nullable Void> known = new CompletableFuture<>();
    var _ = refreshed.whenComplete((_, _) -> waitForStates(replicas, deadlineMs, known));
    return known.thenApply(
        _ ->
            describeReplicas(replicas, advertiser).stream()
                .sorted(PREFERENCE_ORDER)
                .map(Candidate::node)
                .toList());
  }

  /** Returns how long the ranking, or the first call, may wait to avoid a stale replica. */
  static long getMaxPauseMs(SessionOptions options) {
    return Math.min(NodeMonitor.MAX_PAUSE_MS, options.timeoutMs() / 4);
  }

  /** Completes {@code known} once a replica is current, or no probe can soon show that one is. */
  private void waitForStates(
      List<NodeMonitor> replicas, long deadlineMs, CompletableFuture<@Nullable Void> known) {
    if (replicas.stream().noneMatch(NodeMonitor::isAwaitingState)
        || replicas.stream()
            .anyMatch(replica -> replica.isHealthy() && replica.hasCurrentWatermarks())
        || environment.clock().getMonotonicMs() >= deadlineMs) {
      known.complete(null);
    } else {
      environment
          .loop()
          .schedule(REFRESH_WAIT_MS, () -> waitForStates(replicas, deadlineMs, known));
    }
  }

  /**
   * Works like {@link #rankReplicas}, but starts with a stripe's {@code owner} if it is healthy and
   * not stale.
   */
  CompletableFuture<List<NodeMonitor>> rankStripeReplicas(
      Shard shard, SessionOptions options, int rotation, String owner) {
    return rankReplicas(shard, options, rotation)
        .thenApply(
            replicas ->
                replicas.stream()
                    .sorted(
                        Comparator.comparing(
                            replica ->
                                !(replica.getName().equals(owner)
                                    && replica.isHealthy()
                                    && replicas.stream().noneMatch(replica::isSupersededBy))))
                    .toList());
  }

  /**
   * Returns the replicas of {@code shard} that get a stripe, or all if none is known to qualify.
   */
  List<String> listLiveReplicas(Shard shard) {
    List<String> liveReplicas =
        describeReplicas(shard.replicas().stream().map(this::getMonitor).toList(), null).stream()
            .filter(
                candidate ->
                    !candidate.unhealthy()
                        && !candidate.clockFast()
                        && candidate.lagMs() <= MAX_LAG_MS
                        && candidate.extraLoadMs() <= MAX_STRIPE_EXTRA_LOAD_MS)
            .map(candidate -> candidate.node().getName())
            .toList();
    return liveReplicas.isEmpty() ? shard.replicas() : liveReplicas;
  }

  /** Takes one hedge from the budget, if it has one. */
  boolean tryAcquireHedge() {
    if (hedgeBudget < 1) {
      return false;
    }
    hedgeBudget--;
    return true;
  }

  NodeMonitor getMonitor(String nodeName) {
    return monitorsByNode.computeIfAbsent(
        nodeName, name -> new NodeMonitor(environment, name, busyFlows::addFlow));
  }

  private static List<Candidate> describeReplicas(
      List<NodeMonitor> replicas, @Nullable Long advertiser) {
    long minLoadMs =
        replicas.stream()
            .filter(NodeMonitor::isHealthy)
            .mapToLong(replica -> replica.estimateLoadMs(advertiser))
            .min()
            .orElse(0);
    List<Candidate> candidates = new ArrayList<>();
    for (NodeMonitor replica : replicas) {
      long lagMs = replicas.stream().mapToLong(replica::computeLagMs).max().orElse(0);
      candidates.add(
          new Candidate(
              replica,
              replica.isHealthyOrBrieflySilent()
                  && replicas.stream().noneMatch(replica::isSupersededBy),
              !replica.isHealthy(),
              // A fast clock makes current watermarks look delayed.
              replicas.stream().filter(replica::isClockAheadOf).count() >= 2,
              lagMs,
              replica.estimateLoadMs(advertiser) - minLoadMs));
    }
    return candidates;
  }
}
