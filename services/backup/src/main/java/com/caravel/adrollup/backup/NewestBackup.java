package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage.ListedObject;
import java.io.IOException;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * What the storage last showed of one shard's backups. One thread updates it; any may read the
 * manifest.
 */
final class NewestBackup {
  private final NodeEnvironment environment;
  private final DocumentStore documents;
  private final Shard shard;
  private final NewestManifestCache manifestCache = new NewestManifestCache();
  private volatile @Nullable BackupManifest manifest;
  private String url = "";
  private int lineage;

  /**
   * The monotonic time of the lineage's newest backup or, without one, of the change of url or
   * lineage.
   */
  private long scheduleStartMs;

  private long lastSequence;

  NewestBackup(NodeEnvironment environment, DocumentStore documents, Shard shard) {
    this.environment = environment;
    this.documents = documents;
    this.shard = shard;
  }

  /** Returns the newest intact manifest, or null if there is none. */
  @Nullable BackupManifest getManifest() {
    return manifest;
  }

  String getUrl() {
    return url;
  }

  /** Returns the time since the lineage's newest backup, or since the node began to expect one. */
  long getAgeMs() {
    return environment.clock().getMonotonicMs() - scheduleStartMs;
  }

  /** Returns the highest sequence number in the repository, corrupt backups included. */
  long getLastSequence() {
    return lastSequence;
  }

  /** Records a backup that this node began at the monotonic time startMs. */
  void recordBackup(BackupManifest written, long startMs) {
    manifest = written;
    scheduleStartMs = startMs;
  }

  /** Reads the shard's newest intact manifest from storage. Blocks. */
  void refreshManifest(ClusterStorage storage) throws IOException, InterruptedException {
    Clock clock = environment.clock();
    String configuredUrl = storage.topology().settings().get(CommonSettings.BACKUP_URL);
    if (!configuredUrl.equals(url) || storage.getLineage() != lineage) {
      url = configuredUrl;
      lineage = storage.getLineage();
      manifest = null;
      scheduleStartMs = clock.getMonotonicMs();
    }
    MountCheck.checkLocation(storage, documents);
    BackupRepository repository = storage.openBackups();
    NavigableMap<BackupId, ListedObject> listing = repository.listManifests(shard.id());
    lastSequence = listing.isEmpty() ? 0 : listing.lastKey().sequence();
    // Sites delete what the newest backup covers, so each round checks that it is unchanged.
    BackupManifest stored = manifestCache.findManifest(repository, listing, shard.range());
    if (stored != null && !stored.equals(manifest)) {
      stored.checkCluster(environment.topology());
      if (stored.id().lineage() == lineage) {
        // The limits keep a wrong wall clock from postponing backups or changing their author.
        long intervalMs = environment.settings().getMillis(BackupSettings.INTERVAL);
        scheduleStartMs =
            clock.getMonotonicMs()
                - Math.clamp(clock.getWallTimeMs() - stored.createdAtMs(), 0, intervalMs);
      }
    }
    manifest = stored;
  }
}
