package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.RepairPlan;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveStatus;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.read.PinnedSnapshot;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.transfer.CorruptDays;
import com.caravel.adrollup.store.transfer.PinnedFiles;
import com.caravel.adrollup.store.transfer.StagedImport;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link ShardStore}: memtables above immutable, compacted segments. */
public final class LogStructuredStore implements ShardStore {

  private final StoreState state;
  private final Set<String> unusableFileNames;
  private final FoldExecutor foldExecutor;
  private final Compactor compactor;
  private final Flusher flusher;
  private final WriteScheduler scheduler;
  private CompletableFuture<?> lastExclusiveTask = CompletableFuture.completedFuture(true);

  private LogStructuredStore(StoreState state, List<String> unusableFileNames) {
    this.unusableFileNames = new TreeSet<>(unusableFileNames);
    this.state = state;
    foldExecutor = new FoldExecutor(state);
    compactor = new Compactor(state);
    flusher = new Flusher(state, compactor::addPartitions);
    scheduler = new WriteScheduler(state, foldExecutor, flusher, compactor);
    compactor.start();
    new PeriodicTask(
            state,
            "conversion of a dictionary",
            new DictionaryConverter(state, flusher, scheduler)::runStep)
        .runStep();
    Archiver archiver = new Archiver(state, compactor);
    new PeriodicTask(state, "archiving of a segment", archiver::runStep).scheduleStep();
    new PeriodicTask(state, "scrub of the archive", archiver::runScrubStep).scheduleStep();
    new PeriodicTask(
            state,
            "purge of a dictionary",
            new DictionaryPurger(state, this::runWithoutCompaction)::runStep)
        .scheduleStep();
  }

  /** Implements {@link ShardStore#open}. */
  public static CompletableFuture<ShardStore> open(
      NodeEnvironment environment, ObjectStorage.Factory storageFactory) {
    StoreState state = new StoreState(environment, storageFactory);
    AtomicBoolean hasConflictFiles = new AtomicBoolean();
    CompletableFuture<Recovery> recovered =
        environment
            .loop()
            .offload(
                WorkerPool.DISK,
                () -> {
                  Recovery recovery = Recovery.recoverStore(state.getDirectory());
                  Contents contents = recovery.contents();
                  state.setView(
                      StoreView.createFlushed(new Version(contents), contents.progress()));
                  contents.releaseFiles();
                  Optional.ofNullable(recovery.corruption()).ifPresent(state::reportCorruption);
                  hasConflictFiles.set(
                      !environment.disk().list(ConflictFileMigration.DIRECTORY).isEmpty());
                  return recovery;
                });
    return recovered
        .thenApply(Recovery::unusableFileNames)
        .thenApplyAsync(
            names -> {
              ShardStore store = new LogStructuredStore(state, names);
              if (hasConflictFiles.get()) {
                new PeriodicTask(
                        state,
                        "migration of conflict files",
                        new ConflictFileMigration(store, state)::runStep)
                    .runStep();
              }
              return store;
            },
            environment.loop());
  }

  @Override
  public CompletableFuture<FoldResult> fold(
      List<EventBatch> batches, Coverage coverage, Map<String, Long> watermarksMs) {
    FoldRequest request =
        new FoldRequest(
            List.copyOf(batches),
            new Progress(coverage, watermarksMs, Retention.KEEP_ALL),
            new CompletableFuture<>());
    scheduler.submitFold(request);
    return request.result();
  }

  @Override
  public CompletableFuture<Boolean> waitForCapacity() {
    return compactor.waitForCapacity().copy();
  }

  @Override
  public CompletableFuture<Coverage> flush() {
    return scheduler.requestFlush();
  }

  @Override
  public CompletableFuture<?> discardWatermarks(BiPredicate<String, Long> condition) {
    if (!state.isUsable()) {
      return CompletableFuture.allOf();
    }
    StoreView view = state.getView();
    Progress progress = view.progress().removeWatermarks(condition);
    if (!progress.equals(view.progress())) {
      state.setView(view.withProgress(progress));
    }
    Progress durable = view.version().getContents().progress();
    return durable.removeWatermarks(condition).equals(durable)
        ? CompletableFuture.allOf()
        : state.commitChange(
            contents ->
                new Contents(
                    contents.progress().removeWatermarks(condition),
                    contents.dictionaries(),
                    contents.partitions()),
            newView -> newView);
  }

