package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The rank and priority of one query on one replica. Confined to the event loop, except where
 * stated.
 *
 * <p>The rank is a virtual start time: the query's arrival, plus a multiple of the time that its
 * flow's earlier tasks and its own work need on all threads. So cheap queries overtake costly ones,
 * quiet flows overtake busy ones, and equal queries run in the same order on every shard. A query
 * that has waited for that time precedes all new ones.
 */
public final class SessionAdmission {
  /** A query or flow that competes with new ones keeps about one part in this many of the node. */
  static final int DEFERRAL_FACTOR = 16;

  /** An older query is never refused: that would discard its work, and its client's wait. */
  private static final long MAX_REFUSAL_AGE_MS = 500;

  /** From this cost, a simple query has the bulk priority too, and its timeout is predicted. */
  private static final long HUGE_COST_MS_PER_THREAD = 1_000;

  /** A shorter measurement may be a collector pause. */
  private static final long MIN_MEASUREMENT_MS_PER_THREAD = 200;

  /** A complex query that finds this many tasks of its flow runs on idle cores. */
  private static final int MIN_FLOOD_TASK_COUNT = 8;

  private static final int MAX_CORRECTION_FACTOR = 16;

  final NodeEnvironment environment;
  final AdmissionController controller;
  final long largeCostMs;

  private final SessionOptions options;
  private final Consumer<ServiceException> abortAction;
  private final long arrivalTimeMs;
  private final long baseRank;
  private final boolean isFlood;
  private final boolean yieldsToRebuild;
  private final Set<AdmittedTask> tasks = new LinkedHashSet<>();
  private final AtomicLong attainedNanos = new AtomicLong();
  private final AtomicLong threadMs = new AtomicLong();
  private boolean closed;
  private volatile boolean hasAnswered;

  /**
   * Creates the policy.
   *
   * @param readsShard whether the tasks read the shard's store, as opposed to serving tables
   * @param abortAction fails a running query that cannot meet its timeout
   */
  public SessionAdmission(
      NodeEnvironment environment,
      AdmissionController controller,
      SessionOptions options,
      boolean readsShard,
      Consumer<ServiceException> abortAction) {
    this.environment = environment;
    this.controller = controller;
    this.options = options;
    this.abortAction = abortAction;
    arrivalTimeMs = environment.clock().getMonotonicMs();
    largeCostMs = controller.getLargeCostMicros() / 1_000;
    baseRank = arrivalTimeMs + controller.computeFlowDeferralMs(getFlowKey());
    isFlood =
        !FlowKeys.isSimpleFlow(getFlowKey())
            && !isBackground()
            && controller.countFlowTasks(getFlowKey()) >= MIN_FLOOD_TASK_COUNT;
    yieldsToRebuild =
        readsShard && !FlowKeys.isSimpleFlow(getFlowKey()) && controller.isRebuilding();
  }

  /**
   * Plans and runs one call. The plan is released when {@code cancellation} is set.
   *
   * @param preemptible whether all of the work runs as engine jobs under the given controls
   */
  public <T> CompletableFuture<T> runTask(
      boolean mayReadArchive,
      boolean preemptible,
      Function<JobControl, CompletableFuture<ShardTask<T>>> planner,
      Cancellation cancellation) {
    AdmittedTask task = new AdmittedTask(this, mayReadArchive, preemptible);
    tasks.add(task);
    controller.addTask(task);
    return task.run(planner, cancellation)
        .whenComplete(
            (_, failure) -> {
              tasks.remove(task);
              hasAnswered = true;
              controller.removeTask(task, preemptible && failure == null && !isBackground());
            });
  }

  /** Returns whether a task that is not worth repeating on another replica is queued or running. */
  public boolean hasLargeTask() {
    return tasks.stream()
        .map(AdmittedTask::getQueryClass)
        .anyMatch(queryClass -> queryClass == QueryClass.LARGE || isBackground());
  }

  public boolean hasRunningTask() {
    return tasks.stream().anyMatch(task -> !task.isQueued());
  }

  public WorkProgress getProgress() {
    return new WorkProgress(
        attainedNanos.get(),
        tasks.stream().mapToLong(task -> task.getProgress().remainingNanos()).sum());
  }

  /** Cancels the tasks that wait for a slot, now or later. */
  public void close() {
    closed = true;
    List.copyOf(tasks).forEach(AdmittedTask::cancelIfQueued);
  }

  /** Returns the priority of a query that is known to cost {@code costMs}. Thread-safe. */
  Priority selectPriority(long costMs) {
    if (isFlood) {
      return Priority.LOW;
    }
    if (costMs <= largeCostMs) {
      return Priority.NORMAL;
    }
    if (isBackground() || yieldsToRebuild) {
      return Priority.LOW;
    }
    return FlowKeys.isSimpleFlow(getFlowKey()) && !isHuge(costMs) ? Priority.NORMAL : Priority.BULK;
  }

