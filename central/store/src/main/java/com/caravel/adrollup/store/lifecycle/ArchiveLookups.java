package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.fold.ArchivedCopies;
import com.caravel.adrollup.store.fold.BatchFilters;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Takes the fold requests that have rows of archived days out of the queue, until their {@link
 * ArchivedCopies} are read. For the event loop only.
 */
final class ArchiveLookups {
  /** The other rows of a request are folded by themselves if its lookup takes longer than this. */
  private static final long MAX_DELAY_MS = 250;

  private final StoreState state;
  private final Consumer<FoldRequest> queue;

  ArchiveLookups(StoreState state, Consumer<FoldRequest> queue) {
    this.state = state;
    this.queue = queue;
  }

  /** Returns the archived segments of the days in which batches have rows. */
  static List<Segment> findSegments(StoreView view, List<EventBatch> batches) {
    Version version = view.version();
    if (version.getArchivedEndMs() == Long.MIN_VALUE) {
      return List.of();
    }
    long startMs = view.progress().retention().rawFloorMs();
    long endMs = version.getArchivedEndMs();
    Set<Long> dayStartsMs = new TreeSet<>();
    for (EventBatch batch : batches) {
      for (long timeMs : batch.getEventTimesMs()) {
        if (timeMs < endMs && timeMs >= startMs) {
          dayStartsMs.add(Grain.DAY.getCellStart(timeMs));
        }
      }
    }
    return dayStartsMs.stream()
        .flatMap(dayMs -> version.findSegments(dayMs, Grain.DAY.getCellEnd(dayMs)).stream())
        .filter(Segment::isArchived)
        .toList();
  }

  /**
   * Returns false if request can be folded into the current view. Otherwise it is queued again
   * later, or fails if the archive does.
   */
  boolean deferRequest(FoldRequest request) {
    List<Segment> segments = findSegments(state.getView(), request.batches());
    if (segments.equals(request.archivedCopies().getSegments())) {
      return false;
    }
    EventLoop loop = state.getLoop();
    Timer timer = loop.schedule(MAX_DELAY_MS, () -> foldRecentRows(request));
    loop.haltOnFailure(
        state
            .runPinned(
                _ ->
                    loop.offload(
                        WorkerPool.ARCHIVE,
                        () -> ArchivedCopies.readCopies(segments, request.batches())))
            .handleAsync(
                (copies, failure) -> {
                  if (failure == null) {
                    timer.cancel();
                    queue.accept(
                        new FoldRequest(
                            request.batches(), request.progress(), request.result(), copies));
                  } else {
                    request.result().completeExceptionally(Futures.unwrap(failure));
                  }
                  return true;
                },
                loop));
    return true;
  }

  /** Adds no coverage. The whole request finds these rows as duplicates when it is folded. */
  private void foldRecentRows(FoldRequest request) {
    long archivedEndMs = state.getView().version().getArchivedEndMs();
    UnaryOperator<EventBatch> selection =
        batch ->
            BatchFilters.selectRows(batch, row -> batch.getEventTimesMs()[row] >= archivedEndMs);
    EventLoop loop = state.getLoop();
    loop.haltOnFailure(
        loop.offload(WorkerPool.FOLD, () -> request.batches().stream().map(selection).toList())
            .thenAccept(
                batches ->
                    queue.accept(
                        new FoldRequest(batches, Progress.EMPTY, new CompletableFuture<>()))));
  }
}
