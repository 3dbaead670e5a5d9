package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Lets the takeover that undoes a mistaken one return to a shard that was split in between. */
public final class SplitReversal {
  private SplitReversal() {}

  /**
   * Returns the topology of storage with shardId instead of its descendants. Blocks.
   *
   * @param former the last topology that had the shard
   * @param answeringNodes the running nodes, none of which may belong to a descendant
   * @param storedAtSites the batches that the shard can still mirror
   */
  public static Topology reinstateShard(
      ClusterStorage storage,
      Topology former,
      int shardId,
      Set<String> answeringNodes,
      Coverage storedAtSites)
      throws IOException {
    Topology current = storage.topology();
    Shard parent = former.findShard(shardId);
    List<Shard> descendants =
        current.shards().stream()
            .filter(shard -> parent != null && parent.range().isProperSupersetOf(shard.range()))
            .toList();
    if (descendants.isEmpty() && current.findShard(shardId) != null) {
      // An interrupted takeover may have reinstated it already.
      return current;
    } else if (parent == null
        || descendants.isEmpty()
        || current.settings().get(SplitSettings.CANCELLED_SHARDS).contains((long) shardId)) {
      throw new IllegalArgumentException(
          "--undo-split=%d is not a shard that was split".formatted(shardId));
    }
    checkSplitFollowsTakeover(storage, parent, descendants);
    TopologyBuilder builder = new TopologyBuilder(current);
    Settings settings = current.settings();
    for (Shard shard : descendants) {
      if (!Collections.disjoint(shard.replicas(), answeringNodes)) {
        throw new IOException(
            "--undo-split=%d removes shard=%d; stop its nodes %s first"
                .formatted(shardId, shard.id(), shard.replicas()));
      }
      builder.removeShard(shard);
      // A later split must not reuse the id, and with it this shard's backups and reports.
      settings = RetentionSettings.addId(settings, SplitSettings.CANCELLED_SHARDS, shard.id());
    }
    checkBatchesRecoverable(storage, parent, descendants, storedAtSites);
    parent.replicas().stream().map(former::getNode).forEach(builder::putNode);
    return builder.putShard(parent.withState(ShardState.ACTIVE)).setSettings(settings).build();
  }

  /** Nothing can restore the backup of a cancelled shard, so it must not be a batch's only copy. */
  private static void checkBatchesRecoverable(
      ClusterStorage storage, Shard parent, List<Shard> descendants, Coverage storedAtSites)
      throws IOException {
    Coverage required = Coverage.EMPTY;
    for (Shard shard : descendants) {
      required = required.union(readBackupCoverage(storage, shard));
    }
    Coverage missing =
        required
            .difference(readBackupCoverage(storage, parent))
            .difference(storedAtSites)
            .difference(storage.topology().getLostCoverage());
    if (!missing.isEmpty()) {
      throw new IOException(
          "--undo-split=%d would lose %d batches of the groups %s, which are in its children's backups, but neither in its own nor on a site node that answers. Start the nodes of those groups; if they have deleted the batches, keep the children"
              .formatted(
                  parent.id(),
                  missing.getBatchCount(),
                  missing.getStreams().stream().map(StreamId::group).distinct().sorted().toList()));
    }
  }

  private static Coverage readBackupCoverage(ClusterStorage storage, Shard shard)
      throws IOException {
    BackupManifest manifest = storage.openBackups().findNewestManifest(shard);
    return manifest == null ? Coverage.EMPTY : manifest.coverage();
  }

  /** The sites may have deleted what the disks of an earlier or reclaimed parent lack. */
  private static void checkSplitFollowsTakeover(
      ClusterStorage storage, Shard parent, List<Shard> descendants) throws IOException {
    List<BackupId> backups = storage.openBackups().listBackups();
    int splitLineage =
        backups.stream()
            .filter(id -> descendants.stream().anyMatch(shard -> shard.id() == id.shard()))
            .mapToInt(BackupId::lineage)
            .reduce(storage.getLineage(), Math::min);
    if (backups.stream()
        .noneMatch(id -> id.shard() == parent.id() && id.lineage() < splitLineage)) {
      throw new IOException(
          "--undo-split=%d needs a backup of that shard from before lineage=%d. Its split did not follow a takeover, or that takeover is reclaimed"
              .formatted(parent.id(), splitLineage));
    }
  }
}
