package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.compaction.CutoffGroups;
import com.caravel.adrollup.store.compaction.PartitionWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.read.PeriodCollector;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.SegmentBoundaries;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one memtable at a time to segments and commits them. For the event loop only. */
final class Flusher {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);

  /** The first task also has the late rows, and its dense segment must still be large. */
  private static final double TASK_SIZE_MARGIN = 1.1;

  /** An append to the dictionary, whose size is unknown, borrows space in steps of this size. */
  private static final int DICTIONARY_STEP_BYTES = 4 << 20;

  private static final int MIN_DAYS_PER_TASK = 32;

  private static final int MAX_SAMPLE_COUNT = 4096;

  private record Task(WorkerPool pool, Callable<List<Partition>> writer) {}

  private final StoreState state;
  private final Consumer<List<Partition>> flushListener;
  private final AtomicLong flushCount = new AtomicLong();
  private Progress frozenProgress = Progress.EMPTY;
  private Retention requestedRetention = Retention.KEEP_ALL;
  private volatile @Nullable String writeError;

  /** The number of advertisers that were purged before the frozen memtable got its first row. */
  private int frozenPurgedCount;

  /** The same for the active memtable. */
  private int activePurgedCount;

  /** The start of the UTC day on which the active dictionary generation was last flushed. */
  private long generationDayMs;

  Flusher(StoreState state, Consumer<List<Partition>> flushListener) {
    this.state = state;
    this.flushListener = flushListener;
    StoreView view = state.getView();
    activePurgedCount = view.progress().retention().purgedAdvertisers().size();
    // The start of a recovered generation is not stored, but it lasted at most one day.
    generationDayMs =
        view.version().getContents().partitions().stream()
            .filter(partition -> view.hasMemtable(partition.getDictionary()))
            .mapToLong(partition -> Math.min(partition.getDayStartMs(), getCurrentDayMs()))
            .max()
            .orElse(getCurrentDayMs());
  }

  /**
   * Returns whether the dictionary generation is from another UTC day, has lost all its rows, as to
   * sealing, has a purged advertiser, or has a corrupt log. Ending it at midnight keeps nearly all
   * rows of a day in one generation.
   */
  boolean isGenerationDue() {
    StoreView view = state.getView();
    return view.version()
        .getContents()
        .findDictionaryFile(view.active().getDictionary())
        .filter(
            file ->
                generationDayMs != getCurrentDayMs()
                    || !view.version().getContents().usesDictionary(file.dictionary())
                    || view.getDurableRetention().hasPurgedAdvertiser(file.dictionary())
                    || isCorrupt(file))
        .isPresent();
  }

  private long getCurrentDayMs() {
    return Grain.DAY.getCellStart(state.getDirectory().environment().clock().getWallTimeMs());
  }

  /** Thread-safe. */
  long getFlushCount() {
    return flushCount.get();
  }

  /** Returns why the frozen memtable could not be written, or null. Thread-safe. */
  @Nullable String getWriteError() {
    return state.getView().flushing() == null ? null : writeError;
  }

  /** Makes a failed flush commit retention, so that compaction frees space. */
  void requestRetention(Retention retention) {
    requestedRetention = requestedRetention.union(retention);
  }

  /** Makes the active memtable the flushing one. No fold or flush may be in progress. */
  void freezeMemtable() {
    StoreView view = state.getView();
    Dictionary dictionary = view.active().getDictionary();
    if (isGenerationDue() || view.progress().retention().hasPurgedAdvertiser(dictionary)) {
      dictionary = new Dictionary();
    } else if (state.getLimits().isDictionaryFull(dictionary)) {
      dictionary = dictionary.createSuccessor();
    }
    generationDayMs = getCurrentDayMs();
    frozenProgress = view.progress();
    frozenPurgedCount = activePurgedCount;
    activePurgedCount = frozenProgress.retention().purgedAdvertisers().size();
    writeError = null;
    state.setView(
        view.withMemtables(
            view.active(), new Memtable(dictionary, view.active().getRowCount()).createView()));
  }

  /**
   * Flushes the frozen memtable. One that has grown behind a slow flush is written by several
   * cores.
   *
   * @return false if its files cannot be written, as on a full disk, so that it must be tried again
   */
  CompletableFuture<Boolean> flushMemtable(MemtableView memtable) {
    return writeMemtable(memtable)
        .thenCompose(
            written ->
                written
                    ? CompletableFuture.completedFuture(true)
                    : commitRetention().thenApply(_ -> false));
  }

  /**
   * Nothing of a purged advertiser or before the rollup floor is kept, so both may become durable
   * before the unflushed rows. The raw floor stops at their first day: after a crash, it would keep
   * their replay out of the rollups.
   */
  private CompletableFuture<?> commitRetention() {
    long rollupFloorMs = requestedRetention.rollupFloorMs();
    long rawFloorMs = findCommittableRawFloorMs();
    Retention retention =
        new Retention(
            Math.max(rawFloorMs, rollupFloorMs),
            rollupFloorMs,
            requestedRetention.purgedAdvertisers());
    Retention durable = state.getView().getDurableRetention();
    if (!state.isUsable() || durable.union(retention).equals(durable)) {
      return CompletableFuture.allOf();
    }
    Progress floor = new Progress(Coverage.EMPTY, Map.of(), retention);
    frozenProgress = frozenProgress.union(floor);
    return state
        .commitChange(
            contents -> contents.addFlush(contents.progress().union(floor), null, List.of()),
            view -> view.withProgress(view.progress().union(floor)))
        .thenRun(() -> flushListener.accept(List.of()));
  }

  private long findCommittableRawFloorMs() {
    return state.getView().listMemtables().stream()
        .filter(memtable -> memtable.getRowCount() > 0)
        .mapToLong(memtable -> Grain.DAY.getCellStart(memtable.getMinTimeMs()))
        .reduce(requestedRetention.rawFloorMs(), Math::min);
  }

  /** A flush may use the reserve if an expiry waits for it. */
  private StoreDirectory selectDirectory() {
    long committableFloorMs =
        Math.max(findCommittableRawFloorMs(), requestedRetention.rollupFloorMs());
    long durableFloorMs = state.getView().getDurableRetention().rawFloorMs();
    // Earlier days expire first, because they need the reserve too, and return it.
    boolean isAwaited =
        committableFloorMs <= durableFloorMs
            && durableFloorMs < requestedRetention.rawFloorMs()
            && state.getView().version().getDays(Long.MIN_VALUE, durableFloorMs).values().stream()
                .flatMap(List::stream)
                .allMatch(Partition::hasExpired);
    return isAwaited ? state.getDirectory().withReserve() : state.getDirectory();
  }

  private CompletableFuture<Boolean> writeMemtable(MemtableView memtable) {
    if (memtable.getRowCount() == 0) {
      return commitFlush(memtable, List.of());
    }
    int purgedCount = frozenPurgedCount;
    StoreDirectory directory = selectDirectory();
    EventLoop loop = state.getLoop();
    CutoffGroups cutoffs = new CompactionJobSelector(state).createGroups(memtable.getMaxTimeMs());
    PeriodCollector periods = createCollector(memtable);
    List<Partition> partitions = new ArrayList<>();
    return loop.offload(
            WorkerPool.FOLD, () -> planTasks(directory, memtable, cutoffs, periods, purgedCount))
        .thenCompose(
            tasks ->
                Futures.collectAll(
                    tasks.stream()
                        .map(
                            task ->
                                loop.offload(task.pool(), task.writer())
                                    .thenApply(partitions::addAll))
                        .toList()))
        .handle((_, failure) -> failure == null || reportFailure(failure))
        .thenCompose(
            written -> written ? commitFlush(memtable, partitions) : discardPartitions(partitions));
  }

  private PeriodCollector createCollector(MemtableView memtable) {
    NodeEnvironment environment = state.getDirectory().environment();
    // A day's last cutoff is reached well within a day of its closing.
    long minTimeMs =
        environment.clock().getWallTimeMs()
            - environment.settings().getMillis(CommonSettings.MAX_LATENESS)
            - Grain.DAY.getWidthMs();
    return new PeriodCollector(
        memtable.getDictionary(),
        environment.settings().getMillis(StoreSettings.CUTOFF_PERIOD),
        Grain.DAY.getCellStart(minTimeMs));
  }

  /** Sorts memtable, and returns the tasks that write it. */
  private List<Task> planTasks(
      StoreDirectory directory,
      MemtableView memtable,
      CutoffGroups cutoffs,
      PeriodCollector periods,
      int purgedCount) {
    Dictionary dictionary = memtable.getDictionary();
    if (dictionary != state.getView().active().getDictionary()) {
      convertDictionary(dictionary);
    }
    List<RowRun> runs = memtable.createRuns(null, Long.MIN_VALUE, Long.MAX_VALUE);
    int step = (int) Math.ceilDiv(memtable.getRowCount(), MAX_SAMPLE_COUNT);
    List<SavedRange> ranges = cutoffs.divideFlush(memtable.sampleSavedTimes(step), step);
    List<Task> tasks = new ArrayList<>();
    for (SavedRange saved : ranges) {
      List<RowRun> savedRuns = ranges.size() == 1 ? runs : MemtableView.selectRuns(runs, saved);
      if (!savedRuns.isEmpty()) {
        tasks.addAll(planRange(directory, memtable, saved, savedRuns, periods, purgedCount));
      }
    }
    periods.addSuperseded(runs);
    state.getKnownDigests().getPeriods().addFlush(periods);
    return tasks;
  }

  /**
   * Returns tasks that each write one time range of {@code runs}, which are the rows of memtable in
   * {@code saved}: up to one for each core, and more if they have many days.
   */
  private List<Task> planRange(
      StoreDirectory directory,
      MemtableView memtable,
      SavedRange saved,
      List<RowRun> runs,
      PeriodCollector periods,
      int purgedCount) {
    Dictionary dictionary = memtable.getDictionary();
    long rowCount = RowRun.countRows(runs);

    int taskCount = countTasks(rowCount);

    NavigableSet<Long> boundariesMs = SegmentBoundaries.findDenseRanges(runs);
    NavigableSet<Long> taskEndsMs =
        SegmentBoundaries.findQuantiles(runs, (int) Math.ceilDiv(rowCount, taskCount));
    taskEndsMs.add(Long.MAX_VALUE);
    boundariesMs.addAll(taskEndsMs);
    DigestAccumulator digests = new DigestAccumulator(boundariesMs);
    digests.setListener(periods::addWinner);
    memtable.addDigests(digests, saved);
    List<Long> dayGroupEndsMs = divideDays(digests.getDigests());
    taskEndsMs.addAll(dayGroupEndsMs);
    WorkerPool pool = dayGroupEndsMs.isEmpty() ? WorkerPool.FOLD : WorkerPool.DISK;
    List<Task> tasks = new ArrayList<>();
    for (long toMs : taskEndsMs) {
      List<RowRun> taskRuns =
          RowRun.sliceRuns(
              runs, Objects.requireNonNullElse(taskEndsMs.lower(toMs), Long.MIN_VALUE), toMs);
      tasks.add(
          new Task(
              pool,
              () -> {
                try (PartitionWriter writer = new PartitionWriter(directory)) {
                  return writer.finishPartitions(
                      writer.writeSegments(dictionary, taskRuns, boundariesMs, digests).stream()
                          .map(segment -> new Partition(List.of(segment), null, purgedCount))
                          .toList());
                }
              }));
    }
    return tasks;
  }

  /** Further tasks must not cause a merge, whose writes would slow a saturated disk further. */
  private int countTasks(long rowCount) {
    double largeRows =
        TASK_SIZE_MARGIN * state.getLimits().compactionPolicy().getLargeSegmentRows();
    return Math.clamp(
        (long) (rowCount / largeRows), 1, state.getLoop().getParallelism(WorkerPool.FOLD));
  }

  /**
   * Returns the times that divide the days of hours among tasks. Each day's file is synced, so a
   * backfill over years mostly waits for the disk, which serves concurrent syncs together.
   */
  private List<Long> divideDays(List<HourDigest> hours) {
    List<Long> daysMs =
        hours.stream().map(hour -> Grain.DAY.getCellStart(hour.hourStartMs())).distinct().toList();
    int maxTaskCount = Math.max(2, state.getLoop().getParallelism(WorkerPool.DISK) / 2);
    int taskCount = Math.min(daysMs.size() / MIN_DAYS_PER_TASK, maxTaskCount);
    return IntStream.range(1, taskCount)
        .mapToObj(index -> daysMs.get(index * daysMs.size() / taskCount))
        .toList();
  }

  /** Converting within the flush keeps a further generation from filling the memory meanwhile. */
  private void convertDictionary(Dictionary dictionary) {
    try {
      dictionary.makeImmutable(state.getDirectory(), state.createParallelTasks());
    } catch (IOException | RuntimeException e) {
      LOG.warn("The conversion of a dictionary failed and will be retried: {}", e.toString());
    }
  }

  /** Logs an I/O failure and returns false. Any other failure is rethrown. */
  private boolean reportFailure(Throwable failure) {
    if (Futures.unwrap(failure) instanceof IOException cause) {
      writeError = cause.toString();
      LOG.warn("Cannot flush; folds wait until a retry succeeds: {}", cause.toString());
      return false;
    }
    throw new IllegalStateException("A flush failed", failure);
  }

  private CompletableFuture<Boolean> commitFlush(
      MemtableView memtable, List<Partition> partitions) {
    if (!state.isUsable()) {
      return discardPartitions(partitions);
    }
    Dictionary dictionary = memtable.getDictionary();
    DictionaryFile oldFile =
        state
            .getView()
            .version()
            .getContents()
            .findDictionaryFile(dictionary)
            .filter(file -> !isCorrupt(file))
            .orElseGet(() -> DictionaryFile.createEmpty(state.getDirectory(), dictionary));
    StoreDirectory directory = selectDirectory();
    return state
        .getLoop()
        .offload(
            WorkerPool.DISK,
            () -> partitions.isEmpty() ? oldFile : appendDictionary(directory, oldFile))
        .handle(
            (newFile, failure) ->
                failure == null || reportFailure(failure)
                    ? Optional.of(newFile)
                    : Optional.<DictionaryFile>empty())
        .thenCompose(
            newFile ->
                newFile.isPresent() && state.isUsable()
                    ? commitManifest(newFile.get(), partitions)
                    : discardPartitions(partitions));
  }

  private DictionaryFile appendDictionary(StoreDirectory directory, DictionaryFile file)
      throws IOException {
    try {
      AtomicReference<DictionaryFile> saved = new AtomicReference<>(file);
      directory.runWrite(DICTIONARY_STEP_BYTES, () -> saved.set(file.saveNewTuples(directory)));
      return Objects.requireNonNull(saved.get());
    } catch (IOException e) {
      if (file.entry().sizeBytes() == 0) {
        state.getDirectory().deleteLater(List.of(file.entry().name()));
      }
      // The next attempt writes a new file.
      state.getQuarantine().reportCorruptFile(file.entry().name(), Recovery.describeCorruption(e));
      throw e;
    }
  }

  private boolean isCorrupt(DictionaryFile file) {
    return state.getQuarantine().isCorrupt(file.entry().name());
  }

  private CompletableFuture<Boolean> commitManifest(
      DictionaryFile dictionaryFile, List<Partition> partitions) {
    return state
        .commitChange(
            contents ->
                contents.addFlush(
                    frozenProgress, partitions.isEmpty() ? null : dictionaryFile, partitions),
            view -> view.withMemtables(null, view.active()))
        .thenApply(
            _ -> {
              Partition.listFiles(partitions).forEach(DataFile::release);
              flushCount.incrementAndGet();
              flushListener.accept(partitions);
              return true;
            });
  }

  private static CompletableFuture<Boolean> discardPartitions(List<Partition> partitions) {
    Partition.listFiles(partitions).forEach(DataFile::discard);
    return CompletableFuture.completedFuture(false);
  }
}
