package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders folds and flushes. One fold step and one flush may run at the same time; a memtable is
 * frozen only between steps, and folds wait while both memtables are full, snapshots pin their
 * memory, or compaction is overloaded. For the event loop only.
 */
final class WriteScheduler {
  private static final int MAX_STEP_ROWS = 1 << 17;

  /** Bounds the chunks that one step adds to a memtable, however small its requests are. */
  private static final int MAX_STEP_REQUESTS = 1 << 12;

  /** Timed flushes write about this many files per interval at most. */
  private static final int MAX_DAYS_PER_INTERVAL = 256;

  private static final long FLUSH_RETRY_DELAY_MS = 1000;

  private final StoreState state;
  private final FoldExecutor foldExecutor;
  private final Flusher flusher;
  private final ArchiveLookups archiveLookups;
  private final Compactor compactor;
  private final MemtablePins pins;
  private final ArrayDeque<FoldRequest> pendingFolds = new ArrayDeque<>();

  /** The callers of flush that wait for the active memtable. */
  private final List<CompletableFuture<Coverage>> activeWaiters = new ArrayList<>();

  /** The callers of flush that wait for the frozen memtable. */
  private final List<CompletableFuture<Coverage>> frozenWaiters = new ArrayList<>();

  private boolean folding;
  private boolean flushing;
  private boolean flushDue;

  private boolean awaitingCompaction;
  private @Nullable Timer flushTimer;
  private @Nullable CompletableFuture<Boolean> pause;

  WriteScheduler(
      StoreState state,
      FoldExecutor foldExecutor,
      Flusher flusher,
      Compactor compactor,
      MemtablePins pins) {
    this.pins = pins;
    this.state = state;
    this.foldExecutor = foldExecutor;
    this.flusher = flusher;
    archiveLookups = new ArchiveLookups(state, this::submitFold);
    this.compactor = compactor;
  }

  void submitFold(FoldRequest request) {
    pendingFolds.add(request);
    startWork();
  }

  CompletableFuture<Coverage> requestFlush() {
    CompletableFuture<Coverage> result = new CompletableFuture<>();
    activeWaiters.add(result);
    startWork();
    return result;
  }

