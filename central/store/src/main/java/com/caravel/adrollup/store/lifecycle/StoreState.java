package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.cube.CubeLimits;
import com.caravel.adrollup.store.cube.RememberedPlans;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.read.KnownDigests;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.ManifestFile;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current {@link StoreView} and the manifest behind it. Any thread may read or pin the view;
 * only the event loop changes it.
 */
final class StoreState {

  private static final Logger LOG = LoggerFactory.getLogger(StoreState.class);

  private static final long COMMIT_RETRY_DELAY_MS = 1000;

  private final NodeEnvironment environment;
  private final RememberedPlans cubePlans = new RememberedPlans();
  private final KnownDigests knownDigests = new KnownDigests();
  private final long memtableBytes;
  private final TrackedLoop loop;
  private final StoreDirectory directory;
  private final Quarantine quarantine;
  private final ManifestFile manifestFile;
  private final Runnable mappingErrorListener;
  private volatile StoreView view =
      StoreView.createFlushed(new Version(Contents.createEmpty(Progress.EMPTY)), Progress.EMPTY);
  private volatile @Nullable String manifestProblem;
  private volatile @Nullable String commitError;
  private volatile boolean closed;
  private volatile AdvertiserZones advertiserZones = AdvertiserZones.UTC;
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(true);

  private Settings settings;
  private StoreLimits limits;

  StoreState(
      NodeEnvironment environment, ObjectStorage.Factory storageFactory, long memtableBytes) {
    this.memtableBytes = memtableBytes;
    this.environment = environment;
    loop = new TrackedLoop(environment.loop());
    NodeEnvironment tracked =
        new NodeEnvironment(
            environment.nodeName(),
            loop,
            environment.clock(),
            environment.disk(),
            environment.rpc(),
            environment.topologyStore(),
            environment.random());
    manifestFile = new ManifestFile(environment.disk());
    quarantine = new Quarantine(tracked, this::getView, this::isClosed);
    mappingErrorListener = quarantine::recordMappingError;
    directory = new StoreDirectory(tracked, new Archive(tracked, storageFactory), quarantine);
    settings = environment.settings();
    limits = StoreLimits.fromSettings(settings, memtableBytes);
    environment.loop().addMappingErrorListener(mappingErrorListener);
  }

  EventLoop getLoop() {
    return loop;
  }

  long getMonotonicMs() {
    return environment.clock().getMonotonicMs();
  }

  StoreDirectory getDirectory() {
    return directory;
  }

  Quarantine getQuarantine() {
    return quarantine;
  }

  boolean hasCurrentZones() {
    return advertiserZones.isCurrent();
  }

  void setAdvertiserZones(AdvertiserZones zones) {
    advertiserZones = zones;
  }

  /** Returns a factory whose builds use up to threadCount threads. For the event loop only. */
  CubeFactory createCubeFactory(int threadCount) {
    StoreLimits storeLimits = getLimits();
    long taskBytes =
        MemoryBudget.COMPACTION.getBytes() / getLoop().getParallelism(WorkerPool.BACKGROUND);
    return new CubeFactory(
        getDirectory(),
        new CubeLimits(
            Math.clamp(storeLimits.compactionPolicy().minRollupRows(), 1, 1 << 24),
            taskBytes,
            MemoryBudget.COMPACTION.getBytes()),
        advertiserZones,
        cubePlans,
        threadCount,
        this::checkUsable);
  }

  /** Returns tasks that may use every background thread while the store is usable. Thread-safe. */
  ParallelTasks createParallelTasks() {
    return ParallelTasks.withAllThreads(loop, this::checkUsable);
  }

  KnownDigests getKnownDigests() {
    return knownDigests;
  }

  /** Returns the limits of the current topology. For the event loop only. */
  StoreLimits getLimits() {
    if (!settings.equals(environment.settings())) {
      settings = environment.settings();
      limits = StoreLimits.fromSettings(settings, memtableBytes);
    }
    return limits;
  }

  /** Returns the current view. Its files may be read only while it is pinned. */
  StoreView getView() {
    return view;
  }

  /** Returns the current view with one reference to its version, or throws unless usable. */
  synchronized StoreView pinView() {
    checkUsable();
    view.version().retain();
    return view;
  }

  /**
   * Runs task with a view whose files stay pinned until it ends. A long task must not keep the
   * view, because no budget counts the memtables that it would pin.
   */
  <T> CompletableFuture<T> runPinned(Function<StoreView, CompletableFuture<T>> task) {
    return Futures.invokeSafely(
        () -> {
          StoreView pinned = pinView();
          Version version = pinned.version();
          return task.apply(pinned).whenComplete((_, _) -> version.release());
        });
  }

