package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.ArchiveStatus;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.DaySalvage;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.ExpiredDays;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.FoldSum;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.fold.BatchFilters;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.read.SegmentSalvage;
import com.caravel.adrollup.store.transfer.PinnedFiles;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link ShardStore}: memtables above immutable, compacted segments. */
public final class LogStructuredStore implements ShardStore {

  private final StoreState state;

  private final FoldExecutor foldExecutor;
  private final FoldLedger ledger;
  private final Compactor compactor;
  private final Flusher flusher;
  private final UnionUpdater unionUpdater;
  private final Archiver archiver;
  private final WriteScheduler scheduler;
  private final SnapshotFactory snapshots;
  private final Importer importer;
  private CompletableFuture<?> lastExclusiveTask = CompletableFuture.completedFuture(true);

  private LogStructuredStore(StoreState state, UnionUpdater unionUpdater, long memtableBytes) {
    this.state = state;
    this.unionUpdater = unionUpdater;
    foldExecutor = new FoldExecutor(state);
    ledger = new FoldLedger(state, foldExecutor);
    compactor = new Compactor(state);
    flusher = new Flusher(state, compactor::addPartitions);
    MemtablePins pins = new MemtablePins(memtableBytes);
    scheduler = new WriteScheduler(state, foldExecutor, flusher, compactor, pins);
    snapshots =
        new SnapshotFactory(state, pins, scheduler, unionUpdater, () -> getWriteError() != null);
    importer =
        new Importer(
            state, new ImportInstaller(state, scheduler, compactor), this::runWithoutCompaction);
    compactor.start();
    new PeriodicTask(
            state,
            "conversion of a dictionary",
            new DictionaryConverter(state, flusher, scheduler)::runStep)
        .runStep();
    new PeriodicTask(state, "update of the union of dictionaries", unionUpdater::runStep).runStep();
    new PeriodicTask(state, "resizing of the reserve", new ReserveResizer(state)::runStep)
        .runStep();
    archiver = new Archiver(state, compactor);
    new PeriodicTask(state, "archiving of a segment", archiver::runStep).scheduleStep();
    new PeriodicTask(state, "scrub of the archive", archiver::runScrubStep).scheduleStep();
    new PeriodicTask(
            state,
            "purge of a dictionary",
            new DictionaryPurger(state, this::runWithoutCompaction)::runStep)
        .scheduleStep();
  }

