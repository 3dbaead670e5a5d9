package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies a backup into the data directory of a node. Methods block.
 *
 * <p>Two running copies of one lineage would each delete what only the other refers to. So a node
 * must belong to a drill, or be the only one of its shard that is restored after a {@link
 * Takeover}.
 *
 * @param storage has the topology in the node's configuration
 */
public record BackupRestorer(ClusterStorage storage, BackupRepository repository, String nodeName) {
  /**
   * Restores the backup selectedId or, if it is null, the newest intact one of the node's shard. An
   * interrupted call leaves no store.
   *
   * @param token a random number that identifies this call
   */
  public BackupManifest restoreBackup(@Nullable BackupId selectedId, Disk disk, long token)
      throws IOException {
    if (disk.exists(Manifest.FILE.path())) {
      throw new IOException("data_dir already holds a store; move its contents away first");
    }
    List<BackupId> ids = repository.listBackups(getShardId());
    BackupManifest manifest = selectManifest(ids, selectedId);
    boolean drill = LineageSettings.isDrill(storage.topology().settings());
    if (drill) {
      pinSegments(manifest);
    } else {
      checkTakeover(ids);
    }
    StatementCopies.downloadStatements(repository, manifest, storage.getLineage(), disk);
    for (BackupManifest.StoredFile file : manifest.files()) {
      String temporaryPath = downloadFile(manifest.id(), file, disk);
      // The claim comes last, so that a failed download can be repeated.
      if (!drill
          && file.path().equals(Manifest.FILE.path())
          && !getClaims().claimNumber(getShardId(), token)) {
        throw createRestoredError();
      }
      disk.rename(temporaryPath, file.path());
      disk.syncDirectory(Disk.getParent(file.path()));
    }
    return manifest;
  }

  private BackupManifest selectManifest(List<BackupId> ids, @Nullable BackupId selectedId)
      throws IOException {
    if (ids.isEmpty() || (selectedId != null && !ids.contains(selectedId))) {
      throw new IOException(
          "node=%s belongs to shard=%d, whose backups are %s"
              .formatted(nodeName, getShardId(), ids));
    }
    HashRange range = storage.topology().getShardOfNode(nodeName).range();
    BackupManifest manifest =
        selectedId == null
            ? repository.findNewestManifest(ids, range)
            : repository.readManifest(selectedId);
    if (manifest == null) {
      throw new IOException(
          "None of the backups %s has an intact manifest with the hash range of shard=%d"
              .formatted(ids, getShardId()));
    }
    manifest.checkCluster(storage.topology());
    if (!range.equals(manifest.range())) {
      throw new IOException(
          "backup=%s has the hash range %s, expected %s"
              .formatted(manifest.id(), manifest.range(), range));
    }
    return manifest;
  }

  private void pinSegments(BackupManifest manifest) throws IOException {
    if (manifest.archiveIds().isEmpty()) {
      return;
    }
    new DrillPins(storage.openArchive()).writePin(storage.topology().clusterId(), manifest);
    if (!repository.listBackups().contains(manifest.id())) {
      throw new IOException("backup=%s has expired meanwhile".formatted(manifest.id()));
    }
  }

  private void checkTakeover(List<BackupId> ids) throws IOException {
    if (!Takeover.hasReplaced(storage, nodeName)
        || ids.getLast().lineage() == storage.getLineage()) {
      throw new IOException(
          ("node=%s has the configuration of a cluster that may still run. Get a new one with "
                  + "'adrollup backup take-over' after a disaster, or 'adrollup init --drill-of' for a drill")
              .formatted(nodeName));
    }
    storage.checkOwnership();
    if (getClaims().listNumbers().contains(getShardId())) {
      throw createRestoredError();
    }
  }

  private IOException createRestoredError() {
    return new IOException(
        ("shard=%d has another restore in lineage=%d. Start this node empty, so that it copies the "
                + "restored replica, or run 'adrollup backup take-over' again")
            .formatted(getShardId(), storage.getLineage()));
  }

  private String downloadFile(BackupId id, BackupManifest.StoredFile file, Disk disk)
      throws IOException {
    String temporaryPath = file.path() + ".tmp";
    disk.createDirectory(Disk.getParent(file.path()));
    try (DiskFile target = disk.create(temporaryPath)) {
      for (String digest : file.chunks()) {
        target.append(ByteBuffer.wrap(repository.readChunk(id.getAuthor(), digest)));
      }
      target.sync();
    }
    return temporaryPath;
  }

  /** The claims are at backup_url, because repository may be one of several copies of it. */
  private Claims getClaims() throws IOException {
    return new Claims(storage.openBackups().storage(), "restores/" + storage.getLineage());
  }

  private int getShardId() {
    return storage.topology().getShardOfNode(nodeName).id();
  }
}
