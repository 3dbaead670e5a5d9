package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A replica's tasks. It refuses none: it orders them, and publishes their backlog so that
 * coordinators refuse a query before any shard works on it. Confined to the event loop, except
 * where stated.
 */
public final class AdmissionController {
  private static final int ARCHIVE_SLOTS_PER_FLOW = 4;
  private static final long LOAD_LIFETIME_MS = 5;
  private static final int MAX_PUBLISHED_FLOW_COUNT = 8;

  /** Uncompiled code is ten times slower, so its backlog soon shrinks without refusals. */
  private static final long COLD_TOLERANCE_MS = 10_000;

  /** The tolerance falls to 0 while the node's queries use this much time of each thread. */
  private static final long COLD_MS_PER_THREAD = 20_000;

  private static final int MAX_COLD_TASKS_PER_THREAD = 48;

  /** This usage predicts the threads that bulk tasks get, so one burst must not dominate it. */
  private static final long NORMAL_USAGE_WINDOW_MS = 2_000;

  /** This usage decides about admission, so it must follow quickly. */
  private static final long COMPLEX_USAGE_WINDOW_MS = 200;

  /** The age of the task at this position is a measured wait. One stalled task is no backlog. */
  private static final int MEASURED_TASK_POSITION = 8;

  /** The weight of one task in a mean cost. */
  private static final double COST_SMOOTHING = 1.0 / 16;

  /** The tasks of one flow for which a client waits. */
  private static final class Flow {
    final Set<AdmittedTask> tasks = new LinkedHashSet<>();
    long deferralMs;
    long deferralTimeMs;

    /** The mean thread time of its small tasks. */
    double meanCostMs;

    /** A task's first pass may be a small part of it, or may not have been announced. */
    double predictWorkMs(AdmittedTask smallTask) {
      return Math.max(
          (double) smallTask.predictRemainingMs(), meanCostMs - smallTask.getThreadMs());
    }
  }

  /** Sums the work of tasks, which are added oldest first. */
  private static final class BacklogSum {
    int smallCount;
    double smallWorkMs;
    long measuredWaitMs;
    double largeWorkMs;
    double uncappedLargeWorkMs;

    void addSmallTask(double workMs, long ageMs) {
      smallWorkMs += workMs;
      if (++smallCount == MEASURED_TASK_POSITION) {
        measuredWaitMs = ageMs;
      }
    }
  }

  private final NodeEnvironment environment;
  private final int threadCount;
  private final Map<QueryClass, AdmissionQueue> queuesByClass = new EnumMap<>(QueryClass.class);
  private final Set<AdmittedTask> tasks = new LinkedHashSet<>();
  private final Map<Long, Flow> flowsByKey = new HashMap<>();
  private final ThreadUsage normalUsage;
  private final ThreadUsage complexUsage;

  /** The thread time after which the code counts as compiled. */
  private final AtomicLong coldThreadMs = new AtomicLong();

  private BooleanSupplier rebuildCheck = () -> false;
  private double meanCostMs = 10;
  private NodeLoad load = NodeLoad.IDLE;
  private long loadExpiryMs;

  public AdmissionController(NodeEnvironment environment) {
    this.environment = environment;
    threadCount = environment.loop().getParallelism(WorkerPool.QUERY);
    normalUsage = new ThreadUsage(environment.clock(), NORMAL_USAGE_WINDOW_MS);
    complexUsage = new ThreadUsage(environment.clock(), COMPLEX_USAGE_WINDOW_MS);
    addQueue(QueryClass.SMALL, threadCount);
    addQueue(QueryClass.LARGE, Math.ceilDiv(threadCount, 8));
    addQueue(QueryClass.ARCHIVE, ARCHIVE_SLOTS_PER_FLOW);
    addQueue(QueryClass.BACKGROUND, 1);
  }

  /** Makes this node accept a longer backlog until its queries have run for a while. */
  public void recordColdStart() {
    coldThreadMs.set(COLD_MS_PER_THREAD * threadCount);
  }

  /** While {@code check} is true, new large complex queries read the shard on idle cores only. */
  public void setRebuildCheck(BooleanSupplier check) {
    rebuildCheck = check;
  }