  /** Implements {@code ShardStores.openStore}. */
  public static CompletableFuture<ShardStore> open(
      NodeEnvironment environment, ObjectStorage.Factory storageFactory, long memtableBytes) {
    StoreState state = new StoreState(environment, storageFactory, memtableBytes);
    UnionUpdater unionUpdater = new UnionUpdater(state);
    AtomicBoolean hasConflictFiles = new AtomicBoolean();
    CompletableFuture<Boolean> recovered =
        environment
            .loop()
            .offload(
                WorkerPool.DISK,
                () -> {
                  state.recoverStore();
                  unionUpdater.openFile();
                  hasConflictFiles.set(
                      !environment.disk().list(ConflictFileMigration.DIRECTORY).isEmpty());
                  return true;
                });
    return recovered.thenApplyAsync(
        _ -> {
          ShardStore store = new LogStructuredStore(state, unionUpdater, memtableBytes);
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
  public CompletableFuture<List<FoldSum>> takeFoldSums() {
    return ledger.takeSums();
  }

  @Override
  public CompletableFuture<Boolean> waitForCapacity() {
    return compactor.getBacklog().waitForBulkCapacity().copy();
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
    return flush()
        .thenCompose(_ -> compactor.compactFully())
        .thenCompose(_ -> unionUpdater.updateFully())
        .thenApply(_ -> getStatus());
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
  public void reportCorruptFile(String fileName, String description) {
    state.getQuarantine().reportCorruptFile(fileName, description);
  }

  @Override
  public void reportWrongRows(long dayStartMs, String description) {
    state.getQuarantine().reportWrongRows(dayStartMs, description);
  }

  @Override
  public ExpiredDays getExpiredDays() {
    return new ExpiredDayReader(state);
  }

  @Override
  public boolean isReadable() {
    return state.hasManifest();
  }

  @Override
  public List<DamagedDay> listDamagedDays() {
    return state.getQuarantine().listDamagedDays();
  }

  @Override
  public boolean needsRepair(List<EventBatch> batches) {
    return BatchFilters.hasRowsIn(
        batches,
        state.getQuarantine().getProblemsByDay().keySet(),
        state.getView().progress().retention());
  }

  @Override
  public @Nullable String getCorruption() {
    return state.getCorruption();
  }

  @Override
  public StoreStatus getStatus() {
    StoreView view = state.getView();
    Version.Sizes sizes = view.version().getSizes();
    return new StoreStatus(
        sizes.eventCount()
            + view.listMemtables().stream().mapToLong(MemtableView::getEventCount).sum(),
        view.listMemtables().stream().mapToLong(MemtableView::getRowCount).sum(),
        sizes.segmentCount(),
        sizes.rawBytes(),
        sizes.filterBytes(),
        sizes.rollupBytes(),
        sizes.dictionaryBytes() + unionUpdater.getSizeBytes(),
        flusher.getFlushCount(),
        compactor.getCompletedJobCount(),
        compactor.getRunningJobCount(),
        compactor.getBacklog().getSize(),
        compactor.getPendingDayCount(),
        foldExecutor.getTotals(),
        getWriteError(),
        state.getCorruption());
  }

  private @Nullable String getWriteError() {
    if (state.getDirectory().environment().disk().isStalled()) {
      return "a write has been stalled for over %d ms".formatted(Disk.STALL_TIMEOUT_MS);
    }
    String commitError = state.getCommitError();
    return commitError == null ? flusher.getWriteError() : commitError;
  }

  @Override
  public void connectArchivePeers() {
    archiver.connectPeers();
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
        .createStatus(state.getView().version().getArchivedFiles());
  }

  @Override
  public Map<Long, List<ArchiveId>> listArchivedDays() {
    return state.getView().version().listArchivedDays();
  }

  @Override
  public List<ArchiveId> listArchiveReferences() {
    return state.getDirectory().archive().listReferences();
  }

  @Override
  public StoreSnapshot pinSnapshot() {
    return snapshots.pinSnapshot();
  }

  @Override
  public StoreSnapshot pinSnapshot(ToLongBiFunction<String, Long> watermarkLimiter) {
    return snapshots.pinSnapshot().limitWatermarks(watermarkLimiter);
  }

  @Override
  public FileSnapshot pinFiles(ImportScope scope) {
    Quarantine quarantine = state.getQuarantine();
    // No commit may come between the version and the partitions that it lacks.
    synchronized (quarantine) {
      state.checkUsable();
      boolean isWholeStore = scope.kind() == ImportScope.Kind.STORE;
      Manifest manifest =
          isWholeStore
              ? quarantine.describeManifest()
              : quarantine.describeManifest().selectDays(scope.dayStartsMs()::contains);
      if (scope.kind() != ImportScope.Kind.CORRUPT_FILES) {
        quarantine.checkIntact(manifest);
      }
      return new PinnedFiles(
          state.getDirectory(),
          state.pinView().version(),
          manifest,
          quarantine.getFindings().problemsByFile().keySet());
    }
  }

  @Override
  public DaySalvage openSalvage(long dayStartMs) {
    Quarantine quarantine = state.getQuarantine();
    return new SegmentSalvage(
        state.getDirectory(),
        state.pinView().version(),
        quarantine.describeManifest(),
        quarantine.getFindings(),
        dayStartMs);
  }

  @Override
  public SnapshotImport beginImport(ImportScope scope) {
    return importer.beginImport(scope);
  }

  @Override
  public CompletableFuture<Boolean> removeCorruptCubes(long dayStartMs) {
    return importer.removeCorruptCubes(dayStartMs);
  }

  @Override
  public void deleteStagedFiles() {
    importer.deleteStagedFiles();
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
    flusher.requestRetention(retention);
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
    if (state.isUsable()) {
      // Rewriting the manifest from memory repairs any corruption of it.
      var _ = state.commitChange(UnaryOperator.identity(), UnaryOperator.identity());
    }
    return unionUpdater.scrubFile().thenCompose(_ -> Scrubber.scrubFiles(state, _ -> true));
  }

  @Override
  public CompletableFuture<Boolean> verifyFiles(List<String> names) {
    return Scrubber.scrubFiles(state, names::contains);
  }

  @Override
  public CompletableFuture<Boolean> close() {
    CompletableFuture<Boolean> closed = state.close();
    unionUpdater.close();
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
}
