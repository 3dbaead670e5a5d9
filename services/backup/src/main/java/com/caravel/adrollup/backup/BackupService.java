package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaProtocol;
import com.caravel.adrollup.replica.ReplicaProtocol.BackupState;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.Threads;
import com.caravel.adrollup.transport.Wakeup;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs up a replica's shard on schedule and on request, and tells the sites what the newest backup
 * covers. Thread-safe; one background thread does all the work.
 */
public final class BackupService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);
  private static final long CHANGE_POLL_INTERVAL_MS = 2_000;
  private static final int MAX_CONFLICT_COUNT = 8;
  private static final long MAX_CONFLICT_DELAY_MS = 500;

  private final NodeEnvironment environment;
  private final ObjectStorage.Factory storageFactory;
  private final Shard shard;
  private final CoverageReporter reporter;
  private final ChangeDemand demand;
  private final BackupActivity activity;
  private final NewestBackup newest;
  private final BackupSchedule schedule;
  private final BackupUploader uploader;
  private final PruningSchedule pruning;
  private final Wakeup wakeup;
  private final AtomicLong requestCount = new AtomicLong();
  private final Thread thread;
  private volatile boolean closed;

  // Only the background thread writes these. It writes completedRequest last.
  private volatile BackupState restorable = BackupState.NONE;
  private volatile @Nullable String error;
  private volatile @Nullable String requestError;
  private volatile long completedRequest;

  /** The rounds of the present request that a concurrent backup has ended. */
  private int conflictCount;

  public BackupService(
      NodeEnvironment environment,
      Replica replica,
      DocumentStore documents,
      ObjectStorage.Factory storageFactory) {
    this.environment = environment;
    this.storageFactory = storageFactory;
    shard = environment.topology().getShardOfNode(environment.nodeName());
    reporter = new CoverageReporter(environment, shard.id());
    demand = new ChangeDemand(shard);
    activity = new BackupActivity(environment);
    newest = new NewestBackup(environment, documents, shard);
    schedule = new BackupSchedule(environment, replica, documents, shard, newest, demand, activity);
    uploader = new BackupUploader(environment, replica, documents, shard, newest, activity);
    pruning = new PruningSchedule(environment, replica, shard, newest);
    wakeup = new Wakeup(environment.threads());
    thread =
        environment
            .threads()
            .createFactory("backup", Threads.Kind.COMPUTING)
            .newThread(this::runSchedule);
  }

  public void start() {
    environment
        .rpc()
        .register(
            ReplicaProtocol.GET_BACKUP,
            (_, _) -> CompletableFuture.completedFuture(Message.of(restorable)));
    activity.registerEndpoint();
    environment.topologyStore().addListener(_ -> wakeup.sendSignal());
    thread.start();
  }

  /** Asks for a backup that starts after this call, and returns the request's number. */
  public long requestBackup() {
    if (!isConfigured()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT, "backup_not_configured", "The setting backup_url is empty");
    }
    long request = requestCount.incrementAndGet();
    wakeup.sendSignal();
    return request;
  }

  public boolean isConfigured() {
    return !environment.settings().get(CommonSettings.BACKUP_URL).isEmpty();
  }

  public BackupStatus getStatus() {
    long request = completedRequest;
    BackupManifest manifest = newest.getManifest();
    return new BackupStatus(
        manifest == null ? null : manifest.id(),
        manifest == null ? 0 : manifest.createdAtMs(),
        uploader.getUploadedBytes(),
        requestCount.get(),
        request,
        requestError,
        isConfigured() ? error : null);
  }

  /** See {@link BackupUploader#getPinnedFiles}. */
  List<FileEntry> getPinnedFiles() {
    return uploader.getPinnedFiles();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private void runSchedule() {
    try {
      while (!closed) {
        if (isConfigured() || requestCount.get() > completedRequest) {
          runRound();
        }
        wakeup.awaitSignal(getPollIntervalMs());
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Stopped the backup schedule", e);
    }
  }

  private void runRound() throws InterruptedException {
    long request = requestCount.get();
    boolean requested = request > completedRequest;
    try {
      ClusterStorage storage =
          new ClusterStorage(environment.topology(), storageFactory).withoutArchive();
      if (storage.isSuperseded()) {
        new SupersededHeartbeat(storage)
            .writeToken(environment.nodeName(), environment.random().nextLong());
        storage.checkOwnership();
      }
      newest.refreshManifest(storage);
      if (requested || pruning.hasReachedSite()) {
        updateBackups(storage, requested);
      }
      error = null;
    } catch (IOException | RuntimeException e) {
      // A file of a shared directory can also vanish while another replica writes its backup.
      if (requested
          && (e instanceof ConcurrentBackupException || e instanceof NoSuchFileException)
          && ++conflictCount <= MAX_CONFLICT_COUNT) {
        environment.threads().sleep(environment.random().nextLong(MAX_CONFLICT_DELAY_MS));
        wakeup.sendSignal();
        return;
      }
      restorable = BackupState.NONE;
      error =
          e.getClass() == IOException.class || e instanceof ConcurrentBackupException
              ? String.valueOf(e.getMessage())
              : e.toString();
      LOGGER.warn("The backup of shard={} failed, and will be repeated: {}", shard.id(), error);
    }
    if (requested) {
      conflictCount = 0;
      requestError = error;
      completedRequest = request;
    }
  }

  private void updateBackups(ClusterStorage storage, boolean requested)
      throws IOException, InterruptedException {
    var author = new BackupId.Author(storage.getLineage(), environment.nodeName());
    pruning.pruneBeforeBackup(storage, author);
    if (requested || schedule.shouldWriteBackup(storage, author)) {
      try {
        uploader.writeBackup(storage, author);
      } catch (IOException e) {
        pruning.pruneAfterFailure(storage, author, e);
        throw e;
      }
    }
    BackupManifest manifest = newest.getManifest();
    if (manifest == null) {
      restorable = BackupState.NONE;
      return;
    }
    reportCoverage(storage, manifest.coverage());
    pruning.pruneAfterBackup(storage, author, manifest);
  }

  private void reportCoverage(ClusterStorage storage, Coverage coverage)
      throws IOException, InterruptedException {
    // Sites delete what is reported, so a later lineage's restore must be able to see this backup.
    storage.checkOwnership();
    reporter.reportCoverage(newest.getUrl(), coverage);
    // The backup of a cancelled split's child can be older than the sites' logs.
    restorable =
        coverage.containsAll(demand.readInherited(environment.topology(), storage.openBackups()))
            ? new BackupState(newest.getUrl(), coverage)
            : BackupState.NONE;
  }

  private long getPollIntervalMs() {
    long intervalMs = BackupSettings.getPollIntervalMs(environment.settings());
    return demand.isChangePending(environment.topology())
        ? Math.min(intervalMs, CHANGE_POLL_INTERVAL_MS)
        : intervalMs;
  }
}
