package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an uploaded backup its shard's newest, unless a concurrent one covers more. Methods block.
 */
record ManifestCommitter(
    ClusterStorage storage, Shard shard, NewestBackup newest, NodeEnvironment environment) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestCommitter.class);

  /** Skips the sequence numbers of pending manifests, so that a delayed one is never the newest. */
  BackupId selectNextId(BackupId.Author author) throws IOException, InterruptedException {
    long sequence = newest.getLastSequence();
    // An entry is deleted after its manifest is stored, so this order of listings misses neither.
    for (PendingManifests.Entry entry :
        storage.openBackups().getPendingManifests(shard.id()).listEntries()) {
      sequence = Math.max(sequence, entry.id().sequence());
    }
    newest.refreshManifest(storage);
    return new BackupId(
        shard.id(),
        author.lineage(),
        Math.max(sequence, newest.getLastSequence()) + 1,
        author.node());
  }

  /** Writes manifest. Its pending entry stays if the result of that write is unknown. */
  void commitManifest(BackupManifest manifest, @Nullable BackupManifest previous)
      throws IOException, InterruptedException {
    BackupRepository repository = storage.openBackups();
    PendingManifests pending = repository.getPendingManifests(shard.id());
    PendingManifests.Entry entry = pending.addManifest(manifest);
    try {
      checkConcurrentBackups(pending, manifest, previous);
    } catch (IOException e) {
      deletePendingEntry(pending, entry);
      throw e;
    }
    repository.writeManifest(manifest);
    deletePendingEntry(pending, entry);
  }

  /** Keeps the backup of a lagging or emptied replica from displacing a more complete one. */
  void checkCoverage(Coverage coverage, BackupManifest previous) throws IOException {
    if (!coverage
        .union(environment.topology().getLostCoverage())
        .containsAll(previous.coverage())) {
      throw new IOException(
          "The replica lacks batches of backup=%s; it must catch up or be restored first"
              .formatted(previous.id()));
    }
  }

  private static void deletePendingEntry(PendingManifests pending, PendingManifests.Entry entry) {
    try {
      pending.deleteEntry(entry);
    } catch (IOException e) {
      LOGGER.warn(
          "The pending manifest of backup={} stays until it expires: {}", entry.id(), e.toString());
    }
  }

  /**
   * Throws unless manifest follows and covers what other replicas have written or sent since
   * previous. Each author adds its pending entry first, so at least one of two sees the other.
   */
  private void checkConcurrentBackups(
      PendingManifests pending, BackupManifest manifest, @Nullable BackupManifest previous)
      throws IOException, InterruptedException {
    BackupId id = manifest.id();
    List<BackupManifest> others = new ArrayList<>();
    for (PendingManifests.Entry entry : pending.listEntries()) {
      if (isConcurrent(entry.id(), id, previous)) {
        Optional.ofNullable(pending.findManifest(entry)).ifPresent(others::add);
      }
    }
    newest.refreshManifest(storage);
    Optional.ofNullable(newest.getManifest())
        .filter(other -> isConcurrent(other.id(), id, previous))
        .ifPresent(others::add);
    for (BackupManifest other : others) {
      if (other.id().sequence() >= id.sequence()) {
        throw new ConcurrentBackupException(id, other.id());
      }
      checkCoverage(manifest.coverage(), other);
    }
  }

  private static boolean isConcurrent(
      BackupId otherId, BackupId id, @Nullable BackupManifest previous) {
    return otherId.lineage() == id.lineage()
        && !otherId.node().equals(id.node())
        && (previous == null || BackupId.ORDER.compare(otherId, previous.id()) > 0);
  }
}
