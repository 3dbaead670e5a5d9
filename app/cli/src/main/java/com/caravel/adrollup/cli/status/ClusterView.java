package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The state of every node at about one time, and what follows from it for an operator. */
final class ClusterView {
  /**
   * One answering replica's progress through one group's log; lagMs is MAX_VALUE without a
   * watermark.
   */
  record Progress(String replicaName, ReplicaStatus.Group group, long lagMs) {}

  private final Topology topology;
  private final Map<String, NodeView> nodesByName = new LinkedHashMap<>();
  private final List<Progress> progress = new ArrayList<>();

  ClusterView(Topology topology, List<NodeView> nodes) {
    this.topology = topology;
    for (NodeView node : nodes) {
      nodesByName.put(node.name(), node);
      for (ReplicaStatus.Group group :
          node.findReplica()
              .filter(ReplicaStatus::answering)
              .map(ReplicaStatus::groups)
              .orElse(List.of())) {
        progress.add(
            new Progress(
                node.name(),
                group,
                group.watermarkMs() == null
                    ? Long.MAX_VALUE
                    : Math.max(0, node.getTimeMs() - group.watermarkMs())));
      }
    }
  }

  Topology getTopology() {
    return topology;
  }

  List<NodeView> getNodes() {
    return List.copyOf(nodesByName.values());
  }

  List<NodeView> getNodes(List<String> names) {
    return names.stream()
        .map(
            name ->
                nodesByName.getOrDefault(
                    name, new NodeView(name, null, "the topology has changed")))
        .toList();
  }

  /** Returns the progress that limits answers: that of the best replica of the slowest shard. */
  Optional<Progress> findLimitingProgress(SiteGroup group) {
    return topology.getActiveShards().stream()
        .flatMap(shard -> findBestProgress(group, shard.replicas()).stream())
        .max(Comparator.comparingLong(Progress::lagMs));
  }

  Optional<Progress> findBestProgress(SiteGroup group, List<String> replicaNames) {
    return progress.stream()
        .filter(
            entry ->
                entry.group().group().equals(group.name())
                    && replicaNames.contains(entry.replicaName()))
        .min(Comparator.comparingLong(Progress::lagMs));
  }

  boolean isDelayed(Progress entry) {
    return entry.lagMs() > topology.settings().getMillis(CommonSettings.MAX_LAG);
  }

  /**
   * Returns the time until the first node of group reaches max_outage, if it holds unreleased data.
   */
  Optional<Long> findPushbackDelayMs(SiteGroup group) {
    return getNodes(group.nodes()).stream()
        .flatMap(
            node ->
                node
                    .findLog()
                    .map(SiteLogStatus::outageDeadlineMs)
                    .map(deadlineMs -> Math.max(0, deadlineMs - node.getTimeMs()))
                    .stream())
        .min(Long::compare);
  }
}