  /** Publishes newView. If its version is new, this takes over the version's reference. */
  synchronized void setView(StoreView newView) {
    Version oldVersion = view.version();
    view = newView;
    if (!closed) {
      newView
          .listMemtables()
          .forEach(memtable -> newView.version().retainDictionary(memtable.getDictionary()));
    }
    if (newView.version() != oldVersion) {
      (closed ? newView.version() : oldVersion).release();
    }
  }

  /**
   * Durably replaces the contents by the result of change, after all earlier commits. Then
   * publishes the new version together with viewChange, and deletes the files that it no longer
   * names. A write that fails, as on a full disk, is repeated until it succeeds. Either manifest
   * may be on the disk meanwhile, so the files of both stay.
   */
  CompletableFuture<?> commitChange(
      UnaryOperator<Contents> change, UnaryOperator<StoreView> viewChange) {
    return commitChange(change, UnaryOperator.identity(), viewChange);
  }

  /** Works like the other overload, and also changes the partitions that cannot be opened. */
  CompletableFuture<?> commitChange(
      UnaryOperator<Contents> change,
      UnaryOperator<Manifest> unopenedChange,
      UnaryOperator<StoreView> viewChange) {
    lastCommit =
        lastCommit.thenCompose(
            _ -> {
              if (closed) {
                return new CompletableFuture<Void>();
              }
              Contents oldContents = view.version().getContents();
              Version version = view.version().createSuccessor(change.apply(oldContents));
              Manifest unopened = unopenedChange.apply(quarantine.getUnopened());
              return writeManifestWithRetries(version.getContents(), unopened)
                  .thenAccept(
                      unusedNames -> {
                        quarantine.publishCommit(
                            () -> setView(viewChange.apply(view.withVersion(version))), unopened);
                        directory.deleteLater(unusedNames);
                      });
            });
    getLoop().haltOnFailure(lastCommit);
    return lastCommit;
  }

  /** Returns why the manifest cannot be written at present, or null. Thread-safe. */
  @Nullable String getCommitError() {
    return commitError;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isUsable() {
    return !closed && manifestProblem == null;
  }

  /** Throws unless the store is usable. Thread-safe. */
  void checkUsable() {
    if (!isUsable()) {
      throw createFailure();
    }
  }

  /** Returns the exception for an operation on a store that is not usable. */
  RuntimeException createFailure() {
    String message = manifestProblem;
    return message == null
        ? new IllegalStateException("The store is closed")
        : new CorruptStoreException(message);
  }

  /** Describes the corruption of the manifest or another file, or returns null. Thread-safe. */
  @Nullable String getCorruption() {
    String problem = manifestProblem;
    return problem == null ? quarantine.describeProblem() : problem;
  }

  /** Thread-safe. */
  boolean hasManifest() {
    return manifestProblem == null;
  }

  /** Opens the files on the disk. Blocks. */
  void recoverStore() throws IOException {
    Recovery recovery = Recovery.recoverStore(directory, manifestFile);
    Contents contents = recovery.files().contents();
    setView(StoreView.createFlushed(new Version(contents), contents.progress()));
    recovery.files().releaseFiles();
    manifestProblem = recovery.manifestProblem();
    if (manifestProblem != null) {
      LOG.error(
          "node={} answers nothing until it has copied the store of a peer: {}",
          environment.nodeName(),
          manifestProblem);
    }
    quarantine.addRecovery(recovery);
  }

  /** Records that the coverage of another store has been committed. */
  void recordStoreImport() {
    manifestProblem = null;
    quarantine.resetDayCoverages();
  }

  /** Makes the store unusable. The result completes once its tasks have ended. */
  synchronized CompletableFuture<Boolean> close() {
    if (!closed) {
      closed = true;
      environment.loop().removeMappingErrorListener(mappingErrorListener);
      view.version().release();
    }
    return loop.drainTasks();
  }

  private CompletableFuture<Set<String>> writeManifestWithRetries(
      Contents contents, Manifest unopened) {
    CompletableFuture<Set<String>> result = new CompletableFuture<>();
    attemptWrite(() -> manifestFile.writeManifest(contents, unopened), result);
    return result;
  }

  private void attemptWrite(Callable<Set<String>> write, CompletableFuture<Set<String>> result) {
    if (closed) {
      return;
    }
    var _ =
        loop.offload(WorkerPool.DISK, write)
            .whenComplete(
                (unusedNames, failure) -> {
                  if (failure == null) {
                    commitError = null;
                    result.complete(unusedNames);
                  } else if (Futures.unwrap(failure) instanceof IOException cause) {
                    commitError = cause.toString();
                    LOG.warn("Cannot write the manifest; retrying: {}", commitError);
                    loop.schedule(COMMIT_RETRY_DELAY_MS, () -> attemptWrite(write, result));
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
