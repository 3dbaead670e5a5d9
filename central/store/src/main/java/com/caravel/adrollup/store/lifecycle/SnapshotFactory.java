package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.store.read.PinnedSnapshot;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.Futures;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Pins a store's snapshots, within the budget of {@link MemtablePins}. Thread-safe. */
record SnapshotFactory(
    StoreState state,
    MemtablePins pins,
    WriteScheduler scheduler,
    UnionUpdater unionUpdater,
    BooleanSupplier hasWriteError) {
  private static final long WRITE_ERROR_POLL_INTERVAL_MS = 250;
  private static final long RETRY_AFTER_MS = 1_000;

  /** Implements {@link com.caravel.adrollup.store.ShardStore#pinSnapshot}. */
  PinnedSnapshot pinSnapshot() {
    return createSnapshot(SnapshotFactory::detachEmptyMemtable);
  }

  private PinnedSnapshot createSnapshot(UnaryOperator<StoreView> selection) {
    // A repair removes a day from these only after it has published the day's files.
    NavigableMap<Long, String> problemsByDay = state.getQuarantine().getProblemsByDay();
    StoreView view = selection.apply(state.pinView());
    return new PinnedSnapshot(
        view.withVersion(view.version().excludeDays(problemsByDay)),
        unionUpdater.createTranslator(view),
        state.getKnownDigests(),
        new SnapshotMemory(this, pins.addPin(view), view.progress()));
  }

  /** A view of the active memtable would also pin the rows that are added to it later. */
  private static StoreView detachEmptyMemtable(StoreView view) {
    return view.active().getRowCount() > 0
        ? view
        : view.withMemtables(view.flushing(), view.withoutMemtables().active());
  }

  /** Pins the flushed rows, which include those of earlier once the memtables are flushed. */
  private CompletableFuture<PinnedSnapshot> pinAfterFlush(Progress earlier) {
    CompletableFuture<PinnedSnapshot> result = new CompletableFuture<>();
    var _ =
        scheduler
            .requestFlush()
            .thenRun(
                () -> {
                  if (!result.isDone()) {
                    result.complete(createSnapshot(view -> selectFlushed(view, earlier)));
                  }
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
    pollWriteError(result);
    return result;
  }

  /** Watermarks alone cause no flush, so those of earlier can be later than the durable ones. */
  private static StoreView selectFlushed(StoreView view, Progress earlier) {
    Progress durable = view.version().getContents().progress();
    return view.withoutMemtables()
        .withProgress(
            durable.coverage().containsAll(earlier.coverage()) ? durable.union(earlier) : durable);
  }

  /** A store that cannot flush still answers, as far as the budget allows. */
  private void pollWriteError(CompletableFuture<PinnedSnapshot> result) {
    if (result.isDone()) {
      return;
    }
    if (hasWriteError.getAsBoolean()) {
      Futures.callDeferred(this::pinUnflushed, result).run();
    } else {
      state.getLoop().schedule(WRITE_ERROR_POLL_INTERVAL_MS, () -> pollWriteError(result));
    }
  }

  private PinnedSnapshot pinUnflushed() {
    PinnedSnapshot snapshot = pinSnapshot();
    if (!snapshot.getMemory().tryRetain()) {
      snapshot.close();
      throw ServiceException.overloaded(
          "query_memory_exhausted",
          "Other readers hold the memory for unflushed rows, and the store cannot flush.",
          RETRY_AFTER_MS);
    }
    return snapshot;
  }

  private record SnapshotMemory(SnapshotFactory factory, MemtablePins.Pin pin, Progress progress)
      implements PinnedSnapshot.Memory {
    @Override
    public boolean hasMemtables() {
      return !pin.isEmpty();
    }

    @Override
    public boolean tryRetain() {
      return pin.tryRetain(factory.state.getView());
    }

    @Override
    public void setRevocation(Runnable revocation) {
      pin.setRevocation(revocation);
    }

    @Override
    public CompletableFuture<PinnedSnapshot> pinReplacement() {
      // The lambda must not capture this record, which references the memtables.
      SnapshotFactory owner = factory;
      Progress earlier = progress;
      return Futures.composeOn(owner.state.getLoop(), () -> owner.pinAfterFlush(earlier));
    }

    @Override
    public void release() {
      pin.release();
    }
  }
}
