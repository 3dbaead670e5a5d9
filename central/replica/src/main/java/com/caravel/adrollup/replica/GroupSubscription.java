package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A replica's reading of one site group, and why that group's watermark is held. Event loop only.
 */
final class GroupSubscription {

  /** A watermark that trails the newest checkpoint by less than this is not held. */
  private static final long NORMAL_LAG_MS = 2_000;

  private final ReplicaContext context;
  private final SiteGroup group;
  private final FoldQueue foldQueue;

  private final HandoffReader handoff;
  private final Collection<PeerMonitor> peers;
  private final DrainEstimator drainEstimator = new DrainEstimator();
  private final MirrorReader reader;

  GroupSubscription(
      ReplicaContext context,
      SiteGroup group,
      FoldQueue foldQueue,
      WatermarkTracker watermarks,
      AntiEntropy antiEntropy,
      HandoffReader handoff,
      Collection<PeerMonitor> peers) {
    this.handoff = handoff;
    this.peers = peers;
    this.context = context;
    this.group = group;
    this.foldQueue = foldQueue;
    reader = new MirrorReader(context, group, foldQueue, watermarks, antiEntropy, handoff);
  }

  /** Starts and closes subscriptions, so that there is one for each group of the topology. */
  static void updateSubscriptions(
      ReplicaContext context,
      Map<String, GroupSubscription> subscriptionsByGroup,
      Function<SiteGroup, GroupSubscription> factory) {
    List<SiteGroup> groups =
        context.isRetired() ? List.of() : context.environment().topology().groups();
    Set<String> removedNames = new TreeSet<>(subscriptionsByGroup.keySet());
    for (SiteGroup group : groups) {
      removedNames.remove(group.name());
      if (!subscriptionsByGroup.containsKey(group.name())) {
        GroupSubscription subscription = factory.apply(group);
        subscriptionsByGroup.put(group.name(), subscription);
        subscription.reader.start();
      }
    }
    removedNames.forEach(name -> Objects.requireNonNull(subscriptionsByGroup.remove(name)).close());
  }

  void close() {
    reader.close();
  }

  void runMaintenance() {
    reader.runMaintenance();
  }

  /**
   * Returns whether the store contains a checkpoint that was current after this process started.
   */
  boolean hasFreshWatermark() {
    Long watermarkMs = getWatermarkMs();
    return watermarkMs != null && watermarkMs >= reader.getFirstCheckpointMs();
  }

  /** Returns the last time at which the mirror could obtain checkpoints and batches. */
  long getLastHealthyMs() {
    return reader.getLastHealthyMs();
  }

  /** Returns the last time at which the backlog lane delivered a batch or waited for the fold. */
  long getBacklogProgressMs() {
    return reader.getBacklogProgressMs();
  }

  ReplicaStatus.Group createStatus() {
    long backlogBatchCount = reader.countBacklogBatches();
    Coverage unavailable = reader.getUnavailable();
    Coverage absent =
        peers.stream()
            .filter(PeerMonitor::isReachable)
            .map(PeerMonitor::getLastCoverage)
            .reduce(unavailable, Coverage::difference);
    String holdReason =
        unavailable.isEmpty()
            ? describeHold(backlogBatchCount)
            : describeUnavailable(unavailable, absent);
    Long etaMs = drainEstimator.estimateRemainingMs(context.getNowMs(), backlogBatchCount);
    return new ReplicaStatus.Group(
        group.name(),
        group.site(),
        reader.getMirror(),
        getWatermarkMs(),
        context.store().getCoverage().filterByGroup(group.name()).getBatchCount(),
        backlogBatchCount,
        absent.getBatchCount(),
        holdReason == null ? null : etaMs,
        holdReason);
  }

  /** Suggests a loss only for absent batches, and only once every peer has denied having them. */
  private String describeUnavailable(Coverage unavailable, Coverage absent) {
    String nodeName = context.environment().nodeName();
    List<String> unresponsivePeers =
        peers.stream().filter(peer -> !peer.isReachable()).map(PeerMonitor::getNodeName).toList();
    if (absent.isEmpty()) {
      return "%s copies %d batches from a peer, because the site does not supply them"
          .formatted(nodeName, unavailable.getBatchCount());
    }
    return unresponsivePeers.isEmpty()
        ? "none of the site nodes that answer, and no replica of shard %d, stores the batches %s"
            .formatted(context.shardId(), absent)
        : "%s lacks %d batches that the site does not supply, and waits for %s"
            .formatted(nodeName, absent.getBatchCount(), String.join(" and ", unresponsivePeers));
  }

  private @Nullable String describeHold(long backlogBatchCount) {
    if (reader.getProblem() != null) {
      return reader.getProblem();
    }
    Coverage undecodable = foldQueue.getUndecodable().filterByGroup(group.name());
    if (!undecodable.isEmpty()) {
      return "the batches %s cannot be decoded".formatted(undecodable);
    }
    long deferredCount = foldQueue.getDeferred().filterByGroup(group.name()).getBatchCount();
    if (deferredCount > 0) {
      return "%s defers %d batches until a damaged day is repaired"
          .formatted(context.environment().nodeName(), deferredCount);
    }
    Coverage unsupported = foldQueue.getUnsupported().filterByGroup(group.name());
    if (!unsupported.isEmpty()) {
      return "the batches %s have the format of a later release; upgrade %s"
          .formatted(unsupported, context.environment().nodeName());
    }
    Long watermarkMs = getWatermarkMs();
    long lastCheckpointMs = reader.getLastCheckpointMs();
    boolean lagging =
        watermarkMs == null
            || lastCheckpointMs - watermarkMs > context.scaleTimeoutMs(NORMAL_LAG_MS);
    return lagging && backlogBatchCount > 0
        ? "%s has a backlog of %d batches from %s"
            .formatted(
                context.environment().nodeName(),
                backlogBatchCount,
                handoff.isActive()
                    ? "peer " + handoff.getSourceName()
                    : "mirror " + reader.getMirror())
        : null;
  }

  private @Nullable Long getWatermarkMs() {
    return context.store().getWatermarksMs().get(group.name());
  }
}
