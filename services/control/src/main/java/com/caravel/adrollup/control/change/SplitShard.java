package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a shard into two halves on six new nodes, and then removes it and its nodes.
 *
 * @param nodes the replicas of the lower half, then those of the upper half; may be empty once the
 *     split has begun
 */
public record SplitShard(int shardId, List<NodeSpec> nodes) implements TopologyChange {
  public static final int NEW_REPLICA_COUNT = 2 * Topology.REPLICATION_FACTOR;

  /** Children take over within this fraction of max_lag of the parent, so answers stay current. */
  private static final int MAX_LAG_DIVISOR = 3;

  @Override
  public Step planStep(ClusterObservation observation) {
    Topology topology = observation.topology();
    Shard parent = topology.findShard(shardId);
    if (parent == null) {
      if (shardId < 0
          || shardId >= topology.getNextShardId()
          || topology.settings().get(SplitSettings.CANCELLED_SHARDS).contains((long) shardId)) {
        throw ChangeChecks.createNotFound(topology, "shard", shardId);
      }
      return new Step.Done("Shard %d is split and removed".formatted(shardId));
    }
    List<Shard> children = topology.getChildren(parent);
    if (children.isEmpty()) {
      int firstId = topology.getNextShardId();
      return new Step.Publish(
          createChildren(topology, parent).build(),
          "Adding shards %d and %d".formatted(firstId, firstId + 1));
    }
    List<String> childNodes =
        children.stream().flatMap(child -> child.replicas().stream()).toList();
    ChangeChecks.checkSameNodes(topology, childNodes, nodes, "the children of shard " + shardId);
    return parent.state() == ShardState.ACTIVE
        ? activateChildren(observation, parent, childNodes)
        : removeParent(observation, parent, childNodes);
  }

  /** Returns a builder of the version in which the children of parent join. */
  TopologyBuilder createChildren(Topology topology, Shard parent) {
    Shard grandparent = topology.findParent(parent);
    if (grandparent != null) {
      throw TopologyRules.createConflict(
          "shard=%d cannot be split until the split of shard=%d has finished"
              .formatted(shardId, grandparent.id()));
    }
    Settings settings = topology.settings();
    boolean hasLongTermRollups =
        settings.get(RetentionSettings.RAW_FLOOR) > settings.get(RetentionSettings.ROLLUP_FLOOR);
    TopologyBuilder builder = ChangeChecks.addNodes(topology, nodes, NEW_REPLICA_COUNT);
    int firstId = topology.getNextShardId();
    List<HashRange> ranges = parent.range().split(2);
    for (int index = 0; index < ranges.size(); index++) {
      List<NodeSpec> replicas =
          nodes
              .subList(
                  index * Topology.REPLICATION_FACTOR, (index + 1) * Topology.REPLICATION_FACTOR)
              .stream()
              // All shards list their zones in one order, by which queries select replicas.
              .sorted(
                  Comparator.comparingInt(node -> topology.getZones(parent).indexOf(node.zone())))
              .toList();
      builder.putShard(
          new Shard(
              firstId + index,
              ranges.get(index),
              ChangeChecks.getNames(replicas),
              ShardState.JOINING));
      if (hasLongTermRollups) {
        settings =
            RetentionSettings.addId(
                settings, RetentionSettings.INHERITING_SHARDS, firstId + (long) index);
      }
    }
    return builder.setSettings(settings);
  }

  private Step activateChildren(
      ClusterObservation observation, Shard parent, List<String> childNodes) {
    Step wait =
        Step.Wait.createUnlessAll(
            childNodes,
            nodeName -> isCurrent(observation, parent, nodeName),
            "start and copy shard " + shardId);
    if (wait == null) {
      wait = awaitChildBackups(observation, parent);
    }
    if (wait != null) {
      return wait;
    }
    TopologyBuilder builder =
        new TopologyBuilder(observation.topology()).putShard(parent.withState(ShardState.RETIRING));
    observation
        .topology()
        .getChildren(parent)
        .forEach(child -> builder.putShard(child.withState(ShardState.ACTIVE)));
    return new Step.Publish(
        builder.build(), "Moving queries from shard %d to its children".formatted(shardId));
  }

  private Step removeParent(ClusterObservation observation, Shard parent, List<String> childNodes) {
    Topology topology = observation.topology();
    // Either source names every batch that was released on the parent's report.
    if (parent.replicas().stream().filter(observation::isReady).count() < 2
        && !topology.getReportedGroups().stream().allMatch(observation::hasQuorum)) {
      return new Step.Wait(
          "Waiting for two replicas of shard %d, or two nodes of every site group"
              .formatted(shardId));
    }
    Coverage required =
        topology.groups().stream()
            .map(
                group -> observation.unionInventories(group, ClusterObservation.SiteNode::released))
            .reduce(Coverage.EMPTY, Coverage::union)
            .difference(topology.getLostCoverage())
            .union(observation.getCoverage(parent));
    Step wait =
        Step.Wait.createUnlessAll(
            childNodes,
            nodeName -> {
              ClusterObservation.ReplicaNode replica = observation.replicas().get(nodeName);
              return replica != null && replica.durable().containsAll(required);
            },
            "have the final coverage of shard %d on disk".formatted(shardId));
    if (wait == null) {
      wait = awaitChildBackups(observation, parent);
    }
    return wait != null
        ? wait
        : new Step.Publish(
            new TopologyBuilder(topology).removeShard(parent).build(),
            "Removing shard %d and its nodes %s".formatted(shardId, parent.replicas()));
  }

  /** A restore needs a backup of every active shard, and cannot divide that of a parent. */
  private static @Nullable Step awaitChildBackups(ClusterObservation observation, Shard parent) {
    Topology topology = observation.topology();
    return BackupWait.createUnlessCovered(
        observation, topology.getChildren(parent), topology.getRetiredCoverage());
  }

  private static boolean isCurrent(ClusterObservation observation, Shard parent, String nodeName) {
    ClusterObservation.ReplicaNode replica = observation.replicas().get(nodeName);
    long toleranceMs =
        observation.topology().settings().getMillis(CommonSettings.MAX_LAG) / MAX_LAG_DIVISOR;
    // Neither readiness nor a watermark waits for declared-lost batches.
    Coverage recovered =
        observation.getCoverage(parent).intersection(observation.topology().getLostCoverage());
    return replica != null
        && replica.ready()
        && replica.coverage().containsAll(recovered)
        && observation.topology().getReportedGroups().stream()
            .allMatch(
                group ->
                    replica.watermarksMs().getOrDefault(group.name(), 0L)
                        >= observation.getWatermarkMs(parent, group.name()) - toleranceMs);
  }
}
