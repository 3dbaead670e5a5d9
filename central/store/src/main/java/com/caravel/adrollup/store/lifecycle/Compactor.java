package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.compaction.JobRunner;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs of the {@link CompactionPolicy} in the background. For the event loop only. */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A day is idle once no flush has written to it for this many flush intervals. */
  private static final int IDLE_INTERVAL_COUNT = 2;

  private static final int CHECKS_PER_INTERVAL = 4;

  /** A new partition of a busy day gets rollups if it stays unmerged for this many intervals. */
  private static final int ROLLUP_DELAY_INTERVAL_COUNT = 6;

  /** Bounds the memory of concurrent rollup builds. */
  private static final int MAX_RUNNING_JOBS = 4;

  /** Bulk folds wait while at least this many partitions are inputs of jobs that cannot start. */
  private static final int BULK_BACKLOG_LIMIT = 256;

  /** The same limit for all folds. */
  private static final int MAX_BACKLOG = 2 * BULK_BACKLOG_LIMIT;

  private final StoreState state;
  private final CompactionJobSelector selector;
  private final Set<Partition> busyPartitions = new HashSet<>();
  private final AtomicLong completedJobCount = new AtomicLong();
  private final AtomicInteger runningJobCount = new AtomicInteger();

  /** The days that may need a job, each with the monotonic time from which it counts as idle. */
  private final NavigableMap<Long, Long> idleTimesByDay = new TreeMap<>();

  /** For new partitions, the monotonic time until which a merge is expected instead. */
  private final Map<Partition, Long> rollupTimesMs = new HashMap<>();

  /** The inputs of the merges that are due, but wait for a worker. */
  private final Set<Partition> waitingPartitions = new HashSet<>();

  private volatile int backlogSize;
  private volatile int pendingDayCount;
  private CompletableFuture<Boolean> capacity = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<Boolean> fullCompaction;
  private @Nullable CompletableFuture<Boolean> pause;
  private Retention consideredRetention = Retention.KEEP_ALL;

  /** The monotonic time from which all days are idle, provided that the memtables are empty. */
  private long storeIdleTimeMs;

  private boolean timerScheduled;
  private boolean awaitingRetry;

  Compactor(StoreState state) {
    this.state = state;
    selector = new CompactionJobSelector(state);
  }

  /** Thread-safe. */
  long getCompletedJobCount() {
    return completedJobCount.get();
  }

  /** Thread-safe. */
  int getRunningJobCount() {
    return runningJobCount.get();
  }

  /** Returns the number of partitions whose merge waits for a worker. Thread-safe. */
  int getBacklogSize() {
    return backlogSize;
  }

  /** Returns the number of days that have a running job or may yet get one. Thread-safe. */
  int getPendingDayCount() {
    return pendingDayCount;
  }

  /** Returns whether no fold may start before {@link #waitForCapacity} completes. */
  boolean isOverloaded() {
    return backlogSize >= MAX_BACKLOG;
  }

  /** Implements {@link com.caravel.adrollup.store.ShardStore#waitForCapacity}. */
  CompletableFuture<Boolean> waitForCapacity() {
    return capacity;
  }

  /** Considers the days of partitions, which were just flushed or opened. */
  void addPartitions(List<Partition> partitions) {
    long intervalMs = state.getLimits().flushIntervalMs();
    storeIdleTimeMs = state.getMonotonicMs() + intervalMs / CHECKS_PER_INTERVAL;
    for (Partition partition : partitions) {
      idleTimesByDay.put(
          partition.getDayStartMs(), state.getMonotonicMs() + IDLE_INTERVAL_COUNT * intervalMs);
      rollupTimesMs.put(partition, getRollupTimeMs());
    }
    startJobs();
  }

  /** Treats every day as idle until no job is left, and then completes the result. */
  CompletableFuture<Boolean> compactFully() {
    CompletableFuture<Boolean> result =
        Objects.requireNonNullElseGet(fullCompaction, CompletableFuture::new);
    fullCompaction = result;
    startJobs();
    return result;
  }

  /** Starts nothing until {@link #resume}. The result completes once no job is running. */
  CompletableFuture<Boolean> pause() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pause = result;
    startJobs();
    return result;
  }

  void resume() {
    pause = null;
    startJobs();
  }

  /** Writes and commits the outputs of job, whose inputs must be current and not in another job. */
  CompletableFuture<?> runJob(CompactionJob job, List<Partition> replacedPartitions) {
    StoreLimits limits = state.getLimits();
    JobRunner runner =
        new JobRunner(
            state.getDirectory(),
            limits.compactionPolicy(),
            limits.rollupMemoryBytes(),
            state.getView().getDurableRetention(),
            state.createCubeFactory());
    return state
        .runPinned(_ -> state.getLoop().offload(WorkerPool.BACKGROUND, () -> runner.runJob(job)))
        .thenCompose(
            outputs ->
                state
                    .commitChange(
                        contents -> contents.replacePartitions(replacedPartitions, outputs),
                        UnaryOperator.identity())
                    .thenRun(
                        () -> {
                          Partition.listFiles(outputs).forEach(DataFile::release);
                          completedJobCount.incrementAndGet();
                          outputs.forEach(output -> rollupTimesMs.put(output, getRollupTimeMs()));
                        }));
  }

  /** Returns whether the day has no job, and will get none until it changes. */
  boolean isSettled(long dayStartMs) {
    return !idleTimesByDay.containsKey(dayStartMs);
  }

  /** Looks again for data that retention no longer keeps. */
  void recheckRetention() {
    consideredRetention = Retention.KEEP_ALL;
    startJobs();
  }

  /**
   * Commits outputs instead of input, unless that is in a job or gone. Completes with whether it
   * did.
   */
  CompletableFuture<Boolean> replaceIfUnused(Partition input, List<Partition> outputs) {
    if (pause != null
        || !state.isUsable()
        || !state.getView().version().getContents().partitions().contains(input)
        || !busyPartitions.add(input)) {
      return CompletableFuture.completedFuture(false);
    }
    runningJobCount.incrementAndGet();
    return state
        .commitChange(
            contents -> contents.replacePartitions(List.of(input), outputs),
            UnaryOperator.identity())
        .thenApply(
            _ -> {
              busyPartitions.remove(input);
              runningJobCount.decrementAndGet();
              startJobs();
              return true;
            });
  }

  private boolean isRollupDue(Partition partition) {
    return !rollupTimesMs.containsKey(partition);
  }

  private long getRollupTimeMs() {
    return state.getMonotonicMs()
        + ROLLUP_DELAY_INTERVAL_COUNT * state.getLimits().flushIntervalMs();
  }

  private void startJobs() {
    waitingPartitions.clear();
    selectJobs();
    pendingDayCount = idleTimesByDay.size();
    backlogSize = waitingPartitions.size();
    if (backlogSize < BULK_BACKLOG_LIMIT) {
      capacity.complete(true);
    } else if (capacity.isDone()) {
      capacity = new CompletableFuture<>();
    }
    if (pause == null && idleTimesByDay.isEmpty()) {
      finishFullCompaction(null);
    }
  }

  private void selectJobs() {
    if (pause != null) {
      if (runningJobCount.get() == 0) {
        pause.complete(true);
      }
      return;
    }
    if (!state.isUsable()) {
      finishFullCompaction(state.createFailure());
      return;
    }
    if (!consideredRetention.equals(state.getView().getDurableRetention())) {
      consideredRetention = state.getView().getDurableRetention();
      state
          .getView()
          .version()
          .getDays(Long.MIN_VALUE, Long.MAX_VALUE)
          .keySet()
          .forEach(dayStartMs -> idleTimesByDay.putIfAbsent(dayStartMs, Long.MIN_VALUE));
    }
    long nowMs = fullCompaction == null ? state.getMonotonicMs() : Long.MAX_VALUE;
    rollupTimesMs.values().removeIf(timeMs -> timeMs <= nowMs);
    boolean isStoreIdle =
        storeIdleTimeMs <= nowMs
            && state.getView().listMemtables().stream()
                .allMatch(memtable -> memtable.getRowCount() == 0);
    new TreeMap<>(idleTimesByDay)
        .reversed()
        .forEach(
            (dayStartMs, idleTimeMs) ->
                startDayJobs(dayStartMs, isStoreIdle || idleTimeMs <= nowMs));
    if (!idleTimesByDay.isEmpty() && !timerScheduled) {
      timerScheduled = true;
      state
          .getLoop()
          .schedule(
              Math.ceilDiv(state.getLimits().flushIntervalMs(), CHECKS_PER_INTERVAL),
              () -> {
                timerScheduled = false;
                awaitingRetry = false;
                startJobs();
              });
    }
  }

  private void startDayJobs(long dayStartMs, boolean idle) {
    List<Partition> day = selector.listCompactable(dayStartMs);
    while (!awaitingRetry && waitingPartitions.size() < MAX_BACKLOG) {
      List<Partition> available =
          day.stream()
              .filter(
                  partition ->
                      !busyPartitions.contains(partition) && !waitingPartitions.contains(partition))
              .toList();
      Optional<CompactionJob> removal = selector.selectRemoval(available);
      // While a job runs, its output may soon be merged with the rest, so marginal jobs wait for
      // it.
      Optional<CompactionJob> job =
          removal.or(
              () ->
                  selector.selectMerge(
                      available, idle && available.size() == day.size(), this::isRollupDue));
      if (job.isEmpty()) {
        if (idle
            && available.size() == day.size()
            && busyPartitions.stream()
                .noneMatch(partition -> partition.getDayStartMs() == dayStartMs)) {
          idleTimesByDay.remove(dayStartMs);
        }
        return;
      }
      if (runningJobCount.get()
          < Math.min(MAX_RUNNING_JOBS, state.getLoop().getParallelism(WorkerPool.BACKGROUND))) {
        startJob(job.get());
      } else if (removal.isEmpty()) {
        waitingPartitions.addAll(job.get().inputs());
      } else {
        // A purge rewrites every file, but adds none, so folds do not wait for it.
        return;
      }
    }
  }

  private void startJob(CompactionJob job) {
    busyPartitions.addAll(job.inputs());
    runningJobCount.incrementAndGet();
    state
        .getLoop()
        .haltOnFailure(
            runJob(job, job.inputs())
                .handleAsync(
                    (_, failure) -> {
                      job.inputs().forEach(busyPartitions::remove);
                      runningJobCount.decrementAndGet();
                      if (failure != null) {
                        LOG.warn(
                            "A compaction of rowCount={} failed and will be retried",
                            Partition.countRows(job.inputs()),
                            failure);
                        awaitingRetry = true;
                        finishFullCompaction(failure);
                      }
                      startJobs();
                      return true;
                    },
                    state.getLoop()));
  }

  private void finishFullCompaction(@Nullable Throwable failure) {
    CompletableFuture<Boolean> result = fullCompaction;
    fullCompaction = null;
    if (result != null) {
      var _ = failure == null ? result.complete(true) : result.completeExceptionally(failure);
    }
  }
}
