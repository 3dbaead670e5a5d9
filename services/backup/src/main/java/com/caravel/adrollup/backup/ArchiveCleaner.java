package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Threads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ArchiveSweeper}s on schedule. Replicas and backups share files, so no node owns
 * one. The first central node does the work, and only while all central nodes are ready.
 */
public final class ArchiveCleaner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCleaner.class);
  private static final int SWEEPS_PER_DELAY = 4;
  private static final long MIN_POLL_INTERVAL_MS = 250;
  private static final long MAX_POLL_INTERVAL_MS = 30_000;
  private static final long REQUEST_TIMEOUT_MS = 30_000;
  private static final Endpoint<Empty, References> LIST_REFERENCES =
      new Endpoint<>(
          "backup.list_archive_references", Empty.class, References.class, Access.CENTRAL);

  record References(
      long topologyVersion,
      List<ArchiveId> archivedIds,
      List<ArchiveId> localIds,
      List<Long> watermarksMs) {}

  private final NodeEnvironment environment;
  private final Replica replica;
  private final Thread thread;
  private final BackupService backups;
  private final ArchiveSweeper archiveSweeper =
      new ArchiveSweeper(ArchiveRepository.Use.ARCHIVE, ArchiveCleaner::logDeletion);
  private final ArchiveSweeper backupSweeper =
      new ArchiveSweeper(ArchiveRepository.Use.BACKUP, ArchiveCleaner::logDeletion);
  private final PreviousArchives previousArchives =
      new PreviousArchives(ArchiveCleaner::logDeletion);
  private volatile boolean closed;
  private long recordedTopologyVersion = -1;

  public ArchiveCleaner(NodeEnvironment environment, Replica replica, BackupService backups) {
    this.backups = backups;
    this.environment = environment;
    this.replica = replica;
    thread =
        environment
            .threads()
            .createFactory("archive-cleaner", Threads.Kind.COMPUTING)
            .newThread(this::runSchedule);
  }

  public void start() {
    environment
        .rpc()
        .register(
            LIST_REFERENCES,
            (_, _) -> CompletableFuture.completedFuture(Message.of(listReferences())));
    thread.start();
  }

  /**
   * Returns the number of files that this node's last sweep kept only for drills and previous
   * backup locations.
   */
  public int getPinnedCount() {
    return archiveSweeper.getPinnedCount();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private static void logDeletion(ArchiveId id) {
    LOGGER.info("Deleted the unreferenced archive_id={}", id);
  }

  private References listReferences() {
    ReplicaStatus status = replica.getStatus();
    if (!status.ready() || status.repair() != null) {
      throw ServiceException.unavailable(
          "replica_catching_up",
          "node=%s may yet copy references from a peer".formatted(environment.nodeName()),
          MAX_POLL_INTERVAL_MS);
    }
    for (ReplicaStatus.Group group : status.groups()) {
      if (group.holdReason() != null) {
        throw createPostponementError("its watermark is held: " + group.holdReason());
      }
    }
    if (replica.getStore().getArchiveStatus().corruptSegmentCount() > 0) {
      throw createPostponementError("its scrub has found a missing or corrupt object");
    }
    // A file passes from the store to a running backup or to the archive, so this order misses
    // none.
    List<FileEntry> files = new ArrayList<>();
    try (FileSnapshot snapshot = replica.getStore().pinFiles()) {
      files.addAll(snapshot.getDescriptor().files());
    }
    files.addAll(backups.getPinnedFiles());
    List<ArchiveId> localIds = new ArrayList<>();
    for (FileEntry file : files) {
      if (file.contentHash() != null) {
        localIds.add(new ArchiveId.WholeFile(file.contentHash(), file.sizeBytes()));
      }
    }
    return new References(
        environment.topology().version(),
        replica.getStore().listArchiveReferences(),
        localIds,
        status.groups().stream()
            .map(group -> Objects.requireNonNullElse(group.watermarkMs(), 0L))
            .toList());
  }

  private ServiceException createPostponementError(String reason) {
    return ServiceException.unavailable(
        "cleanup_postponed",
        "node=%s may need any file, because %s".formatted(environment.nodeName(), reason),
        MAX_POLL_INTERVAL_MS);
  }

  /** Every central node does this, since the first one may be down until a URL changes. */
  private void recordLocations() {
    Topology topology = environment.topology();
    if (topology.version() == recordedTopologyVersion
        || LineageState.read(topology.settings()).isDrill()) {
      return;
    }
    try {
      ClusterStorage storage = new ClusterStorage(topology);
      if (PreviousArchives.recordCurrentUrl(storage)
          && (!storage.hasBackupUrl() || new BackupLocations(storage).recordCurrentUrl())) {
        recordedTopologyVersion = topology.version();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The archive has no record of archive_url or backup_url yet: {}", e.toString());
    }
  }

  private void runSchedule() {
    try {
      long lastSweepMs = environment.clock().getMonotonicMs();
      while (!closed) {
        long intervalMs =
            environment.settings().getMillis(ArchiveSettings.DELETION_DELAY) / SWEEPS_PER_DELAY;
        environment
            .threads()
            .sleep(Math.clamp(intervalMs, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS));
        recordLocations();
        if (environment.clock().getMonotonicMs() - lastSweepMs >= intervalMs) {
          ClusterStorage storage = new ClusterStorage(environment.topology());
          runSweep(archiveSweeper, storage, storage.hasArchiveUrl());
          runSweep(backupSweeper, storage, storage.hasBackupUrl());
          runSweep(previousArchives, storage, storage.hasArchiveUrl());
          lastSweepMs = environment.clock().getMonotonicMs();
        }
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Stopped the archive's cleanup", e);
    }
  }

  private void runSweep(Sweeper sweeper, ClusterStorage storage, boolean hasLocation)
      throws InterruptedException {
    Topology topology = storage.topology();
    if (!hasLocation
        || LineageState.read(topology.settings()).isDrill()
        || !topology.getCentralNodes().getFirst().name().equals(environment.nodeName())) {
      sweeper.resetState();
      return;
    }
    try {
      sweeper.runSweep(
          storage, () -> collectReferences(topology), environment.clock().getMonotonicMs());
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The cleanup of object storage is postponed: {}", Futures.unwrap(e).toString());
    }
  }

  private ArchiveSweeper.NodeReferences collectReferences(Topology topology)
      throws IOException, InterruptedException {
    Set<ArchiveId> archivedIds = new HashSet<>();
    Set<ArchiveId> localIds = new HashSet<>();
    List<Long> watermarksMs = new ArrayList<>();
    for (NodeSpec node : topology.getCentralNodes()) {
      References references =
          Futures.await(
                  environment
                      .rpc()
                      .call(
                          node.name(),
                          Lane.BACKLOG,
                          LIST_REFERENCES,
                          Empty.MESSAGE,
                          REQUEST_TIMEOUT_MS))
              .body();
      if (references.topologyVersion() != topology.version()) {
        throw new IOException(
            "node=%s has topology_version=%d, expected %d"
                .formatted(node.name(), references.topologyVersion(), topology.version()));
      }
      archivedIds.addAll(references.archivedIds());
      localIds.addAll(references.localIds());
      watermarksMs.addAll(references.watermarksMs());
    }
    return new ArchiveSweeper.NodeReferences(
        archivedIds, localIds, Collections.min(watermarksMs), Collections.max(watermarksMs));
  }
}