  @Override
  public CompletableFuture<StoreStatus> compact() {
    return flush().thenCompose(_ -> compactor.compactFully()).thenApply(_ -> getStatus());
  }

  @Override
  public Coverage getCoverage() {
    return state.getView().progress().coverage();
  }

  @Override
  public Coverage getDurableCoverage() {
    return state.getView().getDurableCoverage();
  }

  @Override
  public Map<String, Long> getWatermarksMs() {
    return state.getView().progress().watermarksMs();
  }

  @Override
  public void reportCorruption(String description) {
    state.reportCorruption(description);
  }

  @Override
  public @Nullable String getCorruption() {
    return state.getCorruption();
  }

  @Override
  public StoreStatus getStatus() {
    StoreView view = state.getView();
    Version.Sizes sizes = view.version().getSizes();
    String commitError = state.getCommitError();
    return new StoreStatus(
        sizes.eventCount()
            + view.listMemtables().stream().mapToLong(MemtableView::getEventCount).sum(),
        view.listMemtables().stream().mapToLong(MemtableView::getRowCount).sum(),
        sizes.segmentCount(),
        sizes.rawBytes(),
        sizes.filterBytes(),
        sizes.rollupBytes(),
        sizes.dictionaryBytes(),
        flusher.getFlushCount(),
        compactor.getCompletedJobCount(),
        compactor.getRunningJobCount(),
        compactor.getBacklogSize(),
        compactor.getPendingDayCount(),
        foldExecutor.getTotals(),
        commitError == null ? flusher.getWriteError() : commitError,
        state.getCorruption());
  }

  @Override
  public boolean needsArchive(List<EventBatch> batches) {
    return !ArchiveLookups.findSegments(state.getView(), batches).isEmpty();
  }

  @Override
  public ArchiveStatus getArchiveStatus() {
    return state
        .getDirectory()
        .archive()
        .createStatus(state.getView().version().getArchivedRanges());
  }

  @Override
  public List<ArchiveId> listArchiveReferences() {
    return state.getDirectory().archive().listReferences();
  }

  @Override
  public StoreSnapshot pinSnapshot() {
    return new PinnedSnapshot(state.pinView());
  }

  @Override
  public FileSnapshot pinFiles() {
    return new PinnedFiles(state.getDirectory(), state.pinView().version());
  }

  @Override
  public SnapshotImport beginImport(SnapshotDescriptor descriptor) {
    return new StagedImport(state.getDirectory(), descriptor);
  }

