package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.fold.BatchPreparer;
import com.caravel.adrollup.store.fold.ChunkInserter;
import com.caravel.adrollup.store.fold.PreparedChunk;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs fold requests together, as one atomic step. One step at a time; for the event loop only. */
final class FoldExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(FoldExecutor.class);

  /** Smaller tasks would spend more on waking a worker than they save. */
  private static final int MIN_TASK_ROWS = 4096;

  private static final int MAX_LOGGED_CONFLICTS_PER_SECOND = 10;

  private record Outcome(
      MemtableView memtable, List<FoldResult> results, List<Conflict> conflicts) {}

  private final StoreState state;
  private volatile FoldResult totals = FoldResult.EMPTY;
  private long conflictLogSecond;
  private int loggedConflictCount;

  FoldExecutor(StoreState state) {
    this.state = state;
  }

  /** Thread-safe. */
  FoldResult getTotals() {
    return totals;
  }

  /**
   * Folds and publishes requests, and returns their results. Corruption leaves the store unchanged.
   */
  CompletableFuture<List<FoldResult>> foldRequests(List<FoldRequest> requests) {
    MemtableView active = state.getView().active();
    CompletableFuture<Outcome> outcome =
        requests.stream().allMatch(request -> request.batches().isEmpty())
            ? CompletableFuture.completedFuture(
                new Outcome(
                    active, Collections.nCopies(requests.size(), FoldResult.EMPTY), List.of()))
            : state
                .runPinned(
                    view ->
                        Futures.collectAll(
                            requests.stream()
                                .map(request -> prepareBatches(view, request.batches()))
                                .toList()))
                .thenCompose(
                    chunks ->
                        state
                            .getLoop()
                            .offload(
                                WorkerPool.FOLD, () -> insertChunks(active.getMemtable(), chunks)));
    return outcome.thenApply(result -> publishOutcome(requests, result));
  }

  private CompletableFuture<List<PreparedChunk>> prepareBatches(
      StoreView view, List<EventBatch> batches) {
    List<CompletableFuture<List<PreparedChunk>>> tasks = new ArrayList<>();
    int start = 0;
    long rowCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      rowCount += batches.get(index).getRowCount();
      if (rowCount >= MIN_TASK_ROWS || index == batches.size() - 1) {
        List<EventBatch> taskBatches = batches.subList(start, index + 1);
        tasks.add(
            state
                .getLoop()
                .offload(WorkerPool.FOLD, () -> BatchPreparer.prepareBatches(view, taskBatches)));
        start = index + 1;
        rowCount = 0;
      }
    }
    return Futures.collectAll(tasks)
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }

  private static Outcome insertChunks(
      Memtable memtable, List<List<PreparedChunk>> chunksByRequest) {
    ChunkInserter inserter = new ChunkInserter(memtable);
    List<FoldResult> results = chunksByRequest.stream().map(inserter::insertChunks).toList();
    return new Outcome(memtable.createView(), results, inserter.getConflicts());
  }

  private List<FoldResult> publishOutcome(List<FoldRequest> requests, Outcome outcome) {
    Progress progress =
        requests.stream().map(FoldRequest::progress).reduce(Progress::union).orElseThrow();
    state.setView(state.getView().addFold(outcome.memtable(), progress, outcome.conflicts()));
    totals = outcome.results().stream().reduce(getTotals(), FoldResult::plus);
    outcome.conflicts().forEach(this::logConflict);
    return outcome.results();
  }

  private void logConflict(Conflict conflict) {
    long second = state.getMonotonicMs() / 1000;
    if (second != conflictLogSecond) {
      conflictLogSecond = second;
      loggedConflictCount = 0;
    }
    if (loggedConflictCount++ < MAX_LOGGED_CONFLICTS_PER_SECOND && LOG.isWarnEnabled()) {
      LOG.warn(
          "Two bodies have one identity and revision: {}",
          Json.MAPPER.valueToTree(conflict).toString());
    }
  }
}
