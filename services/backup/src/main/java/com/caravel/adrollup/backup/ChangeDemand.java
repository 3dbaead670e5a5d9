package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.io.IOException;
import java.util.List;

/** Determines what topology changes need in a shard's newest backup. Not thread-safe. */
final class ChangeDemand {
  private final Shard shard;
  private final NewestManifestCache parentManifest = new NewestManifestCache();
  private Coverage previousDrained = Coverage.EMPTY;

  ChangeDemand(Shard shard) {
    this.shard = shard;
  }

  /** Returns whether a change is running that will wait for a backup of the shard. */
  boolean isChangePending(Topology topology) {
    return topology.findParent(shard) != null || !listLeavingGroups(topology).isEmpty();
  }

  /**
   * Returns the batches in the backup of the shard's parent, which sites may already have deleted.
   * Blocks.
   */
  Coverage readInherited(Topology topology, BackupRepository repository) throws IOException {
    Shard parent = topology.findParent(shard);
    BackupManifest manifest =
        parent == null
            ? null
            : parentManifest.findManifest(
                repository, repository.listManifests(parent.id()), parent.range());
    return manifest == null
        ? Coverage.EMPTY
        : manifest.coverage().difference(topology.getLostCoverage());
  }

  /**
   * Returns the batches of retired groups and of lost site disks, and those of leaving groups if
   * folded has gained none since the previous call. Otherwise a long drain would displace all older
   * backups.
   */
  Coverage pollRetiring(Topology topology, Coverage folded) {
    List<String> groupNames = listLeavingGroups(topology);
    Coverage drained = folded.filterStreams(stream -> groupNames.contains(stream.group()));
    boolean unchanged = drained.equals(previousDrained);
    previousDrained = drained;
    return topology
        .getRetiredCoverage()
        .union(collectFromLostDisks(topology))
        .union(unchanged ? drained : Coverage.EMPTY);
  }

  private static Coverage collectFromLostDisks(Topology topology) {
    return topology.groups().stream()
        .map(group -> topology.getMirroredFromLostDisks(group.name()))
        .reduce(Coverage.EMPTY, Coverage::union)
        .difference(topology.getLostCoverage());
  }

  private static List<String> listLeavingGroups(Topology topology) {
    return topology.groups().stream()
        .filter(
            group -> group.state() == GroupState.DRAINING || group.state() == GroupState.RECOVERING)
        .map(SiteGroup::name)
        .toList();
  }
}
