package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.compaction.DictionaryRewrite;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Applies a {@link DictionaryRewrite} to each generation that has a purged advertiser, once
 * compaction has removed that advertiser's rows, or values that expired with their raw rows. For
 * the event loop only.
 */
final class DictionaryPurger {
  /** Runs a task while no compaction or import does. */
  interface ExclusiveRunner {
    CompletableFuture<Boolean> runTask(Supplier<CompletableFuture<Boolean>> task);
  }

  private final StoreState state;
  private final ExclusiveRunner exclusiveRunner;

  DictionaryPurger(StoreState state, ExclusiveRunner exclusiveRunner) {
    this.state = state;
    this.exclusiveRunner = exclusiveRunner;
  }

  /** Rewrites one generation if that is due, and completes with whether it did. */
  CompletableFuture<Boolean> runStep() {
    Retention retention = state.getView().getDurableRetention();
    Set<Dictionary> withDroppedValues = findDictionariesWithDroppedValues();
    for (DictionaryFile file : getContents().dictionaries()) {
      if ((retention.hasPurgedAdvertiser(file.dictionary())
              || withDroppedValues.contains(file.dictionary()))
          && isReady(file, retention)) {
        DictionaryRewrite rewrite = new DictionaryRewrite(file.dictionary(), retention);
        return markFiles(rewrite, file)
            .thenCompose(_ -> exclusiveRunner.runTask(() -> replaceFile(file, rewrite)));
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  /** Finds the dictionaries with values of a declared dimension that expired with all raw rows. */
  private Set<Dictionary> findDictionariesWithDroppedValues() {
    Set<Dictionary> found = new HashSet<>();
    for (Partition partition : getContents().partitions()) {
      for (DimensionGroup group : partition.listDroppedGroups()) {
        Dictionary dictionary = partition.getDictionary();
        if (dictionary.isImmutable()
            && dictionary.hasDeclaredValues(group)
            && getContents().partitions().stream()
                .noneMatch(
                    other ->
                        other.getDictionary() == dictionary
                            && other.getDeclaredGroups().contains(group))) {
          found.add(dictionary);
        }
      }
    }
    return found;
  }

  private boolean isReady(DictionaryFile file, Retention retention) {
    List<Partition> partitions = listPartitions(file);
    return !state.getView().hasMemtable(file.dictionary())
        && partitions.stream()
            .allMatch(partition -> partition.purgedCount() == retention.purgedAdvertisers().size())
        && (state.getDirectory().archive().isHealthy()
            || partitions.stream().noneMatch(Partition::hasArchivedRows));
  }

  /** Reads a file per task while compaction goes on, so that the exclusive part has few left. */
  private CompletableFuture<?> markFiles(DictionaryRewrite rewrite, DictionaryFile file) {
    List<Partition> partitions = listPartitions(file);
    file.retain();
    List<DataFile> files = Partition.listFiles(partitions);
    files.forEach(DataFile::retain);
    EventLoop loop = state.getLoop();
    CompletableFuture<Boolean> marked = CompletableFuture.completedFuture(true);
    for (Partition partition : partitions) {
      for (Segment segment : partition.segments()) {
        WorkerPool pool = segment.isArchived() ? WorkerPool.ARCHIVE : WorkerPool.BACKGROUND;
        marked = marked.thenCompose(_ -> loop.offload(pool, () -> rewrite.markSegment(segment)));
      }
      if (partition.rollups() instanceof RollupFile rollups) {
        marked =
            marked.thenCompose(
                _ -> loop.offload(WorkerPool.BACKGROUND, () -> rewrite.markRollups(rollups)));
      }
    }
    return marked.whenComplete(
        (_, _) -> {
          files.forEach(DataFile::release);
          file.release();
        });
  }

  private CompletableFuture<Boolean> replaceFile(DictionaryFile file, DictionaryRewrite rewrite) {
    if (!getContents().dictionaries().contains(file)) {
      return CompletableFuture.completedFuture(true);
    }
    List<Partition> inputs = listPartitions(file);
    return state
        .runPinned(
            _ ->
                state
                    .getLoop()
                    .offload(
                        WorkerPool.BACKGROUND,
                        () -> rewrite.writeContents(state.getDirectory().withReserve(), inputs)))
        .thenCompose(
            output ->
                state
                    .commitChange(
                        contents -> substituteFiles(contents, file, inputs, output),
                        UnaryOperator.identity())
                    .thenRun(output::releaseFiles))
        .thenApply(_ -> true);
  }

  private static Contents substituteFiles(
      Contents contents, DictionaryFile file, List<Partition> inputs, Contents output) {
    return contents
        .replaceDictionary(file.dictionary(), output.dictionaries())
        .replacePartitions(inputs, output.partitions());
  }

  private List<Partition> listPartitions(DictionaryFile file) {
    return getContents().partitions().stream()
        .filter(partition -> partition.getDictionary() == file.dictionary())
        .toList();
  }

  private Contents getContents() {
    return state.getView().version().getContents();
  }
}
