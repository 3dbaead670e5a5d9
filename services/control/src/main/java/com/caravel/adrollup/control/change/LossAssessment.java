package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.log.DiskHistory;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.DiskLoss;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Determines how much of a group's log the shards hold. */
record LossAssessment(ClusterObservation observation, String groupName) {
  /** Returns the batches of the group that every active shard holds on at least one replica. */
  Coverage getHeldByAllShards() {
    return listShardCoverages().reduce(Coverage::intersection).orElseThrow();
  }

  Coverage getHeldByAnyShard() {
    return listShardCoverages().reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns a step that waits until enough replicas answer to show all released batches, or null.
   */
  @Nullable Step awaitReplicas() {
    List<String> nodeNames =
        observation.topology().getActiveShards().stream()
            .filter(shard -> observation.getReplicas(shard).size() < 2)
            .flatMap(shard -> shard.replicas().stream())
            .toList();
    return Step.Wait.createUnlessAll(nodeNames, observation::isReachable, "answer");
  }

  /** Returns a step that waits until each of shards has batches on two disks, or null. */
  @Nullable Step awaitDurable(List<Shard> shards, Coverage batches) {
    for (Shard shard : shards) {
      if (observation.getReplicas(shard).stream()
              .filter(replica -> replica.durable().containsAll(batches))
              .count()
          < 2) {
        return new Step.Wait(
            "Waiting until shard %d has the recoverable batches of group %s on two disks"
                .formatted(shard.id(), groupName));
      }
    }
    return null;
  }

  /**
   * Plans the loss of every disk that the group has had, apart from those that answered. Returns
   * the step that publisher creates from that loss, once the shards' batches are known and durable.
   */
  Step planDiskLoss(String reason, Function<DataLoss, Step> publisher) {
    Topology topology = observation.topology();
    SiteGroup group = topology.getGroup(groupName);
    Coverage listed =
        observation
            .unionInventories(group, node -> node.stored().union(node.released()))
            .union(topology.getLostCoverage());
    Coverage mirrored = getHeldByAllShards().difference(listed);
    Step wait = awaitReplicas();
    if (wait == null) {
      wait = awaitDurable(topology.getActiveShards(), mirrored);
    }
    if (wait != null) {
      return wait;
    }
    List<String> lostDisks =
        new ArrayList<>(
            observation.diskHistories().getOrDefault(groupName, DiskHistory.EMPTY).listDisks());
    observation.siteNodes().values().forEach(node -> lostDisks.remove(node.diskId()));
    Coverage partlyMirrored = getHeldByAnyShard().difference(listed).difference(mirrored);
    return publisher.apply(
        createLoss(group.site(), partlyMirrored, false, reason, new DiskLoss(lostDisks, mirrored)));
  }

  DataLoss createLoss(String site, Coverage ranges, boolean wholeGroup, String reason) {
    return createLoss(site, ranges, wholeGroup, reason, null);
  }

  private DataLoss createLoss(
      String site,
      Coverage ranges,
      boolean wholeGroup,
      String reason,
      @Nullable DiskLoss diskLoss) {
    long watermarkMs =
        observation.topology().getActiveShards().stream()
            .mapToLong(shard -> observation.getWatermarkMs(shard, groupName))
            .min()
            .orElseThrow();
    return new DataLoss(
        site,
        groupName,
        ranges,
        wholeGroup,
        watermarkMs == 0 ? null : watermarkMs,
        observation.wallTimeMs(),
        reason,
        diskLoss);
  }

  private Stream<Coverage> listShardCoverages() {
    return observation.topology().getActiveShards().stream()
        .map(shard -> observation.getCoverage(shard).filterByGroup(groupName));
  }
}
