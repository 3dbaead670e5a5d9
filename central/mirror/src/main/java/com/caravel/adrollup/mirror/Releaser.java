package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.mirror.MirrorProtocol.ReleasableRequest;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a site group which batches every shard has on two disks. Event loop only. */
final class Releaser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Releaser.class);
  private static final long INTERVAL_MS = 2_000;
  private static final int MIN_ROUNDS_PER_OUTAGE = 30;
  private static final long REPORT_TIMEOUT_MS = 2_000;
  private static final long RELEASE_TIMEOUT_MS = 10_000;

  /** What the shards reported in one round. */
  private record Round(long topologyVersion, List<Coverage> reportsByShardIndex) {}

  private final MirrorContext context;
  private final NodeEnvironment environment;
  private final Set<String> failedReplicas = new HashSet<>();
  private final Deque<Round> recentRounds = new ArrayDeque<>();
  private long nextRoundMs;
  private long roundCount;
  private boolean running;
  private boolean blocked;

  Releaser(MirrorContext context) {
    this.context = context;
    environment = context.environment();
  }

  /** Returns whether the latest requests to two replicas of one shard have both failed. */
  boolean isBlocked() {
    return blocked;
  }

  /** Starts a round if one is due. A group without unreleased batches causes no message. */
  void runMaintenance() {
    if (running || context.getNowMs() < nextRoundMs) {
      return;
    }
    Topology topology = environment.topology();
    nextRoundMs =
        context.getNowMs()
            + Math.min(
                context.scaleTimeoutMs(INTERVAL_MS),
                topology.settings().getMillis(LogSettings.MAX_OUTAGE) / MIN_ROUNDS_PER_OUTAGE);
    Coverage candidates =
        context
            .poller()
            .unionInventories(inventory -> inventory.stored().difference(inventory.released()));
    // A blocked releaser continues, to detect that the replicas are reachable again.
    if (candidates.isEmpty() && !blocked) {
      return;
    }
    running = true;
    roundCount++;
    List<CompletableFuture<Coverage>> reports =
        topology.getFoldingShards().stream()
            .map(shard -> requestReport(topology.version(), shard, candidates, 0))
            .toList();
    environment
        .loop()
        .haltOnFailure(
            Futures.collectAll(reports)
                .thenAccept(
                    coverages -> {
                      running = false;
                      sendRelease(
                          selectReleasable(candidates, new Round(topology.version(), coverages)),
                          topology.version());
                    }));
  }

  /**
   * Unites each shard's reports of the last rounds, one from each replica. Within one round, the
   * lagging replica of any shard would hold the release back.
   */
  private Coverage selectReleasable(Coverage candidates, Round round) {
    recentRounds.removeIf(earlier -> earlier.topologyVersion() != round.topologyVersion());
    recentRounds.add(round);
    if (recentRounds.size() > Topology.REPLICATION_FACTOR) {
      recentRounds.remove();
    }
    return IntStream.range(0, round.reportsByShardIndex().size())
        .mapToObj(
            shardIndex ->
                recentRounds.stream()
                    .map(recent -> recent.reportsByShardIndex().get(shardIndex))
                    .reduce(Coverage.EMPTY, Coverage::union))
        .reduce(candidates, Coverage::intersection);
  }

  /** Asks the replicas in turn. Each round starts with another. */
  private CompletableFuture<Coverage> requestReport(
      long topologyVersion, Shard shard, Coverage candidates, int attempt) {
    if (attempt == shard.replicas().size()) {
      return CompletableFuture.completedFuture(Coverage.EMPTY);
    }
    String nodeName =
        shard.replicas().get(Math.floorMod(roundCount + attempt, shard.replicas().size()));
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            MirrorProtocol.GET_RELEASABLE,
            Message.of(new ReleasableRequest(candidates)),
            REPORT_TIMEOUT_MS)
        .whenComplete((_, failure) -> recordResult(nodeName, failure != null))
        // A newer version may have shards that this round does not ask.
        .thenApply(
            response ->
                response.body().topologyVersion() == topologyVersion
                    ? response.body().durable()
                    : Coverage.EMPTY)
        .exceptionallyCompose(_ -> requestReport(topologyVersion, shard, candidates, attempt + 1));
  }

  private void recordResult(String nodeName, boolean failed) {
    boolean changed = failed ? failedReplicas.add(nodeName) : failedReplicas.remove(nodeName);
    if (changed || blocked) {
      blocked =
          environment.topology().getFoldingShards().stream()
              .anyMatch(
                  shard -> shard.replicas().stream().filter(failedReplicas::contains).count() >= 2);
    }
  }

  private void sendRelease(Coverage released, long topologyVersion) {
    if (released.isEmpty()) {
      return;
    }
    for (String nodeName : context.poller().getInventories().keySet()) {
      var _ =
          context
              .client()
              .releaseBatches(
                  nodeName,
                  new LogProtocol.ReleaseRequest(released, topologyVersion),
                  RELEASE_TIMEOUT_MS)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      LOGGER.debug(
                          "The next round repeats a release to node={}: {}",
                          nodeName,
                          failure.toString());
                    }
                  });
    }
  }
}
