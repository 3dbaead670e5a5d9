package com.caravel.adrollup.control;

import com.caravel.adrollup.log.DiskHistory;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes that answered hold. Each of them had stored at least the version of topology when
 * it answered. A corrupt replica does not answer.
 *
 * @param diskHistories by group name
 * @param retiredLogs by group name
 */
public record ClusterObservation(
    Topology topology,
    long wallTimeMs,
    Map<String, SiteNode> siteNodes,
    Map<String, ReplicaNode> replicas,
    Map<String, DiskHistory> diskHistories,
    Map<String, RetiredLog> retiredLogs) {
  private static final long RETRY_AFTER_MS = 1_000;

  /** The inventory of a site node. Its times are 0 if they are unknown. */
  public record SiteNode(
      boolean caughtUp,
      Coverage stored,
      Coverage released,
      @Nullable String diskId,
      boolean trusted,
      long wallTimeMs,
      long watermarkBoundMs) {}

  /**
   * The contents of a replica.
   *
   * @param backedUp the batches in its shard's newest backup; null if it knows of no usable one
   */
  public record ReplicaNode(
      boolean ready,
      Coverage coverage,
      Coverage durable,
      Map<String, Long> watermarksMs,
      @Nullable Coverage backedUp) {}

  public boolean isReachable(String nodeName) {
    return siteNodes.containsKey(nodeName) || replicas.containsKey(nodeName);
  }

  /** Returns whether a node of either role answered and has caught up. */
  public boolean isReady(String nodeName) {
    SiteNode siteNode = siteNodes.get(nodeName);
    ReplicaNode replica = replicas.get(nodeName);
    return (siteNode != null && siteNode.caughtUp()) || (replica != null && replica.ready());
  }

  /** Returns whether a site node answered from a trusted disk. */
  public boolean isTrusted(String nodeName) {
    SiteNode siteNode = siteNodes.get(nodeName);
    return siteNode != null && siteNode.trusted();
  }

  public RetiredLog getRetiredLog(String groupName) {
    return retiredLogs.getOrDefault(groupName, RetiredLog.EMPTY);
  }

  /** Returns whether the group's inventories include every batch that it had acknowledged. */
  public boolean hasQuorum(SiteGroup group) {
    return group.nodes().stream().filter(this::isReady).filter(this::isTrusted).count() >= 2;
  }

  /** Returns the union of one part of the inventories of group. */
  public Coverage unionInventories(SiteGroup group, Function<SiteNode, Coverage> part) {
    return group.nodes().stream()
        .flatMap(name -> Stream.ofNullable(siteNodes.get(name)))
        .map(part)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns every batch that a site had acknowledged before this observation.
   *
   * @throws ServiceException {@code site_unreachable} if a site group has no quorum
   */
  public Coverage collectAcknowledged() {
    Coverage batches = Coverage.EMPTY;
    for (SiteGroup group : topology.getReportedGroups()) {
      if (!hasQuorum(group)) {
        throw ServiceException.unavailable(
            "site_unreachable",
            "Fewer than two caught-up nodes of group=%s answer".formatted(group.name()),
            RETRY_AFTER_MS);
      }
      batches =
          batches.union(unionInventories(group, node -> node.stored().union(node.released())));
    }
    return batches;
  }

  /** Returns the replicas of shard that answered. */
  public List<ReplicaNode> getReplicas(Shard shard) {
    return shard.replicas().stream()
        .flatMap(name -> Stream.ofNullable(replicas.get(name)))
        .toList();
  }

  /** Returns the batches that at least one replica of shard holds. */
  public Coverage getCoverage(Shard shard) {
    return getReplicas(shard).stream()
        .map(ReplicaNode::coverage)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  /** Returns the time before which every shard has all events of all sites, or 0. */
  public long getOldestWatermarkMs() {
    return topology.shards().stream()
        .flatMapToLong(
            shard ->
                topology.getReportedGroups().stream()
                    .mapToLong(group -> getWatermarkMs(shard, group.name())))
        .min()
        .orElse(0);
  }

  /** Returns the newest watermark of group among the replicas of shard, or 0. */
  public long getWatermarkMs(Shard shard, String group) {
    return getReplicas(shard).stream()
        .mapToLong(replica -> replica.watermarksMs().getOrDefault(group, 0L))
        .max()
        .orElse(0);
  }
}
