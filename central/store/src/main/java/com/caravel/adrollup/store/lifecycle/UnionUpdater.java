package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.dictionary.UnionDictionary;
import com.caravel.adrollup.store.dictionary.UnionFile;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.read.ScanTranslator;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link UnionFile} in step with the store's immutable dictionaries, and hands it to
 * snapshots. Queries are right without it, only slower. For the event loop only, unless stated.
 */
final class UnionUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(UnionUpdater.class);
  private static final String PATH = StoreDirectory.getPath(UnionFile.FILE_NAME);

  /** Updates take at most the inverse of this share of the time, as while a backfill is sealed. */
  private static final int TIME_SHARE_DIVISOR = 6;

  private final StoreState state;

  /** The groups whose live tuples a background task is looking up. */
  private final Set<DimensionGroup> extendingGroups = ConcurrentHashMap.newKeySet();

  private final SerialExecutor steps;
  private long nextStepTimeMs = Long.MIN_VALUE;

  /** Guarded by this. */
  private @Nullable OpenFile current;

  /** The union of current and some live dictionary. Guarded by this. */
  private @Nullable UnionDictionary union;

  private record OpenFile(UnionFile file, CorruptionFlag corruption) {}

  /** Records a mismatch in the union, which says nothing about the store. */
  private static final class CorruptionFlag implements CorruptionListener {
    final AtomicBoolean isSet = new AtomicBoolean();

    @Override
    public void reportCorruptFile(String fileName, String description) {
      if (!isSet.getAndSet(true)) {
        LOG.warn("The union of the dictionaries will be rebuilt: {}", description);
      }
    }

    @Override
    public void reportWrongRows(long dayStartMs, String description) {
      reportCorruptFile(UnionFile.FILE_NAME, description);
    }
  }

  UnionUpdater(StoreState state) {
    this.state = state;
    steps = new SerialExecutor(state.getLoop());
  }

  /** Starts to use the file on the disk, or deletes it if it cannot be opened. Blocks. */
  void openFile() throws IOException {
    NodeEnvironment environment = state.getDirectory().environment();
    CorruptionFlag corruption = new CorruptionFlag();
    StoreDirectory directory = new StoreDirectory(environment, corruption);
    try {
      setCurrent(
          environment.disk().exists(PATH)
              ? new OpenFile(UnionFile.open(directory), corruption)
              : null);
    } catch (IOException e) {
      discardFile(e);
    }
  }

  /** Returns the translator for a view that is pinned. Thread-safe. */
  ScanTranslator createTranslator(StoreView view) {
    return new ScanTranslator(pinUnion(view), this::extendLater);
  }

  /** Thread-safe. */
  synchronized long getSizeBytes() {
    return current == null ? 0 : current.file().getSizeBytes();
  }

  /** Runs one update if that is due, and completes with whether it did. */
  CompletableFuture<Boolean> runStep() {
    return state.getMonotonicMs() < nextStepTimeMs
        ? CompletableFuture.completedFuture(false)
        : queueUpdate();
  }

  /** Completes once the union has all dictionaries that fit, and the live one's present tuples. */
  CompletableFuture<?> updateFully() {
    return Futures.repeatWhile(state.getLoop(), this::queueUpdate)
        .thenCompose(
            _ ->
                state.runPinned(
                    view -> {
                      UnionDictionary pinned = pinUnion(view);
                      return pinned == null
                          ? CompletableFuture.completedFuture(true)
                          : extendGroups(pinned, DimensionGroup.ALL);
                    }));
  }

  /** Reads the whole file, and discards it unless its checksum is right. */
  CompletableFuture<Boolean> scrubFile() {
    return steps.submit(
        () ->
            getSizeBytes() == 0
                ? CompletableFuture.completedFuture(true)
                : state.getLoop().offload(WorkerPool.BACKGROUND, this::verifyFile));
  }

  /** Releases the file. The store must be closed. */
  void close() {
    setCurrent(null);
  }

  private CompletableFuture<Boolean> queueUpdate() {
    return steps.submit(() -> state.runPinned(this::updateFile));
  }

  private synchronized CompletableFuture<Boolean> updateFile(StoreView view) {
    UnionFile file = findIntactFile();
    List<DictionaryFile> candidates = listCandidates(view.version().getContents());
    UnionFile.Update update =
        UnionFile.planUpdate(file, candidates, UnionFile.getMaxMergedTupleCount());
    if (update == null && (current == null || file != null)) {
      return CompletableFuture.completedFuture(false);
    }
    Optional.ofNullable(file).ifPresent(UnionFile::retain);
    long startMs = state.getMonotonicMs();
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> {
              if (update == null || candidates.isEmpty()) {
                state.getDirectory().getDisk().delete(PATH);
              } else {
                UnionFile.writeUpdate(
                    state.getDirectory(), file, update, state.createParallelTasks());
              }
              openFile();
              return true;
            })
        .whenComplete(
            (_, _) -> {
              Optional.ofNullable(file).ifPresent(UnionFile::release);
              nextStepTimeMs = startMs + TIME_SHARE_DIVISOR * (state.getMonotonicMs() - startMs);
            });
  }

  /** Lists the immutable dictionaries, those of later days first, unless the store has only one. */
  private static List<DictionaryFile> listCandidates(Contents contents) {
    Map<Dictionary, Long> lastDaysMs = new HashMap<>();
    contents
        .partitions()
        .forEach(
            partition ->
                lastDaysMs.merge(partition.getDictionary(), partition.getDayStartMs(), Math::max));
    return contents.dictionaries().stream()
        .filter(file -> lastDaysMs.size() > 1 && !file.isLog())
        .sorted(Comparator.comparingLong(file -> -lastDaysMs.getOrDefault(file.dictionary(), 0L)))
        .toList();
  }

  private boolean verifyFile() throws IOException {
    try {
      DataFile.verifyFile(
          state.getDirectory().getDisk(), new FileEntry(UnionFile.FILE_NAME, getSizeBytes()));
      return true;
    } catch (IOException e) {
      discardFile(e);
      return false;
    }
  }

  private void discardFile(IOException cause) throws IOException {
    LOG.warn("The union of the dictionaries will be rebuilt: {}", cause.toString());
    setCurrent(null);
    state.getDirectory().getDisk().delete(PATH);
  }

  private synchronized @Nullable UnionFile findIntactFile() {
    return current == null || current.corruption().isSet.get() ? null : current.file();
  }

  private synchronized void setCurrent(@Nullable OpenFile opened) {
    if (current != null) {
      current.file().release();
    }
    current = opened;
    union = null;
    if (opened != null && state.isClosed()) {
      setCurrent(null);
    }
  }

  /** Returns the union for a view that is pinned, with one reference. */
  private synchronized @Nullable UnionDictionary pinUnion(StoreView view) {
    UnionFile file = findIntactFile();
    if (file == null) {
      return null;
    }
    Dictionary live = view.active().getDictionary();
    if (union == null || union.getLive() != live) {
      union = new UnionDictionary(file, live);
    }
    union.retain();
    return union;
  }

  /** Thread-safe. */
  private void extendLater(UnionDictionary pinned, DimensionGroup group) {
    if (extendingGroups.add(group)) {
      pinned.retain();
      // After a failure the next query tries again.
      var _ =
          extendGroups(pinned, List.of(group))
              .whenComplete((_, _) -> extendingGroups.remove(group));
    }
  }

  /** Takes over one reference to pinned. */
  private CompletableFuture<Boolean> extendGroups(
      UnionDictionary pinned, List<DimensionGroup> groups) {
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> {
              groups.forEach(group -> pinned.extendFully(group, state::checkUsable));
              return true;
            })
        .whenComplete((_, _) -> pinned.release());
  }
}
