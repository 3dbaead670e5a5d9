package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one backup of this replica at a time. Its getters are thread-safe. */
final class BackupUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupUploader.class);
  private static final long DISK_CHECK_INTERVAL_MS = 1_000;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final DocumentStore documents;
  private final Shard shard;
  private final NewestBackup newest;
  private final BackupActivity activity;
  private final AtomicLong uploadedBytes = new AtomicLong();
  private volatile List<FileEntry> pinnedFiles = List.of();

  BackupUploader(
      NodeEnvironment environment,
      Replica replica,
      DocumentStore documents,
      Shard shard,
      NewestBackup newest,
      BackupActivity activity) {
    this.environment = environment;
    this.replica = replica;
    this.documents = documents;
    this.shard = shard;
    this.newest = newest;
    this.activity = activity;
  }

  /** Returns the bytes that the completed backups have uploaded. */
  long getUploadedBytes() {
    return uploadedBytes.get();
  }

  /** Returns the files of the running backup, which the store may have replaced since. */
  List<FileEntry> getPinnedFiles() {
    return pinnedFiles;
  }

  void writeBackup(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    // This throws unless the replica is intact and has caught up.
    replica.pinSnapshot().close();
    ManifestCommitter committer = new ManifestCommitter(storage, shard, newest, environment);
    BackupManifest previous = newest.getManifest();
    long startMs = environment.clock().getMonotonicMs();
    long createdAtMs = environment.clock().getWallTimeMs();
    Coverage durable = flushStore();
    if (previous != null) {
      committer.checkCoverage(durable, previous);
    }
    MountCheck.claimLocation(storage, documents, environment.random().nextLong());
    List<DocumentId> documentIds = documents.listAllDocuments();
    activity.recordProgress();
    // The pool closes first, so that no task reads a released file.
    try (FileSnapshot snapshot = replica.getStore().pinFiles();
        TransferPool pool =
            TransferPool.createForNode(environment.threads(), activity::recordProgress)) {
      pinnedFiles = snapshot.getDescriptor().files();
      String clusterId = environment.topology().clusterId();
      BackupWriter writer =
          new BackupWriter(storage.openBackups(), clusterId, author, previous, pool);
      writer.addDocuments(documents, documentIds);
      DocumentCopies.uploadMissing(storage, documents, pool, environment.random().nextLong());
      DocumentCopies.deleteSuperseded(storage);
      List<BackupManifest.StoredFile> files =
          writer.addStore(snapshot, environment.disk(), replica.getStore()::reportCorruptFile);
      BackupId id = committer.selectNextId(author);
      String archiveUrl = environment.settings().get(ArchiveSettings.URL);
      BackupManifest manifest =
          new BackupManifest(
              id,
              clusterId,
              shard.range(),
              createdAtMs,
              snapshot.getDescriptor().coverage(),
              files,
              archiveUrl.equals(newest.getUrl()) ? "" : archiveUrl,
              snapshot.getDescriptor().archiveIds());
      committer.commitManifest(manifest, previous);
      // This records the first backup at a location.
      MountCheck.checkLocation(storage, documents);
      newest.recordBackup(manifest, startMs);
      uploadedBytes.addAndGet(writer.getUploadedBytes());
      LOGGER.info("Wrote backup={} with uploaded_bytes={}", id, writer.getUploadedBytes());
    } finally {
      pinnedFiles = List.of();
      activity.recordEnd();
    }
  }

  /** Returns the durable coverage, or throws once the disk is stalled. */
  private Coverage flushStore() throws InterruptedException {
    CompletableFuture<Coverage> flush =
        Futures.composeOn(environment.loop(), replica.getStore()::flush);
    do {
      environment.checkDiskNotStalled();
    } while (!environment.threads().awaitCompletion(flush, DISK_CHECK_INTERVAL_MS));
    return Futures.await(flush);
  }
}
