package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.backup.ArchiveFeature;
import com.caravel.adrollup.server.backup.BackupFeature;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.server.metadata.MetadataFeature;
import com.caravel.adrollup.server.replica.ReplicaFeature;
import com.caravel.adrollup.server.sitelog.SiteLogFeature;
import com.caravel.adrollup.server.topology.TopologyFeature;
import com.caravel.adrollup.store.ArchiveStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the command learned about one node.
 *
 * @param status null if the node answered nobody
 * @param error why it did not answer; together with a status, why a central node did not reach it
 */
record NodeView(String name, @Nullable NodeStatus status, @Nullable String error) {
  boolean isReady() {
    return status != null && status.ready();
  }

  boolean isCutOff() {
    return status != null && error != null;
  }

  Optional<SiteLogStatus> findLog() {
    return Optional.ofNullable(status)
        .map(node -> node.findSection(SiteLogFeature.STATUS_SECTION, SiteLogStatus.class));
  }

  Optional<ReplicaStatus> findReplica() {
    return Optional.ofNullable(status)
        .map(node -> node.findSection(ReplicaFeature.REPLICA_SECTION, ReplicaStatus.class));
  }

  Optional<MetadataLog.Status> findMetadataLog() {
    return Optional.ofNullable(status)
        .map(node -> node.findSection(MetadataFeature.STATUS_SECTION, MetadataLog.Status.class));
  }

  Optional<BackupStatus> findBackup() {
    return Optional.ofNullable(status)
        .map(node -> node.findSection(BackupFeature.STATUS_SECTION, BackupStatus.class));
  }

  Optional<ArchiveStatus> findArchive() {
    return Optional.ofNullable(status)
        .map(node -> node.findSection(ArchiveFeature.STATUS_SECTION, ArchiveStatus.class));
  }

  Optional<TopologyFeature.RetiredStatus> findRetiredGroups() {
    return Optional.ofNullable(status)
        .map(
            node ->
                node.findSection(
                    TopologyFeature.RETIRED_SECTION, TopologyFeature.RetiredStatus.class));
  }

  /** Returns a sentence that says why the node is not ready, or empty if it is. */
  Optional<String> describeUnreadiness() {
    if (status == null) {
      return Optional.of("%s does not answer: %s".formatted(name, error));
    }
    return status.ready()
        ? Optional.empty()
        : Optional.of(
            "%s is not ready: %s".formatted(name, String.join("; ", status.notReadyReasons())));
  }

  /** Returns the node's own wall time when it answered, or 0. */
  long getTimeMs() {
    return status == null ? 0 : status.timeMs();
  }
}
