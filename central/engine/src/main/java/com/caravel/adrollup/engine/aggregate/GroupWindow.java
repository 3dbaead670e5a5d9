package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.scan.KeyHasher;
import com.caravel.adrollup.model.query.Metric;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * All of a query's groups in one range of {@link GroupHash}, packed and indexed by hash.
 * Thread-safe.
 */
final class GroupWindow {
  private final QueryContext context;
  private final List<GroupBuffer> chunks;

  /** For each chunk, its groups as {@code hash << 32 | row}, ascending. */
  private final long[][] entriesByChunk;

  private GroupWindow(QueryContext context) {
    this.context = context;
    chunks = context.collector.takeChunks();
    entriesByChunk = new long[chunks.size()][];
  }

  /** Indexes the groups that {@code context} has collected, unless they were too many. */
  static CompletableFuture<Optional<GroupWindow>> indexGroups(QueryContext context) {
    GroupWindow window = new GroupWindow(context);
    if (context.collector.hasOverflowed()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    KeyHasher hasher = new KeyHasher(context.encoder.getFields(), context.scans);
    return context
        .job
        .runStage(
            window.chunks.size(),
            context.workerCount,
            (_, chunkIndex) -> window.indexChunk(chunkIndex, hasher))
        .thenApply(_ -> Optional.of(window));
  }

  /** Evaluates an {@code UNORDERED} selection whose range is inside this window's. */
  PartialResult selectGroups(GroupSelection selection) {
    HashPredicate predicate = new HashPredicate(selection);
    Metric nonZeroSum = selection.nonZeroSum();
    GroupBuffer selected = new GroupBuffer(context.layout, context.encoder);
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      GroupBuffer chunk = chunks.get(chunkIndex);
      long[] entries = entriesByChunk[chunkIndex];
      selected.addGroups(
          chunk,
          Arrays.stream(
                  entries,
                  findEntry(entries, selection.hashStart()),
                  findEntry(entries, selection.hashEnd()))
              .filter(entry -> predicate.acceptsHash((int) (entry >>> Integer.SIZE)))
              .mapToInt(entry -> (int) entry)
              .filter(
                  row ->
                      nonZeroSum == null
                          || context.layout.mayBeNonZero(
                              nonZeroSum, chunk.sums, row * context.layout.stride)));
    }
    int omittedCount = selected.size > selection.maxRowCount() ? selected.size : 0;
    selected.size -= omittedCount;
    return selected.materializeGroups().withOmittedGroupCount(omittedCount);
  }

  private void indexChunk(int chunkIndex, KeyHasher hasher) {
    int[] hashes = chunks.get(chunkIndex).hashGroups(hasher);
    long[] entries = new long[hashes.length];
    Arrays.setAll(entries, row -> ((long) hashes[row] << Integer.SIZE) | row);
    Arrays.sort(entries);
    entriesByChunk[chunkIndex] = entries;
  }

  /** Returns the index of the first entry whose hash is at least {@code hash}. */
  private static int findEntry(long[] entries, int hash) {
    int position = Arrays.binarySearch(entries, (long) hash << Integer.SIZE);
    return position >= 0 ? position : -position - 1;
  }
}