  @Override
  public CompletableFuture<RepairPlan> planRepair() {
    String corruption = getCorruption();
    if (corruption == null) {
      return CompletableFuture.completedFuture(this::beginImport);
    }
    StoreDirectory directory = state.getDirectory();
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> CorruptDays.findCorruptDays(directory.getDisk(), corruption))
        .thenApply(
            corruptDays ->
                corruptDays.isEmpty()
                    ? this::beginImport
                    : descriptor ->
                        StagedImport.createForCorruptDays(
                            directory, descriptor, corruptDays.get()));
  }

  @Override
  public CompletableFuture<Boolean> installImport(
      SnapshotImport snapshotImport, boolean discardLocal) {
    if (!(snapshotImport instanceof StagedImport staged) || !staged.claimFiles()) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("snapshotImport is closed or not a result of beginImport"));
    }
    return state
        .getLoop()
        .offload(WorkerPool.DISK, staged::openFiles)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                staged.deleteFiles();
              }
            })
        .thenCompose(
            contents ->
                runWithoutCompaction(
                    () ->
                        scheduler
                            .pause()
                            .thenCompose(_ -> replaceIfCurrent(staged, contents, discardLocal))
                            .thenApply(
                                installed -> {
                                  scheduler.resume();
                                  contents.releaseFiles();
                                  if (!installed) {
                                    staged.deleteFiles();
                                  }
                                  return installed;
                                })));
  }

  @Override
  public DaySealer startSealing() {
    compactor.startReserving();
    return new StoreSealer(state, compactor);
  }

  @Override
  public void setAdvertiserZones(AdvertiserZones zones) {
    state.setAdvertiserZones(zones);
  }

  @Override
  public CompletableFuture<Integer> rebuildRollups(long fromMs, long toMs) {
    return runWithoutCompaction(
        () -> {
          CompletableFuture<Integer> rebuiltCount = CompletableFuture.completedFuture(0);
          for (Partition partition : state.getView().version().getContents().partitions()) {
            if (partition.rollups() != null
                && !partition.hasExpired()
                && partition.getDayStartMs() < toMs
                && Grain.DAY.getCellEnd(partition.getDayStartMs()) > fromMs) {
              CompactionJob job =
                  new CompactionJob(
                      List.of(
                          partition.withFiles(partition.segments(), null, partition.purgedCount())),
                      CompactionJob.Kind.BUILD_CUBE);
              rebuiltCount =
                  rebuiltCount.thenCompose(
                      count -> compactor.runJob(job, List.of(partition)).thenApply(_ -> count + 1));
            }
          }
          return rebuiltCount;
        });
  }

  @Override
  public CompletableFuture<Retention> applyRetention(Retention retention) {
    FoldRequest request =
        new FoldRequest(
            List.of(),
            new Progress(Coverage.EMPTY, Map.of(), retention),
            new CompletableFuture<>());
    scheduler.submitFold(request);
    return request
        .result()
        .thenCompose(_ -> flush())
        .thenApply(_ -> state.getView().getDurableRetention());
  }

  @Override
  public CompletableFuture<Boolean> scrub() {
    return Scrubber.scrubFiles(state);
  }

  @Override
  public CompletableFuture<Boolean> close() {
    CompletableFuture<Boolean> closed = state.close();
    scheduler.startWork();
    return closed;
  }

  /** Runs task after earlier such tasks, while no compaction runs. */
  private <T> CompletableFuture<T> runWithoutCompaction(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        lastExclusiveTask
            .thenCompose(_ -> compactor.pause())
            .thenComposeAsync(_ -> task.get(), state.getLoop())
            .whenComplete((_, _) -> compactor.resume());
    lastExclusiveTask = result.handle((_, _) -> true);
    return result;
  }

  private CompletableFuture<Boolean> replaceIfCurrent(
      StagedImport staged, Contents contents, boolean discardLocal) {
    return state
        .getLoop()
        .offload(WorkerPool.DISK, staged::isCurrent)
        .thenCompose(
            current -> {
              boolean sourceContainsLocal = staged.getSourceCoverage().containsAll(getCoverage());
              return current
                  ? replaceContents(contents, discardLocal || sourceContainsLocal)
                  : CompletableFuture.completedFuture(false);
            });
  }

  /**
   * Replaces everything by contents, if they cover it. No fold, flush or compaction may be running.
   */
  private CompletableFuture<Boolean> replaceContents(Contents contents, boolean discardLocal) {
    boolean containsLocal = contents.progress().coverage().containsAll(getCoverage());
    if (!containsLocal && !(discardLocal && getCorruption() != null)) {
      return CompletableFuture.completedFuture(false);
    }
    return state
        .commitChange(
            _ -> contents,
            view ->
                StoreView.createFlushed(
                    view.version(),
                    containsLocal
                        ? view.progress().union(contents.progress())
                        : contents.progress()))
        .thenCompose(_ -> state.clearCorruption())
        .thenApply(
            _ -> {
              Manifest.describeContents(contents)
                  .listFiles()
                  .forEach(file -> unusableFileNames.remove(file.name()));
              state.getDirectory().deleteLater(List.copyOf(unusableFileNames));
              unusableFileNames.clear();
              compactor.addPartitions(contents.partitions());
              return true;
            });
  }
}
