package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.compaction.PartitionWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentBoundaries;
import com.caravel.adrollup.store.version.ConflictLog;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one memtable at a time to segments and commits them. For the event loop only. */
final class Flusher {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);

  private final StoreState state;
  private final Consumer<List<Partition>> flushListener;
  private final AtomicLong flushCount = new AtomicLong();
  private Progress frozenProgress = Progress.EMPTY;
  private ConflictLog writtenConflictLog;

  Flusher(StoreState state, Consumer<List<Partition>> flushListener) {
    this.state = state;
    this.flushListener = flushListener;
    writtenConflictLog = state.getView().conflictLog();
  }

  /** Thread-safe. */
  long getFlushCount() {
    return flushCount.get();
  }

  /** Makes the active memtable the flushing one. No fold or flush may be in progress. */
  void freezeMemtable() {
    StoreView view = state.getView();
    Dictionary dictionary = view.active().getDictionary();
    if (dictionary.getMemoryBytes() > state.getLimits().dictionaryBytes()) {
      dictionary = new Dictionary();
    }
    frozenProgress = view.progress();
    state.setView(
        view.withMemtables(
            view.active(), new Memtable(dictionary, view.active().getRowCount()).createView()));
  }

  /**
   * Flushes the frozen memtable.
   *
   * @return false if its segments cannot be written, as on a full disk, so that it must be tried
   *     again
   */
  CompletableFuture<Boolean> flushMemtable(MemtableView memtable) {
    if (memtable.getRowCount() == 0) {
      return commitFlush(memtable, List.of());
    }
    // The retention of the previous flush was in force for all rows of this one.
    int purgedCount = state.getView().getDurableRetention().purgedAdvertisers().size();
    return state
        .getLoop()
        .offload(WorkerPool.FOLD, () -> writeSegments(memtable, purgedCount))
        .thenCompose(
            partitions ->
                partitions.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : commitFlush(memtable, partitions));
  }

  /** Returns the written partitions, or none after a failure. */
  private List<Partition> writeSegments(MemtableView memtable, int purgedCount) {
    try (PartitionWriter writer = new PartitionWriter(state.getDirectory())) {
      if (memtable.getDictionary() != state.getView().active().getDictionary()) {
        memtable.getDictionary().spillToDisk(state.getDirectory());
      }
      List<RowRun> runs = memtable.createRuns(null, Long.MIN_VALUE, Long.MAX_VALUE);
      List<Segment> segments =
          writer.writeSegments(
              memtable.getDictionary(), runs, SegmentBoundaries.findDenseRanges(runs));
      return writer.finishPartitions(
          segments.stream()
              .map(segment -> new Partition(List.of(segment), null, purgedCount))
              .toList());
    } catch (IOException e) {
      LOG.warn(
          "Cannot flush rowCount={}; folds wait until a retry succeeds: {}",
          memtable.getRowCount(),
          e.toString());
      return List.of();
    }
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
            .orElseGet(() -> DictionaryFile.createEmpty(state.getDirectory(), dictionary));
    ConflictLog conflictLog = state.getView().conflictLog();
    boolean hasNewConflicts = !conflictLog.equals(writtenConflictLog);
    writtenConflictLog = conflictLog;
    return state
        .getLoop()
        .offload(
            WorkerPool.DISK,
            () -> {
              if (hasNewConflicts) {
                conflictLog.write(state.getDirectory().getDisk());
              }
              return partitions.isEmpty() ? oldFile : appendDictionary(oldFile);
            })
        .thenCompose(
            newFile ->
                state.isUsable()
                    ? commitManifest(newFile, partitions)
                    : discardPartitions(partitions));
  }

  private DictionaryFile appendDictionary(DictionaryFile file) throws IOException {
    try {
      return file.appendNewTuples(state.getDirectory().getDisk());
    } catch (IOException e) {
      state.reportCorruption(Recovery.describeCorruption(e));
      return file;
    }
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
