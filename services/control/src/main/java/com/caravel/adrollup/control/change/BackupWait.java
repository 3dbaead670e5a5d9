package com.caravel.adrollup.control.change;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a change from removing nodes whose data a restore would still need. */
final class BackupWait {
  private BackupWait() {}

  /**
   * Returns a step that waits until each of shards has a backup with batches, or null if they have
   * one or backups are off.
   */
  static @Nullable Step createUnlessCovered(
      ClusterObservation observation, List<Shard> shards, Coverage batches) {
    Topology topology = observation.topology();
    if (topology.settings().get(CommonSettings.BACKUP_URL).isEmpty()) {
      return null;
    }
    Coverage required = batches.difference(topology.getLostCoverage());
    List<Integer> pendingShardIds =
        shards.stream()
            .filter(shard -> !hasBackup(observation, shard, required))
            .map(Shard::id)
            .toList();
    return pendingShardIds.isEmpty()
        ? null
        : new Step.Wait(
            "Waiting for a backup of the shards %s. If this persists, see BackupOverdue in the runbook"
                .formatted(pendingShardIds));
  }

  /** Returns done, or a step that waits for a backup of the batches of the group's lost disks. */
  static Step deferUntilLostDisksCovered(
      ClusterObservation observation, String groupName, Step.Done done) {
    Topology topology = observation.topology();
    Coverage mirrored =
        topology.getMirroredFromLostDisks(groupName).difference(topology.getLostCoverage());
    Step wait =
        mirrored.isEmpty()
            ? null
            : createUnlessCovered(observation, topology.getActiveShards(), mirrored);
    return wait != null ? wait : done;
  }

  private static boolean hasBackup(ClusterObservation observation, Shard shard, Coverage required) {
    return observation.getReplicas(shard).stream()
        .anyMatch(
            replica -> replica.backedUp() != null && replica.backedUp().containsAll(required));
  }
}