  boolean isRebuilding() {
    return rebuildCheck.getAsBoolean();
  }

  /** Returns the backlog of the tasks for which a client waits. */
  public NodeLoad getLoad() {
    long nowMs = environment.clock().getMonotonicMs();
    if (nowMs >= loadExpiryMs) {
      load = computeLoad(nowMs);
      loadExpiryMs = nowMs + LOAD_LIFETIME_MS;
    }
    return load;
  }

  /** Returns the number of tasks of {@code queryClass} that wait for a slot, or that do not. */
  public int countTasks(QueryClass queryClass, boolean queued) {
    return (int)
        tasks.stream()
            .filter(task -> task.getQueryClass() == queryClass && task.isQueued() == queued)
            .count();
  }

  /** Returns {@code large_query_cost}. Thread-safe. */
  public long getLargeCostMicros() {
    return 1_000 * environment.settings().getMillis(QuerySettings.LARGE_QUERY_COST);
  }

  /** Thread-safe. */
  int getThreadCount() {
    return threadCount;
  }

  /** Records that a task of {@code flowKey} has occupied a thread. Thread-safe. */
  void recordThreadTime(long flowKey, Priority priority, long durationMs) {
    coldThreadMs.addAndGet(-durationMs);
    if (priority == Priority.NORMAL) {
      normalUsage.addThreadTime(durationMs);
    }
    if (priority != Priority.LOW && !FlowKeys.isSimpleFlow(flowKey)) {
      complexUsage.addThreadTime(durationMs);
    }
  }

  AdmissionQueue getQueue(QueryClass queryClass) {
    return Objects.requireNonNull(queuesByClass.get(queryClass));
  }

  /** Returns the time for which a new query of {@code flowKey} yields to those of quiet flows. */
  long computeFlowDeferralMs(long flowKey) {
    Flow flow = flowsByKey.get(flowKey);
    if (flow == null) {
      return 0;
    }
    long nowMs = environment.clock().getMonotonicMs();
    double backlogMs =
        flow.tasks.stream()
                .filter(task -> task.getQueryClass() == QueryClass.SMALL)
                .mapToDouble(flow::predictWorkMs)
                .sum()
            / threadCount;
    // Admission keeps the flow's own wait below this, so its backlog never precedes a quiet flow.
    long maxDeferralMs = 2 * environment.settings().getMillis(QuerySettings.MAX_QUEUE_DELAY);
    // It falls slower than time passes, so that a flow's equal queries keep their order.
    flow.deferralMs =
        Math.max(
            Math.min(maxDeferralMs, (long) (SessionAdmission.DEFERRAL_FACTOR * backlogMs)),
            flow.deferralMs - (nowMs - flow.deferralTimeMs) / 2);
    flow.deferralTimeMs = nowMs;
    return flow.deferralMs;
  }

  int countFlowTasks(long flowKey) {
    Flow flow = flowsByKey.get(flowKey);
    return flow == null ? 0 : flow.tasks.size();
  }

  /** Returns whether a task of another query than that of {@code session} is large. */
  boolean hasOtherLargeTask(SessionAdmission session) {
    return tasks.stream()
        .anyMatch(
            task -> !task.session.equals(session) && task.getQueryClass() == QueryClass.LARGE);
  }

  void addTask(AdmittedTask task) {
    tasks.add(task);
    Flow flow = flowsByKey.computeIfAbsent(task.session.getFlowKey(), _ -> new Flow());
    if (flow.tasks.isEmpty()) {
      flow.meanCostMs = meanCostMs;
    }
    flow.tasks.add(task);
  }

  /** Removes {@code task}. If {@code isMeasured}, its thread time predicts that of later ones. */
  void removeTask(AdmittedTask task, boolean isMeasured) {
    tasks.remove(task);
    Flow flow = Objects.requireNonNull(flowsByKey.get(task.session.getFlowKey()));
    flow.tasks.remove(task);
    if (isMeasured && task.getQueryClass() == QueryClass.SMALL) {
      long costMs = task.getThreadMs();
      flow.meanCostMs += COST_SMOOTHING * (costMs - flow.meanCostMs);
      meanCostMs += COST_SMOOTHING * (costMs - meanCostMs);
    }
    if (flow.tasks.isEmpty()) {
      flowsByKey.remove(task.session.getFlowKey());
    }
  }

