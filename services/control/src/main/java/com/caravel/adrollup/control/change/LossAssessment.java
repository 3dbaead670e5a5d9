package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.DataLoss;
import java.util.List;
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

  DataLoss createLoss(String site, Coverage ranges, boolean wholeGroup, String reason) {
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
        reason);
  }

  private Stream<Coverage> listShardCoverages() {
    return observation.topology().getActiveShards().stream()
        .map(shard -> observation.getCoverage(shard).filterByGroup(groupName));
  }
}
