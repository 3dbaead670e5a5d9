package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.fold.ArchivedCopies;
import com.caravel.adrollup.store.fold.BatchFilters;
import com.caravel.adrollup.store.version.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** One call of {@link ShardStore#fold}. */
record FoldRequest(
    List<EventBatch> batches,
    Progress progress,
    CompletableFuture<FoldResult> result,
    ArchivedCopies archivedCopies) {
  FoldRequest(List<EventBatch> batches, Progress progress, CompletableFuture<FoldResult> result) {
    this(batches, progress, result, ArchivedCopies.NONE);
  }

  long getRowCount() {
    return countRows(batches);
  }

  /** Coverage without batches stands for rows of any day, which were folded or compared earlier. */
  boolean mayHaveRowsIn(Set<Long> dayStartsMs, Retention retention) {
    return batches.isEmpty()
        ? !dayStartsMs.isEmpty() && !progress.coverage().isEmpty()
        : BatchFilters.hasRowsIn(batches, dayStartsMs, retention);
  }

  static long countRows(List<EventBatch> batches) {
    return batches.stream().mapToLong(EventBatch::getRowCount).sum();
  }

  /** Divides the batches into consecutive groups of at least minRowCount rows, and the rest. */
  List<List<EventBatch>> groupBatches(long minRowCount) {
    return divideList(batches, EventBatch::getRowCount, minRowCount);
  }

  /**
   * Divides elements into consecutive parts whose sizes add up to at least minSize, and the rest.
   */
  static <T> List<List<T>> divideList(List<T> elements, ToLongFunction<T> size, long minSize) {
    List<List<T>> parts = new ArrayList<>();
    int start = 0;
    long partSize = 0;
    for (int end = 1; end <= elements.size(); end++) {
      partSize += size.applyAsLong(elements.get(end - 1));
      if (partSize >= minSize || end == elements.size()) {
        parts.add(elements.subList(start, end));
        start = end;
        partSize = 0;
      }
    }
    return parts;
  }
}