  /** Starts nothing until {@link #resume}. The result completes once nothing is running. */
  CompletableFuture<Boolean> pause() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pause = result;
    startWork();
    return result;
  }

  void resume() {
    pause = null;
    startWork();
  }

  /** Starts whatever can start, or fails all waiting calls if the store is not usable. */
  void startWork() {
    if (pause != null) {
      if (!folding && !flushing) {
        pause.complete(true);
      }
    } else if (!state.isUsable()) {
      failWaitingCalls(state.createFailure());
    } else {
      if (!flushing) {
        startFlush();
      }
      if (!awaitingCompaction && !compactor.getBacklog().waitForCapacity().isDone()) {
        waitForCompaction();
      }
      if (!folding
          && !awaitingCompaction
          && !pendingFolds.isEmpty()
          && !isMemtableFull(state.getLimits().maxMemtableRows())
          && pins.allowsFold(state.getView(), () -> state.getLoop().execute(this::startWork))) {
        startFold();
      }
    }
  }

  private void waitForCompaction() {
    awaitingCompaction = true;
    Runnable resumption =
        () -> {
          awaitingCompaction = false;
          startWork();
        };
    state
        .getLoop()
        .haltOnFailure(
            compactor.getBacklog().waitForCapacity().thenRunAsync(resumption, state.getLoop()));
  }

  private boolean isMemtableFull() {
    return isMemtableFull(state.getLimits().memtableRows());
  }

  private boolean isMemtableFull(int maxRowCount) {
    MemtableView active = state.getView().active();
    return active.getMemtable().isFull(maxRowCount)
        || (active.getRowCount() > 0 && state.getLimits().isDictionaryFull(active.getDictionary()));
  }

  private boolean hasUnflushedChanges() {
    StoreView view = state.getView();
    return view.active().getRowCount() > 0
        || !view.progress().coverage().equals(view.getDurableCoverage())
        || !view.progress().retention().equals(view.getDurableRetention());
  }

  private void startFold() {
    Set<Long> damagedDays = state.getQuarantine().stopFolds();
    List<FoldRequest> requests = new ArrayList<>();
    long maxRowCount = Math.min(MAX_STEP_ROWS, state.getLimits().memtableRows());
    for (long rowCount = 0;
        rowCount < maxRowCount
            && requests.size() < MAX_STEP_REQUESTS
            && !pendingFolds.isEmpty(); ) {
      FoldRequest request = pendingFolds.remove();
      if (request.mayHaveRowsIn(damagedDays, state.getView().progress().retention())) {
        var failure =
            new CorruptStoreException("The fold needs a damaged day: " + state.getCorruption());
        state.getLoop().execute(() -> request.result().completeExceptionally(failure));
      } else if (!archiveLookups.deferRequest(request)) {
        requests.add(request);
        rowCount += request.getRowCount();
      }
    }
    if (requests.isEmpty()) {
      return;
    }
    folding = true;
    state
        .getLoop()
        .haltOnFailure(
            foldExecutor
                .foldRequests(requests)
                .handleAsync(
                    (results, failure) -> {
                      if (failure != null
                          && state.isUsable()
                          && !(Futures.unwrap(failure) instanceof CorruptStoreException)) {
                        throw new IllegalStateException(
                            "A fold failed, possibly after it changed the memtable", failure);
                      }
                      for (int index = 0; index < requests.size(); index++) {
                        if (failure == null) {
                          requests.get(index).result().complete(results.get(index));
                        } else {
                          requests
                              .get(index)
                              .result()
                              .completeExceptionally(
                                  state.isUsable()
                                      ? Futures.unwrap(failure)
                                      : state.createFailure());
                        }
                      }
                      folding = false;
                      scheduleFlush();
                      startWork();
                      return true;
                    },
                    state.getLoop()));
  }

  private void scheduleFlush() {
    if (flushTimer == null && hasUnflushedChanges()) {
      scheduleFlushCheck(1);
    }
  }

  /**
   * Makes the flush due after the next interval, which is the memtable's intervalCount-th. A flush
   * writes a file for each day, which is merged again, so one with many days waits for more rows.
   */
  private void scheduleFlushCheck(int intervalCount) {
    flushTimer =
        state
            .getLoop()
            .schedule(
                state.getLimits().flushIntervalMs(),
                () -> {
                  if (state.getView().active().getMemtable().estimateDayCount()
                      > intervalCount * MAX_DAYS_PER_INTERVAL) {
                    scheduleFlushCheck(intervalCount + 1);
                  } else {
                    flushDue = true;
                    startWork();
                  }
                });
  }

  private void startFlush() {
    if (state.getView().flushing() == null) {
      completeWaiters(frozenWaiters);
      if (!folding && (flushDue || !activeWaiters.isEmpty() || isMemtableFull())) {
        freezeMemtable();
      }
    }
    MemtableView frozen = state.getView().flushing();
    if (frozen != null) {
      flushing = true;
      state
          .getLoop()
          .haltOnFailure(
              flusher
                  .flushMemtable(frozen)
                  .thenAccept(
                      succeeded ->
                          state
                              .getLoop()
                              .schedule(
                                  succeeded ? 0 : FLUSH_RETRY_DELAY_MS,
                                  () -> {
                                    flushing = false;

                                    startWork();
                                  })));
    }
  }

  private void freezeMemtable() {
    flushDue = false;
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
    if (hasUnflushedChanges() || isMemtableFull() || flusher.isGenerationDue()) {
      flusher.freezeMemtable();
      frozenWaiters.addAll(activeWaiters);
      activeWaiters.clear();
    } else {
      completeWaiters(activeWaiters);
    }
  }

  /** Completes waiters in a later task, so that their callbacks do not reenter this class. */
  private void completeWaiters(List<CompletableFuture<Coverage>> waiters) {
    Coverage durableCoverage = state.getView().getDurableCoverage();
    waiters.forEach(waiter -> state.getLoop().execute(() -> waiter.complete(durableCoverage)));
    waiters.clear();
  }

  void failWaitingCalls(RuntimeException failure) {
    List<CompletableFuture<?>> results = new ArrayList<>(activeWaiters);
    results.addAll(frozenWaiters);
    pendingFolds.forEach(request -> results.add(request.result()));
    activeWaiters.clear();
    frozenWaiters.clear();
    pendingFolds.clear();
    results.forEach(result -> result.completeExceptionally(failure));
  }
}
