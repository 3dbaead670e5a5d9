package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.fold.ArchivedCopies;
import com.caravel.adrollup.store.version.Progress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
    return batches.stream().mapToLong(EventBatch::getRowCount).sum();
  }
}
