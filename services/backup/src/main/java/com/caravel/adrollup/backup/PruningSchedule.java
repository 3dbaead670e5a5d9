package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this replica deletes its shard's expired backups. A replaced machine that still runs
 * has the same author as its replacement, but receives no new watermark, so each deletion waits for
 * one. One thread; methods block.
 */
final class PruningSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(PruningSchedule.class);
  private static final long WATERMARK_TIMEOUT_MS = 10_000;
  private static final long WATERMARK_POLL_INTERVAL_MS = 100;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final Shard shard;
  private final NewestBackup newest;
  private final BackupPruner pruner = new BackupPruner();
  private final long startMonotonicMs;
  private @Nullable BackupId lastPrunedBackup;
  private int lastRetainedCount;

  /** The creation time of the first backup after lastPrunedBackup, if there is one. */
  private long requiredWatermarkMs = Long.MAX_VALUE;

  PruningSchedule(NodeEnvironment environment, Replica replica, Shard shard, NewestBackup newest) {
    this.environment = environment;
    this.replica = replica;
    this.shard = shard;
    this.newest = newest;
    startMonotonicMs = environment.clock().getMonotonicMs();
  }

  /**
   * Returns whether a watermark is later than the start of this process. An isolated copy of the
   * node has none, and must leave the original's objects alone.
   */
  boolean hasReachedSite() {
    Clock clock = environment.clock();
    return getMaxWatermarkMs()
        > clock.getWallTimeMs() - (clock.getMonotonicMs() - startMonotonicMs);
  }

  /** Frees the space of the backups that a lowered retained count no longer keeps. */
  void pruneBeforeBackup(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    if (environment.settings().get(BackupSettings.RETAINED_COUNT) < lastRetainedCount) {
      pruneAfterNextWatermark(storage, author);
    }
  }

  /** Prunes once for each new manifest, when a watermark has passed its creation. */
  void pruneAfterBackup(ClusterStorage storage, BackupId.Author author, BackupManifest manifest)
      throws IOException {
    if (!manifest.id().equals(lastPrunedBackup)) {
      requiredWatermarkMs = Math.min(requiredWatermarkMs, manifest.createdAtMs());
    }
    if (getMaxWatermarkMs() > requiredWatermarkMs) {
      pruneBackups(storage, author, manifest.id());
    }
  }

  /**
   * The chunks of failed attempts can fill the storage. After other failures they stay for the next
   * attempt, unless the pruning for the newest backup is still pending.
   */
  void pruneAfterFailure(ClusterStorage storage, BackupId.Author author, IOException failure)
      throws InterruptedException {
    BackupManifest manifest = newest.getManifest();
    if (ObjectStorages.isOutOfSpace(failure)
        || (manifest != null && !manifest.id().equals(lastPrunedBackup))) {
      try {
        pruneAfterNextWatermark(storage, author);
      } catch (IOException e) {
        LOGGER.warn("Cannot prune the backups of shard={}: {}", shard.id(), e.toString());
      }
    }
  }

  private void pruneAfterNextWatermark(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    BackupManifest manifest = newest.getManifest();
    if (manifest == null) {
      return;
    }
    long watermarkMs = getMaxWatermarkMs();
    long deadlineMs = environment.clock().getMonotonicMs() + WATERMARK_TIMEOUT_MS;
    while (environment.clock().getMonotonicMs() < deadlineMs) {
      if (hasReachedSite() && getMaxWatermarkMs() > watermarkMs) {
        pruneBackups(storage, author, manifest.id());
        return;
      }
      environment.threads().sleep(WATERMARK_POLL_INTERVAL_MS);
    }
  }

  private void pruneBackups(ClusterStorage storage, BackupId.Author author, BackupId newestIntactId)
      throws IOException {
    storage.checkOwnership();
    BackupRepository repository = storage.openBackups();
    int retainedCount = environment.settings().get(BackupSettings.RETAINED_COUNT);
    // Later, corrupt manifests must not displace the backup whose coverage the sites rely on.
    int requiredCount = repository.listManifests(shard.id()).tailMap(newestIntactId).size();
    pruner.deleteExpiredBackups(
        repository,
        shard.id(),
        author,
        Math.max(retainedCount, requiredCount),
        new UpgradeBackups(storage).listRetainedBackups());
    lastPrunedBackup = newestIntactId;
    lastRetainedCount = retainedCount;
    requiredWatermarkMs = Long.MAX_VALUE;
  }

  private long getMaxWatermarkMs() {
    return replica.getStatus().groups().stream()
        .mapToLong(group -> Objects.requireNonNullElse(group.watermarkMs(), 0L))
        .reduce(0, Math::max);
  }
}
