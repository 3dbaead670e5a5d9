package com.caravel.adrollup.server.backup;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.DataDirectoryLock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills the data directory of a stopped central node from a backup. */
public final class NodeRestore {
  private NodeRestore() {}

  /**
   * Restores the backup selectedId or, if it is null, the newest intact one of the node's shard.
   */
  public static BackupManifest restoreNode(
      NodeConfig config, BackupRepository repository, @Nullable BackupId selectedId)
      throws IOException {
    Topology topology =
        ConfigFiles.readJson("topology_file", config.topologyFile(), Topology.class);
    int shardId = topology.getShardOfNode(config.name()).id();
    List<BackupId> ids = repository.listBackups(shardId);
    if (ids.isEmpty() || (selectedId != null && !ids.contains(selectedId))) {
      throw new IOException(
          "node=%s belongs to shard=%d, whose backups are %s"
              .formatted(config.name(), shardId, ids));
    }
    BackupManifest manifest =
        selectedId == null
            ? repository.findNewestManifest(ids)
            : repository.readManifest(selectedId);
    if (manifest == null) {
      throw new IOException("The manifests of the backups %s are all corrupt".formatted(ids));
    }
    manifest.checkCluster(topology);
    Path dataDirectory = Path.of(config.dataDir());
    Disk disk = new LocalDisk(dataDirectory);
    try (var _ = DataDirectoryLock.acquireLock(dataDirectory)) {
      repository.restoreBackup(manifest, disk);
    }
    return manifest;
  }
}
