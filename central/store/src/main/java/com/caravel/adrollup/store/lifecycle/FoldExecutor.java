package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.fold.ArchivedCopies;
import com.caravel.adrollup.store.fold.BatchPreparer;
import com.caravel.adrollup.store.fold.ChunkInserter;
import com.caravel.adrollup.store.fold.DaySegments;
import com.caravel.adrollup.store.fold.PreparedChunk;
import com.caravel.adrollup.store.fold.SegmentLookups;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs fold requests together, as one atomic step. One step at a time; for the event loop only. */
final class FoldExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(FoldExecutor.class);

  /** Smaller tasks would spend more on waking a worker than they save. */
  private static final int MIN_TASK_ROWS = 8192;

  /** Each task loads the frequent dictionary entries into another core's cache. */
  private static final int MAX_TASK_COUNT = 8;

  /** A backlog keeps all tasks of a step busy, and must leave most cores to reports. */
  private static final int CORES_PER_TASK = 3;

  private static final int MAX_LOGGED_CONFLICTS_PER_SECOND = 10;

  private record Outcome(
      MemtableView memtable,
      List<FoldResult> results,
      List<Conflict> conflicts,
      long copySum,
      Map<String, Long> termSumsByGroup) {}

  private final StoreState state;
  private volatile FoldResult totals = FoldResult.EMPTY;
  private long copySum;
  private final Map<String, Long> termSumsByGroup = new HashMap<>();

  /** Weak, so that an idle store does not keep the objects of replaced files. */
  private WeakReference<DaySegments> lastDays = new WeakReference<>(null);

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
   * Returns the sum of {@link ChunkInserter#takeCopySum}, less the terms of the rows that were
   * folded without coverage.
   */
  long getCopySum() {
    return copySum;
  }

  /** Returns the sum of {@link PreparedChunk#getTermSum} over the folds of each site group. */
  Map<String, Long> getTermSumsByGroup() {
    return Map.copyOf(termSumsByGroup);
  }

  /**
   * Folds and publishes requests, and returns their results. Corruption leaves the store unchanged.
   */
  CompletableFuture<List<FoldResult>> foldRequests(List<FoldRequest> requests) {
    MemtableView active = state.getView().active();
    List<List<EventBatch>> groups =
        requests.stream().flatMap(request -> request.groupBatches(MIN_TASK_ROWS).stream()).toList();
    CompletableFuture<Outcome> outcome =
        groups.isEmpty()
            ? CompletableFuture.completedFuture(
                new Outcome(
                    active,
                    Collections.nCopies(requests.size(), FoldResult.EMPTY),
                    List.of(),
                    0,
                    Map.of()))
            : state.runPinned(view -> foldBatches(view, requests, groups));
    return outcome.thenApply(result -> publishOutcome(requests, result));
  }

  private CompletableFuture<Outcome> foldBatches(
      StoreView view, List<FoldRequest> requests, List<List<EventBatch>> groups) {
    EventLoop loop = state.getLoop();
    DaySegments days = listSegments(view.version());

    List<List<List<EventBatch>>> tasks = divideGroups(groups);
    List<ArchivedCopies> copies =
        requests.stream()
            .map(FoldRequest::archivedCopies)
            .filter(ArchivedCopies::hasCopies)
            .toList();
    if (tasks.size() == 1) {
      return loop.offload(
          WorkerPool.FOLD,
          () -> {
            List<List<PreparedChunk>> chunks =
                BatchPreparer.prepareBatches(view, days, copies, groups);
            SegmentLookups.takeLookups(concatenateLists(chunks), 1).forEach(Runnable::run);
            return insertChunks(view, requests, chunks);
          });
    }
    return Futures.collectAll(
            tasks.stream()
                .map(
                    task ->
                        loop.offload(
                            WorkerPool.FOLD,
                            () -> BatchPreparer.prepareBatches(view, days, copies, task)))
                .toList())
        .thenCompose(results -> finishLookups(concatenateLists(results)))
        .thenCompose(
            chunks -> loop.offload(WorkerPool.FOLD, () -> insertChunks(view, requests, chunks)));
  }

  private DaySegments listSegments(Version version) {
    DaySegments days = lastDays.get();
    if (days == null || !days.hasVersion(version)) {
      days = new DaySegments(version);
      lastDays = new WeakReference<>(days);
    }
    return days;
  }

  /** Completes with chunksByGroup once none of them has a pending lookup. */
  private CompletableFuture<List<List<PreparedChunk>>> finishLookups(
      List<List<PreparedChunk>> chunksByGroup) {
    return Futures.collectAll(
            SegmentLookups.takeLookups(concatenateLists(chunksByGroup), getMaxTaskCount()).stream()
                .map(
                    task ->
                        state.getLoop().offload(WorkerPool.FOLD, Executors.callable(task, true)))
                .toList())
        .thenApply(_ -> chunksByGroup);
  }

  private int getMaxTaskCount() {
    return Math.min(
        MAX_TASK_COUNT,
        Math.ceilDiv(state.getLoop().getParallelism(WorkerPool.FOLD), CORES_PER_TASK));
  }

  private static <T> List<T> concatenateLists(List<List<T>> lists) {
    List<T> elements = new ArrayList<>();
    lists.forEach(elements::addAll);
    return elements;
  }

  private List<List<List<EventBatch>>> divideGroups(List<List<EventBatch>> groups) {
    long rowCount = groups.stream().mapToLong(FoldRequest::countRows).sum();
    return FoldRequest.divideList(
        groups, FoldRequest::countRows, Math.max(MIN_TASK_ROWS, rowCount / getMaxTaskCount()));
  }

  private static Outcome insertChunks(
      StoreView view, List<FoldRequest> requests, List<List<PreparedChunk>> chunksByGroup) {
    Memtable memtable = view.active().getMemtable();
    ChunkInserter inserter = new ChunkInserter(memtable);
    List<FoldResult> results = new ArrayList<>();
    long copySum = 0;
    Map<String, Long> termSumsByGroup = new HashMap<>();
    int start = 0;
    for (FoldRequest request : requests) {
      int end = start + request.groupBatches(MIN_TASK_ROWS).size();
      List<PreparedChunk> chunks = concatenateLists(chunksByGroup.subList(start, end));
      Set<StreamId> streams = request.progress().coverage().getStreams();
      if (streams.size() == 1) {
        String group = streams.iterator().next().group();
        chunks.forEach(chunk -> termSumsByGroup.merge(group, chunk.getTermSum(), Long::sum));
      }
      try {
        results.add(inserter.insertChunks(chunks));
      } catch (CorruptStoreException e) {
        throw new IllegalStateException("A fold found corruption after it changed the memtable", e);
      }
      copySum += inserter.takeCopySum();
      if (streams.isEmpty()) {
        // These rows count once their batch is folded, which finds them as copies.
        copySum -= chunks.stream().mapToLong(PreparedChunk::getTermSum).sum();
      }
      start = end;
    }
    return new Outcome(
        memtable.createView(), results, inserter.getConflicts(), copySum, termSumsByGroup);
  }

  private List<FoldResult> publishOutcome(List<FoldRequest> requests, Outcome outcome) {
    Progress progress =
        requests.stream().map(FoldRequest::progress).reduce(Progress::union).orElseThrow();
    state.setView(state.getView().addFold(outcome.memtable(), progress));
    copySum += outcome.copySum();
    outcome.termSumsByGroup().forEach((group, sum) -> termSumsByGroup.merge(group, sum, Long::sum));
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
