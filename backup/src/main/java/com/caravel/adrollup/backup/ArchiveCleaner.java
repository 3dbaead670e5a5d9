package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.HomeReplica;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the archived segments that no replica and no backup has referred to for {@code
 * archive_deletion_delay}. Repairs and restores copy references, so no node owns a segment. The
 * first central node does the work, and only while all central nodes are ready.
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

  record References(long topologyVersion, List<ArchiveId> ids) {}

  private final NodeEnvironment environment;
  private final Replica replica;
  private final HomeReplica homeReplica;
  private final Thread thread;

  /** The monotonic time since which each segment was unreferenced in every sweep. */
  private final Map<ArchiveId, Long> unreferencedTimesMs = new HashMap<>();

  private volatile boolean closed;

  public ArchiveCleaner(NodeEnvironment environment, Replica replica, HomeReplica homeReplica) {
    this.homeReplica = homeReplica;
    this.environment = environment;
    this.replica = replica;
    thread = Thread.ofPlatform().daemon().name("archive-cleaner").unstarted(this::runSchedule);
  }

  public void start() {
    environment
        .rpc()
        .register(
            LIST_REFERENCES,
            (_, _) -> CompletableFuture.completedFuture(Message.of(listReferences())));
    thread.start();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private References listReferences() {
    ReplicaStatus status = replica.getStatus();
    if (!status.ready() || status.repair() != null) {
      throw ServiceException.unavailable(
          "replica_catching_up",
          "node=%s may yet copy references from a peer".formatted(environment.nodeName()),
          MAX_POLL_INTERVAL_MS);
    }
    List<ArchiveId> ids = new ArrayList<>(replica.getStore().listArchiveReferences());
    ids.addAll(homeReplica.listArchiveReferences());
    return new References(environment.topology().version(), ids);
  }

  private void runSchedule() {
    try {
      long lastSweepMs = environment.clock().getMonotonicMs();
      while (!closed) {
        long intervalMs =
            environment.settings().getMillis(ArchiveSettings.DELETION_DELAY) / SWEEPS_PER_DELAY;
        Thread.sleep(Math.clamp(intervalMs, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS));
        if (environment.clock().getMonotonicMs() - lastSweepMs >= intervalMs) {
          runSweep(environment.topology());
          lastSweepMs = environment.clock().getMonotonicMs();
        }
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Stopped the archive's cleanup", e);
    }
  }

  private void runSweep(Topology topology) throws InterruptedException {
    String url = topology.settings().get(ArchiveSettings.URL);
    if (url.isEmpty()
        || !topology.getCentralNodes().getFirst().name().equals(environment.nodeName())) {
      unreferencedTimesMs.clear();
      return;
    }
    try {
      var archive = new ArchiveRepository(ObjectStorages.openStorage(url), topology.clusterId());
      Set<ArchiveId> unreferenced = findUnreferenced(archive, topology);
      unreferencedTimesMs.keySet().retainAll(unreferenced);
      long nowMs = environment.clock().getMonotonicMs();
      for (ArchiveId id : unreferenced) {
        // One sweep can miss a reference that moves between two nodes meanwhile.
        Long sinceMs = unreferencedTimesMs.putIfAbsent(id, nowMs);
        if (sinceMs != null
            && nowMs - sinceMs >= topology.settings().getMillis(ArchiveSettings.DELETION_DELAY)) {
          archive.deleteSegment(id);
          LOGGER.info("Deleted the unreferenced archive_id={}", id);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The archive's cleanup is postponed: {}", Futures.unwrap(e).toString());
    }
  }

  private Set<ArchiveId> findUnreferenced(ArchiveRepository archive, Topology topology)
      throws IOException, InterruptedException {
    Set<ArchiveId> ids = new HashSet<>(archive.listSegments());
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
      references.ids().forEach(ids::remove);
    }
    // A node keeps the references of a running backup until the manifest is written.
    String backupUrl = topology.settings().get(CommonSettings.BACKUP_URL);
    if (!ids.isEmpty() && !backupUrl.isEmpty()) {
      removeBackedUpIds(BackupRepository.open(backupUrl), ids);
    }
    return ids;
  }

  private static void removeBackedUpIds(BackupRepository repository, Set<ArchiveId> ids)
      throws IOException {
    List<BackupId> backups = repository.listBackups();
    if (backups.isEmpty()) {
      throw new IOException("backup_url has no backup; its share may not be mounted");
    }
    for (BackupId backup : backups) {
      BackupManifest manifest = repository.findIntactManifest(backup);
      if (manifest != null) {
        manifest.archiveIds().forEach(ids::remove);
      }
    }
  }
}
