package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.compaction.DayAge;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs of the {@link CompactionPolicy} in the background. For the event loop only. */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  private static final int CHECKS_PER_INTERVAL = 4;

  /** A new partition of a busy day gets rollups if it stays unmerged for this many intervals. */
  private static final int ROLLUP_DELAY_INTERVAL_COUNT = 6;

  /** Bounds the memory of concurrent jobs. Long jobs get half, so that flushes are still merged. */
  static final int MAX_RUNNING_JOBS = 4;

  /** After a long job fails, as on a full disk, none starts for this many times its duration. */
  private static final int LONG_JOB_BACKOFF_FACTOR = 4;

  private final StoreState state;
  private final CompactionJobSelector selector;
  private final SealTrigger sealTrigger;
  private final Set<Partition> busyPartitions = new HashSet<>();
  private final JobExecutor executor;
  private final CompactionBacklog backlog = new CompactionBacklog();

  /** The jobs that have a worker, and start once no further job can join them. */
  private final List<CompactionJob> batch = new ArrayList<>();

  private final AtomicInteger runningJobCount = new AtomicInteger();

  /** The days that may need a job, by their start. */
  private final NavigableMap<Long, DayActivity> activityByDay = new TreeMap<>();

  /** For new partitions, the monotonic time until which a merge is expected instead. */
  private final Map<Partition, Long> rollupTimesMs = new HashMap<>();

  private volatile int pendingDayCount;
  private @Nullable CompletableFuture<Boolean> fullCompaction;
  private @Nullable CompletableFuture<Boolean> pause;
  private Retention consideredRetention = Retention.KEEP_ALL;

  /** The monotonic time from which all days are idle, provided that the memtables are empty. */
  private long storeIdleTimeMs;

  private long longJobTimeMs = Long.MIN_VALUE;
  private int runningLongJobCount;
  private boolean timerScheduled;
  private boolean awaitingRetry;
  private boolean hasLastExpiryFailed;

  /** If set, long jobs run one at a time, because the reserve has space for only one. */
  private boolean hasLastLongJobFailed;

  Compactor(StoreState state) {
    this.state = state;
    selector = new CompactionJobSelector(state);
    sealTrigger = new SealTrigger(state, selector);
    executor = new JobExecutor(state, output -> rollupTimesMs.put(output, getRollupTimeMs()));
  }

  /** Thread-safe. */
  long getCompletedJobCount() {
    return executor.getCompletedJobCount();
  }

  /** Thread-safe. */
  int getRunningJobCount() {
    return runningJobCount.get();
  }

  /** Thread-safe. */
  CompactionBacklog getBacklog() {
    return backlog;
  }

  /** Returns the number of days that have a running job or may soon get one. Thread-safe. */
  int getPendingDayCount() {
    return pendingDayCount;
  }

  /**
   * Considers the days of a store that was just opened, after a delay in which its owner can set
   * the zones.
   */
  void start() {
    recordPartitions(state.getView().version().getContents().partitions());
    pendingDayCount = activityByDay.size();
    scheduleCheck();
  }

  /** Considers the days of partitions, which were just flushed or imported. */
  void addPartitions(List<Partition> partitions) {
    recordPartitions(partitions);
    startJobs();
  }

  /** Treats every day as idle and stable until no job is left, and then completes the result. */
  CompletableFuture<Boolean> compactFully() {
    CompletableFuture<Boolean> result =
        Objects.requireNonNullElseGet(fullCompaction, CompletableFuture::new);
    fullCompaction = result;
    activityByDay.values().forEach(DayActivity::cancelDeferral);
    startJobs();
    return result;
  }

  /**
   * The result completes once no job is running, and none starts from then until {@link #resume}.
   */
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
    return executor.runJob(job, replacedPartitions);
  }

  /** Returns whether the day has no job, and will get none until it changes. */
  boolean isFullyCompacted(long dayStartMs) {
    return !activityByDay.containsKey(dayStartMs) && !state.getQuarantine().isDamaged(dayStartMs);
  }

  /** Reserves from now on each day whose sealing is due. */
  void startReserving() {
    sealTrigger.enable();
  }

  /** Keeps the day's present partitions out of merges, until it is sealed. */
  void reserveDay(long dayStartMs) {
    getActivity(dayStartMs).setReserved(selector.listSealable(dayStartMs));
    scheduleCheck();
  }

  /** Returns the day's reserved partitions, or none if one of them has been replaced. */
  List<Partition> listReserved(long dayStartMs) {
    DayActivity activity = activityByDay.get(dayStartMs);
    return activity != null
            && !activity.getReserved().isEmpty()
            && selector.listSealable(dayStartMs).containsAll(activity.getReserved())
        ? activity.getReserved()
        : List.of();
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
    return replaceIfUnused(List.of(input), new Contents(Progress.EMPTY, List.of(), outputs));
  }

  /** Works like the other overload, for outputs that may have their own dictionaries. */
  CompletableFuture<Boolean> replaceIfUnused(List<Partition> inputs, Contents outputs) {
    long dayStartMs = inputs.getFirst().getDayStartMs();
    if (pause != null
        || !state.isUsable()
        || !state.getView().version().getDay(dayStartMs).containsAll(inputs)
        || !Collections.disjoint(busyPartitions, inputs)) {
      return CompletableFuture.completedFuture(false);
    }
    busyPartitions.addAll(inputs);
    runningJobCount.incrementAndGet();
    return state
        .commitChange(contents -> contents.replaceFiles(inputs, outputs), UnaryOperator.identity())
        .thenApply(
            _ -> {
              inputs.forEach(busyPartitions::remove);
              runningJobCount.decrementAndGet();
              Optional.ofNullable(activityByDay.get(dayStartMs))
                  .ifPresent(DayActivity::cancelDeferral);
              startJobs();
              return true;
            });
  }

  private void recordPartitions(List<Partition> partitions) {
    storeIdleTimeMs =
        state.getMonotonicMs() + state.getLimits().flushIntervalMs() / CHECKS_PER_INTERVAL;
    partitions.forEach(partition -> rollupTimesMs.put(partition, getRollupTimeMs()));
    sealTrigger.recordPartitions(partitions);
    partitions.stream()
        .collect(
            Collectors.groupingBy(
                Partition::getDayStartMs, Collectors.summingLong(Partition::getRowCount)))
        .forEach(
            (dayStartMs, rowCount) ->
                getActivity(dayStartMs)
                    .addRows(rowCount, Partition.countRows(selector.listCompactable(dayStartMs))));
  }

  private DayActivity getActivity(long dayStartMs) {
    return activityByDay.computeIfAbsent(dayStartMs, _ -> new DayActivity(state));
  }

  private boolean isRollupDue(Partition partition) {
    return !rollupTimesMs.containsKey(partition);
  }

  private long getRollupTimeMs() {
    return state.getMonotonicMs()
        + ROLLUP_DELAY_INTERVAL_COUNT * state.getLimits().flushIntervalMs();
  }

  private void startJobs() {
    backlog.startCount();
    selectJobs();
    long nowMs = state.getMonotonicMs();
    pendingDayCount =
        (int) activityByDay.values().stream().filter(day -> !day.isDeferred(nowMs)).count();
    backlog.finishCount();
    if (pause == null && pendingDayCount == 0) {
      finishFullCompaction(null);
    }
  }

  /** Starts the jobs that are due and have a worker, and counts the others as the backlog. */
  private void selectJobs() {
    // Flushes are still merged while a pause waits for a long job.
    if (pause != null && runningLongJobCount == 0) {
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
          .forEach(dayStartMs -> getActivity(dayStartMs).cancelDeferral());
    }
    long nowMs = fullCompaction == null ? state.getMonotonicMs() : Long.MAX_VALUE;
    rollupTimesMs.values().removeIf(timeMs -> timeMs <= nowMs);
    boolean isStoreIdle =
        storeIdleTimeMs <= nowMs
            && state.getView().listMemtables().stream()
                .allMatch(memtable -> memtable.getRowCount() == 0);
    long firstDayMs = state.hasCurrentZones() ? Long.MIN_VALUE : consideredRetention.rawFloorMs();
    List<Long> dayStartsMs =
        activityByDay.tailMap(firstDayMs, true).descendingMap().entrySet().stream()
            .filter(day -> !day.getValue().isChecked() && !day.getValue().isDeferred(nowMs))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(ArrayList::new));
    Set<Long> removalDays =
        dayStartsMs.stream().filter(selector::mayNeedRemoval).collect(Collectors.toSet());
    // Deletions come first, because on a full disk every other job fails and postpones the rest.
    dayStartsMs.sort(
        Comparator.comparing((Long dayMs) -> dayMs >= consideredRetention.rollupFloorMs())
            .thenComparing(dayMs -> !removalDays.contains(dayMs))
            .thenComparingLong(dayMs -> getActivity(dayMs).getRemovalFailureTimeMs())
            .thenComparing(dayMs -> dayMs >= consideredRetention.rawFloorMs()));
    for (long dayStartMs : dayStartsMs) {
      DayActivity activity = getActivity(dayStartMs);
      if (!awaitingRetry && backlog.needsDay(state.getView().version().getDay(dayStartMs).size())) {
        activity.cancelDeferral();
        activity.setChecked(fullCompaction == null);
        backlog.addDay(
            startDayJobs(
                dayStartMs,
                isStoreIdle || activity.isIdle(nowMs),
                selector.getDayAge(dayStartMs, activity.countStablePeriods(nowMs))));
      }
    }
    startBatch();
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!activityByDay.isEmpty() && !timerScheduled) {
      timerScheduled = true;
      state
          .getLoop()
          .schedule(
              Math.ceilDiv(state.getLimits().flushIntervalMs(), CHECKS_PER_INTERVAL),
              () -> {
                timerScheduled = false;
                awaitingRetry = false;
                activityByDay.values().forEach(day -> day.setChecked(false));
                startJobs();
              });
    }
  }

  /** Returns the backlog of the day's jobs that cannot start. */
  private int startDayJobs(long dayStartMs, boolean idle, DayAge age) {
    CompactionPolicy policy = state.getLimits().compactionPolicy();
    List<Partition> day = selector.listCompactable(dayStartMs);
    List<Partition> available = new ArrayList<>(day);
    available.removeAll(busyPartitions);
    boolean hasOtherJob = available.size() < day.size();
    if (!hasOtherJob
        && fullCompaction == null
        && listReserved(dayStartMs).isEmpty()
        && sealTrigger.isSealDue(dayStartMs, age, idle)) {
      reserveDay(dayStartMs);
    }
    int waitingCount = 0;
    while (true) {
      // While a job runs, its output may soon be merged with the rest, so marginal jobs wait.
      boolean hasJob = available.size() < day.size();
      List<Partition> mergeable = new ArrayList<>(available);
      mergeable.removeIf(Partition::isSealed);
      mergeable.removeAll(listReserved(dayStartMs));
      Optional<CompactionJob> job =
          selector
              .selectRemoval(available, hasLastExpiryFailed)
              .or(
                  () ->
                      hasJob
                          ? selector.selectPartialMerge(mergeable, this::isRollupDue)
                          : selector.selectMerge(mergeable, idle, age, this::isRollupDue));
      if (job.isEmpty()) {
        if (idle && !hasJob) {
          finishDay(dayStartMs, mergeable);
        }
        return waitingCount;
      }
      available.removeAll(job.get().inputs());
      if (!addJob(job.get())) {
        getActivity(dayStartMs).setChecked(false);
        waitingCount += policy.countBacklog(job.get());
        if (!policy.isSmallBatch(List.of(job.get()))) {
          backlog.addLargeJob(policy.countBacklog(job.get()));
        }
      }
    }
  }

  /** Stops checking an idle day, or defers it if time alone will give it a job. */
  private void finishDay(long dayStartMs, List<Partition> day) {
    if (selector.selectMerge(day, true, DayAge.FINAL, this::isRollupDue).isPresent()
        || sealTrigger.isSealDue(dayStartMs, DayAge.FINAL, true)
        || !listReserved(dayStartMs).isEmpty()) {
      getActivity(dayStartMs)
          .deferJobs(listReserved(dayStartMs).isEmpty() && sealTrigger.awaitsBackfill(dayStartMs));
    } else if (busyPartitions.stream()
        .noneMatch(partition -> partition.getDayStartMs() == dayStartMs)) {
      activityByDay.remove(dayStartMs);
    }
  }

  private boolean hasFreeWorker(boolean isLong) {
    int maxJobCount =
        Math.min(MAX_RUNNING_JOBS, state.getLoop().getParallelism(WorkerPool.BACKGROUND));
    boolean allowsLongJob =
        pause == null
            && runningLongJobCount < (hasLastLongJobFailed ? 1 : Math.max(1, maxJobCount / 2))
            && state.getMonotonicMs() >= longJobTimeMs;
    return runningJobCount.get() < maxJobCount && (!isLong || allowsLongJob);
  }

  /** Adds job to the batch, or to a new one. Returns false if that has no worker. */
  private boolean addJob(CompactionJob job) {
    CompactionPolicy policy = state.getLimits().compactionPolicy();
    if (batch.isEmpty()
        || !policy.isSmallBatch(Stream.concat(batch.stream(), Stream.of(job)).toList())) {
      startBatch();
      boolean isLong = policy.isLongJob(job);
      if (!hasFreeWorker(isLong)) {
        return false;
      }
      runningLongJobCount += isLong ? 1 : 0;
      runningJobCount.incrementAndGet();
    }
    batch.add(job);
    busyPartitions.addAll(job.inputs());
    return true;
  }

  private void startBatch() {
    if (batch.isEmpty()) {
      return;
    }
    List<CompactionJob> jobs = List.copyOf(batch);
    batch.clear();
    // A long job, which includes every expiry and purge, is alone in its batch.
    CompactionJob job = jobs.getFirst();
    boolean isLong = state.getLimits().compactionPolicy().isLongJob(job);
    List<Partition> inputs = CompactionJob.listInputs(jobs);
    long startMs = state.getMonotonicMs();
    state
        .getLoop()
        .haltOnFailure(
            executor
                .runJobs(jobs)
                .handleAsync(
                    (_, failure) -> {
                      inputs.forEach(busyPartitions::remove);
                      inputs.stream()
                          .flatMap(
                              input -> Stream.ofNullable(activityByDay.get(input.getDayStartMs())))
                          .forEach(day -> day.setChecked(false));
                      runningLongJobCount -= isLong ? 1 : 0;
                      runningJobCount.decrementAndGet();
                      if (isLong) {
                        hasLastLongJobFailed = failure != null;
                      }
                      if (job.rewritesForRetention()) {
                        getActivity(job.inputs().getFirst().getDayStartMs())
                            .recordRemoval(failure == null);
                      }
                      if (job.kind() == CompactionJob.Kind.EXPIRE_SEGMENTS) {
                        hasLastExpiryFailed = failure != null;
                      }
                      if (failure != null) {
                        LOG.warn(
                            "A compaction of rowCount={} failed and will be retried",
                            Partition.countRows(inputs),
                            failure);
                        awaitingRetry = true;
                        if (isLong) {
                          long nowMs = state.getMonotonicMs();
                          longJobTimeMs = nowMs + LONG_JOB_BACKOFF_FACTOR * (nowMs - startMs);
                        }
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
