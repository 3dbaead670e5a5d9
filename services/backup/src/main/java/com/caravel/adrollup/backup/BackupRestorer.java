package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.access.StoreLayout;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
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
  /** Lets a repeated call repeat its own claim. The store deletes it when it opens. */
  private static final StateFile<Long> TOKEN_FILE =
      new StateFile<>(StoreLayout.getPath("restore-token"), 1, Long.class);

  /**
   * Restores the backup selectedId or, if it is null, the newest intact one of the node's shard. An
   * interrupted call leaves no store, and the next one continues it.
   *
   * @param newToken a random number that identifies this restore, unless it continues another
   */
  public BackupManifest restoreBackup(@Nullable BackupId selectedId, Disk disk, long newToken)
      throws IOException {
    if (disk.exists(StoreLayout.MANIFEST_PATH)) {
      throw new IOException("data_dir already holds a store; move its contents away first");
    }
    List<BackupId> ids = repository.listBackups(getShardId());
    BackupManifest manifest = selectManifest(ids, selectedId);
    long token = Objects.requireNonNullElse(TOKEN_FILE.read(disk), newToken);
    boolean drill = LineageState.read(storage.topology().settings()).isDrill();
    if (drill) {
      pinSegments(manifest);
    } else {
      checkTakeover(ids, token);
    }
    OptionalLong writeTimeMs = repository.findWriteTimeMs(manifest.id());
    deleteOtherFiles(manifest, disk);
    downloadNewerDocuments(manifest, disk);
    downloadFiles(manifest, disk);
    TOKEN_FILE.write(disk, token);
    // The claim comes last, so that a failed download can be repeated on another node.
    if (!drill && !getClaims().claimNumber(getShardId(), token)) {
      throw createRestoredError();
    }
    installStoreManifest(disk, writeTimeMs);
    disk.syncDirectory(StoreLayout.DIRECTORY);
    disk.delete(TOKEN_FILE.path());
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

  private void checkTakeover(List<BackupId> ids, long token) throws IOException {
    if (!Takeover.hasReplaced(storage, nodeName)
        || ids.getLast().lineage() == storage.getLineage()) {
      throw new IOException(
          ("node=%s has the configuration of a cluster that may still run. Get a new one with "
                  + "'adrollup backup take-over' after a disaster, or 'adrollup init --drill-of' for a drill")
              .formatted(nodeName));
    }
    storage.checkOwnership();
    if (getClaims().hasOtherClaimant(getShardId(), token)) {
      throw createRestoredError();
    }
  }

  private IOException createRestoredError() {
    return new IOException(
        ("shard=%d has another restore in lineage=%d. Start this node empty, so that it copies the "
                + "restored replica, or run 'adrollup backup take-over' again")
            .formatted(getShardId(), storage.getLineage()));
  }

  /** Frees the space of an interrupted restore of another backup. */
  private static void deleteOtherFiles(BackupManifest manifest, Disk disk) throws IOException {
    Set<String> keptPaths = new HashSet<>(Set.of(TOKEN_FILE.path()));
    for (String path : manifest.listPaths()) {
      keptPaths.addAll(List.of(path, FileDownloader.getTemporaryPath(path)));
    }
    for (String name : disk.list(StoreLayout.DIRECTORY)) {
      if (!keptPaths.contains(StoreLayout.getPath(name))) {
        disk.delete(StoreLayout.getPath(name));
      }
    }
  }

  private StoredDocuments listDocuments(BackupManifest manifest) throws IOException {
    StoredDocuments stored = new StoredDocuments(repository);
    stored.addBackup(manifest);
    stored.addCopies(Math.max(manifest.id().lineage(), storage.getLineage()));
    return stored;
  }

  private void downloadNewerDocuments(BackupManifest manifest, Disk disk) throws IOException {
    StoredDocuments stored = listDocuments(manifest);
    Set<String> backedUpPaths = manifest.listPaths();
    for (DocumentId id : stored.listNewest()) {
      if (!backedUpPaths.contains(DocumentStore.getPath(id))) {
        downloadDocument(stored, id, disk);
      }
    }
  }

  private static void downloadDocument(StoredDocuments stored, DocumentId id, Disk disk)
      throws IOException {
    String path = DocumentStore.getPath(id);
    disk.createDirectory(Disk.getParent(path));
    disk.writeAtomically(path, stored.readContent(id));
  }

  /** Leaves the store's manifest at its temporary path. */
  private void downloadFiles(BackupManifest manifest, Disk disk) throws IOException {
    List<String> directories =
        manifest.listPaths().stream().map(Disk::getParent).distinct().toList();
    for (String directory : directories) {
      disk.createDirectory(directory);
    }
    List<BackupManifest.StoredFile> files = manifest.files();
    try (TransferPool pool = TransferPool.createForCommand()) {
      FileDownloader downloader = new FileDownloader(repository, manifest, disk, pool);
      downloader.completeTemporaryFile(files.getLast());
      pool.transferFiles(
          files.subList(0, files.size() - 1),
          BackupManifest.StoredFile::sizeBytes,
          downloader::restoreFile);
    }
    for (String directory : directories) {
      disk.syncDirectory(directory);
    }
  }

  /**
   * Drops the watermarks that are after writeTimeMs, when the storage received the backup. They
   * come from fast clocks, which no node can detect once that time has passed.
   */
  private static void installStoreManifest(Disk disk, OptionalLong writeTimeMs) throws IOException {
    String temporaryPath = FileDownloader.getTemporaryPath(StoreLayout.MANIFEST_PATH);
    byte[] contents = disk.readAll(temporaryPath);
    if (writeTimeMs.isPresent()) {
      contents =
          StoreLayout.removeWatermarks(
              contents, timeMs -> CommonSettings.isInFuture(timeMs, writeTimeMs.getAsLong()));
    }
    disk.delete(temporaryPath);
    disk.writeAtomically(StoreLayout.MANIFEST_PATH, contents);
  }

  /** The claims are at backup_url, because repository may be one of several copies of it. */
  private Claims getClaims() throws IOException {
    return new Claims(storage.openBackups().storage(), "restores/" + storage.getLineage());
  }

  private int getShardId() {
    return storage.topology().getShardOfNode(nodeName).id();
  }
}
