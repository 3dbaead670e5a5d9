package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this replica writes its shard's next backup now. One thread; methods block.
 *
 * <p>The author of the newest backup writes the next one, because its chunks are there. The others
 * take over when no replica is writing one, and it is overdue or a topology change needs it while
 * the author is unreachable.
 */
record BackupSchedule(
    NodeEnvironment environment,
    Replica replica,
    DocumentStore documents,
    Shard shard,
    NewestBackup newest,
    ChangeDemand demand,
    BackupActivity activity) {
  // Keeps a series of statements from displacing all older backups.
  private static final int MAX_BACKUPS_PER_INTERVAL = 12;

  /**
   * The first replica waits this many intervals for another author, and each later one, one more.
   */
  private static final int TAKEOVER_INTERVAL_COUNT = 3;

  boolean shouldWriteBackup(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    return replica.getStatus().ready()
        && (isScheduled(storage, author) || isRequiredNow(storage, author) || lacksStatement());
  }

  private boolean isScheduled(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    if (!hasIntervalElapsed(author) || activity.isShardWriting(shard)) {
      return false;
    }
    // A peer may have finished its backup just before it answered.
    newest.refreshManifest(storage);
    return hasIntervalElapsed(author);
  }

  private boolean hasIntervalElapsed(BackupId.Author author) {
    BackupManifest manifest = newest.getManifest();
    int replicaIndex = shard.replicas().indexOf(environment.nodeName());
    int intervalCount = replicaIndex;
    if (manifest != null && manifest.id().lineage() == author.lineage()) {
      intervalCount =
          manifest.id().getAuthor().equals(author) ? 1 : TAKEOVER_INTERVAL_COUNT + replicaIndex;
    }
    return newest.getAgeMs() >= intervalCount * getIntervalMs();
  }

  /**
   * Returns whether this node is the next author, and the newest backup lacks what a topology
   * change needs, or has the watermarks of a clock that was ahead.
   */
  private boolean isRequiredNow(ClusterStorage storage, BackupId.Author author)
      throws IOException, InterruptedException {
    BackupManifest manifest = newest.getManifest();
    Topology topology = environment.topology();
    Coverage required =
        demand
            .pollRetiring(topology, replica.getStore().getCoverage())
            .union(demand.readInherited(topology, storage.openBackups()));
    if (manifest != null && manifest.id().getAuthor().equals(author)) {
      return lacksBatches(required)
          || CommonSettings.isInFuture(manifest.createdAtMs(), environment.clock().getWallTimeMs());
    }
    if (!lacksBatches(required)
        || activity.isAnyReachable(listPreferredAuthors(manifest, author))
        || activity.isShardWriting(shard)) {
      return false;
    }
    // A peer may have finished its backup just before it answered.
    newest.refreshManifest(storage);
    return lacksBatches(required);
  }

  private boolean lacksBatches(Coverage required) {
    BackupManifest manifest = newest.getManifest();
    return !(manifest == null ? Coverage.EMPTY : manifest.coverage()).containsAll(required);
  }

  /** Returns the other replicas that write a required backup in preference to author. */
  private List<String> listPreferredAuthors(
      @Nullable BackupManifest manifest, BackupId.Author author) {
    List<String> replicas = shard.replicas();
    List<String> nodeNames =
        new ArrayList<>(replicas.subList(0, replicas.indexOf(environment.nodeName())));
    if (manifest != null && manifest.id().lineage() == author.lineage()) {
      nodeNames.add(manifest.id().node());
    }
    return nodeNames;
  }

  /**
   * Returns whether this node wrote the newest backup, and that lacks a statement. Sites cannot
   * replay statements, and the upload of their {@link DocumentCopies} can fail.
   */
  private boolean lacksStatement() throws IOException, InterruptedException {
    BackupManifest manifest = newest.getManifest();
    if (manifest == null
        || !manifest.id().node().equals(environment.nodeName())
        || newest.getAgeMs() < getIntervalMs() / MAX_BACKUPS_PER_INTERVAL) {
      return false;
    }
    Set<String> paths = manifest.listPaths();
    return documents.listAllDocuments().stream()
        .filter(DocumentCopies::isStatementDocument)
        .anyMatch(id -> !paths.contains(DocumentStore.getPath(id)));
  }

  private long getIntervalMs() {
    return environment.settings().getMillis(BackupSettings.INTERVAL);
  }
}