  private NodeLoad computeLoad(long nowMs) {
    int bulkThreadCount =
        MorselScheduler.getBulkThreadLimit(threadCount, (int) normalUsage.getThreadCount());
    BacklogSum shared = new BacklogSum();
    Map<Long, BacklogSum> sumsByFlow = new HashMap<>();
    long largeLimitMs = environment.settings().getMillis(QuerySettings.MAX_LARGE_QUEUE_DELAY);

    for (AdmittedTask task : tasks) {
      long flowKey = task.session.getFlowKey();
      Flow flow = Objects.requireNonNull(flowsByKey.get(flowKey));
      BacklogSum sum = sumsByFlow.computeIfAbsent(flowKey, _ -> new BacklogSum());
      if (task.getQueryClass() == QueryClass.SMALL) {

        double workMs = flow.predictWorkMs(task);
        sum.addSmallTask(workMs, nowMs - task.startTimeMs);
        // A new query overtakes the others, which are behind the backlog of their own flow.
        if (task.session.getBaseRank() <= nowMs && task.getPriority() == Priority.NORMAL) {
          shared.addSmallTask(workMs, nowMs - Math.max(task.startTimeMs, task.getRank()));
        }
      } else if (task.getQueryClass() == QueryClass.LARGE) {
        // Later passes and rounds are unannounced, and a long query tends to run as long again.
        double workMs = (double) Math.max(task.predictRemainingMs(), task.session.getAttainedMs());
        sum.uncappedLargeWorkMs += workMs;

        sum.largeWorkMs +=
            Math.min(
                workMs,
                (double) (FlowKeys.isSimpleFlow(flowKey) ? threadCount : bulkThreadCount)
                    * Headroom.getMaxTaskBacklogMs(flowKey, environment.settings()));
      }
    }
    // No single flow fills the limit that all share.
    for (BacklogSum sum : sumsByFlow.values()) {
      shared.largeWorkMs += Math.min(sum.uncappedLargeWorkMs, bulkThreadCount * largeLimitMs / 4.0);
    }
    Map<Long, NodeLoad.Backlog> backlogsByFlow = new TreeMap<>();
    NodeLoad.Backlog sharedBacklog = createBacklog(shared, bulkThreadCount);
    sumsByFlow.entrySet().stream()
        .filter(entry -> entry.getValue().smallCount > 1 || entry.getValue().largeWorkMs > 0)
        .map(
            entry ->
                Map.entry(
                    entry.getKey(),
                    createBacklog(
                        entry.getValue(),
                        FlowKeys.isSimpleFlow(entry.getKey()) ? threadCount : bulkThreadCount)))
        .sorted(
            Comparator.comparingLong(
                entry -> -(16 * entry.getValue().smallMs() + entry.getValue().largeMs())))
        .limit(MAX_PUBLISHED_FLOW_COUNT)
        .forEach(entry -> backlogsByFlow.put(entry.getKey(), entry.getValue()));
    return new NodeLoad(
        sharedBacklog,
        backlogsByFlow,
        complexUsage.getThreadCount()
            > MorselScheduler.getBulkThreadLimit(threadCount, threadCount),
        computeToleranceMs());
  }

  /** A cold node is slow at the usual rate of queries, whereas an overload brings many more. */
  private long computeToleranceMs() {
    return tasks.size() > MAX_COLD_TASKS_PER_THREAD * threadCount
        ? 0
        : COLD_TOLERANCE_MS * Math.max(0, coldThreadMs.get()) / (COLD_MS_PER_THREAD * threadCount);
  }

  private NodeLoad.Backlog createBacklog(BacklogSum sum, int bulkThreadCount) {
    return new NodeLoad.Backlog(
        Math.max((long) sum.smallWorkMs / threadCount, sum.measuredWaitMs),
        (long) sum.largeWorkMs / bulkThreadCount);
  }

  /** One flow can take only half of a queue's slots. */
  private void addQueue(QueryClass queryClass, int slotsPerFlow) {
    queuesByClass.put(queryClass, new AdmissionQueue(2 * slotsPerFlow, slotsPerFlow));
  }
}