  /**
   * Returns the rank of a task with {@code remainingNanos} of announced work. It does not change
   * while that work is done, so equal queries do not interleave. Thread-safe.
   */
  long computeRank(long remainingNanos) {
    long costMs = getAttainedMs() + remainingNanos / 1_000_000;
    return baseRank + DEFERRAL_FACTOR * costMs / controller.getThreadCount();
  }

  /** Returns the rank before any of the query's own work. */
  long getBaseRank() {
    return baseRank;
  }

  /** Adds to the estimated cost of the work that the query's tasks have done. Thread-safe. */
  public void recordWork(long costNanos) {
    attainedNanos.addAndGet(costNanos);
  }

  /** Adds to the time for which the query has occupied threads. Thread-safe. */
  void recordThreadTime(Priority priority, long durationMs) {
    threadMs.addAndGet(durationMs);
    controller.recordThreadTime(getFlowKey(), priority, durationMs);
  }

  /**
   * Returns the thread time so far, or -1 if that is no measure of the node's speed because other
   * threads have preceded the query's.
   */
  public long getServiceTimeMs() {
    return selectPriority(getAttainedMs()) == Priority.NORMAL ? threadMs.get() : -1;
  }

  /**
   * Corrects the estimate {@code costNanos} by the measured thread time, which uncached pages and
   * large hash tables can make ten times higher. Thread-safe.
   */
  long predictThreadMs(long costNanos) {
    long measuredMs = threadMs.get();
    double correction =
        measuredMs < MIN_MEASUREMENT_MS_PER_THREAD * controller.getThreadCount()
            ? 1
            : Math.clamp(
                1e6 * measuredMs / Math.max(1, attainedNanos.get()), 1, MAX_CORRECTION_FACTOR);
    return (long) (correction * costNanos / 1e6);
  }

  /** Returns whether the coordinator's limit refuses a task of {@code costNanos}. Thread-safe. */
  boolean exceedsCostLimit(long costNanos) {
    return costNanos / 1_000 > options.maxCostMicros()
        && !hasAnswered
        && getAgeMs() < MAX_REFUSAL_AGE_MS;
  }

  /**
   * Returns whether a scan of {@code costNanos} is worth starting the query again on all replicas,
   * which repeats its work so far. Thread-safe.
   */
  boolean needsStriping(long costNanos) {
    return options.striping() == Striping.ON_DEMAND
        && costNanos
            > Math.max(
                attainedNanos.get(),
                1_000_000 * environment.settings().getMillis(QuerySettings.STRIPED_QUERY_COST));
  }

  /** Thread-safe. */
  boolean needsTimeoutPredictor(long taskCostMs) {
    return isHuge(taskCostMs) && !isBackground();
  }

  void startTimeoutPredictor(AdmittedTask task) {
    new TimeoutPredictor(this, task::getProgress, () -> !closed && tasks.contains(task))
        .startInterval();
  }

  /** Returns whether the query meets its timeout if it ends {@code remainingMs} from now. */
  boolean endsInTime(long remainingMs) {
    return getAgeMs() + remainingMs <= options.timeoutMs();
  }

  /**
   * Fails the query, which would end only {@code remainingMs} from now. The error is a refusal, not
   * a timeout, if the same query may end in time without the others.
   */
  void abortQuery(long remainingMs) {
    WorkProgress progress = getProgress();
    long idleNodeDurationMs =
        (progress.completedNanos() + progress.remainingNanos())
            / 1_000_000
            / controller.getThreadCount();
    boolean hasCompetitors =
        controller.hasOtherLargeTask(this) || controller.getLoad().shared().smallMs() > largeCostMs;
    abortAction.accept(
        idleNodeDurationMs <= options.timeoutMs() && hasCompetitors
            ? AdmissionErrors.createContentionError(options.timeoutMs())
            : AdmissionErrors.createPredictedTimeoutError(
                getAgeMs() + remainingMs, options.timeoutMs()));
  }

  boolean isClosed() {
    return closed;
  }

  /** Thread-safe. */
  boolean isBackground() {
    return options.background();
  }

  /** Thread-safe. */
  long getFlowKey() {
    return options.flowKey();
  }

  private boolean isHuge(long costMs) {
    return costMs > HUGE_COST_MS_PER_THREAD * controller.getThreadCount();
  }

  /** Returns the thread time of the work that the query has done. Thread-safe. */
  long getAttainedMs() {
    return Math.max(threadMs.get(), attainedNanos.get() / 1_000_000);
  }

  private long getAgeMs() {
    return environment.clock().getMonotonicMs() - arrivalTimeMs;
  }
}
