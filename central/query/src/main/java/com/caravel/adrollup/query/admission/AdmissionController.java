package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A replica's admission queues, one per {@link QueryClass}. Confined to the event loop, except for
 * the selection of priorities.
 */
public final class AdmissionController {
  /** The number of one flow's tasks, or of waiting flows, that is a backlog. */
  private static final int BACKLOG_SIZE = 8;

  /**
   * One large task keeps all threads busy, so this many queries beyond a flow's slots are a
   * backlog.
   */
  private static final int LARGE_BACKLOG_SIZE = 2;

  /** A backlog's size fluctuates, so its tasks keep the low priority for this long. */
  private static final long LOW_PRIORITY_DURATION_MS = 1_000;

  /** A query of this cost takes 3 s on the third of the cores that is idle at peak load. */
  private static final long SPARE_COST_MICROS_PER_THREAD = 1_000_000;

  private static final int SPARE_SLOTS_PER_FLOW = 2;
  private static final int ARCHIVE_SLOTS_PER_FLOW = 4;

  private static final long MAX_BACKGROUND_DELAY_MS = 600_000;
  private static final long WARM_UP_LOAD_MS = 1_000;

  /** One flow's tasks of one class. */
  private record Flow(QueryClass queryClass, long flowKey) {}

  private final NodeEnvironment environment;
  private final int threadCount;
  private final Map<QueryClass, AdmissionQueue> queuesByClass = new EnumMap<>(QueryClass.class);
  private final Map<Flow, Long> backlogEndMsByFlow = new ConcurrentHashMap<>();
  private final Map<Long, Integer> largeQueryCountByFlow = new ConcurrentHashMap<>();
  private final Map<Long, Integer> complexQueryCountByFlow = new ConcurrentHashMap<>();
  private final int largeSlotsPerFlow;
  private volatile long overloadEndMs = Long.MIN_VALUE;
  private boolean warmingUp;

  public AdmissionController(NodeEnvironment environment) {
    this.environment = environment;
    threadCount = environment.loop().getParallelism(WorkerPool.QUERY);
    LongSupplier maxDelayMs = () -> environment.settings().getMillis(QuerySettings.MAX_QUEUE_DELAY);
    LongSupplier maxLargeDelayMs =
        () -> environment.settings().getMillis(QuerySettings.MAX_LARGE_QUEUE_DELAY);
    addQueue(QueryClass.PLANNING, threadCount, 1, maxDelayMs);
    addQueue(QueryClass.SMALL, threadCount, 1, maxDelayMs);
    // A large scan runs on all threads. A few slots let shorter ones overtake it.
    largeSlotsPerFlow = Math.ceilDiv(threadCount, 8);
    addQueue(QueryClass.LARGE, largeSlotsPerFlow, 1, maxLargeDelayMs);
    addQueue(QueryClass.SPARE, SPARE_SLOTS_PER_FLOW, threadCount, maxLargeDelayMs);
    addQueue(QueryClass.ARCHIVE, ARCHIVE_SLOTS_PER_FLOW, 1, maxLargeDelayMs);
    addQueue(QueryClass.BACKGROUND, 1, 1, () -> MAX_BACKGROUND_DELAY_MS);
  }

  /** Returns the priority of a coordinator's work for {@code flowKey}, whose class is unknown. */
  public Priority selectPriority(long flowKey) {
    return hasBacklog(QueryClass.SMALL, flowKey) || hasBacklog(QueryClass.LARGE, flowKey)
        ? Priority.LOW
        : Priority.NORMAL;
  }

  /**
   * Returns the priority of planning, which evaluates a complex query's filters on whole
   * dictionaries.
   */
  public Priority selectPlanningPriority(long flowKey) {
    return !FlowKeys.isSimpleFlow(flowKey) && hasBacklog(QueryClass.SMALL, flowKey)
        ? Priority.LOW
        : Priority.NORMAL;
  }

  /** Lowers the priority of all tasks for a second, so that refusals find an idle core. */
  public void recordOverload() {
    overloadEndMs = environment.clock().getMonotonicMs() + LOW_PRIORITY_DURATION_MS;
  }

  /** Estimates how much the present tasks would delay a small query of another flow. */
  public long estimateLoadMs() {
    long maxCostMicros = getLargeCostMicros();
    long costMicros =
        Stream.of(QueryClass.SMALL, QueryClass.LARGE, QueryClass.SPARE)
            .mapToLong(
                queryClass -> getQueue(queryClass).estimateCompetingCostMicros(maxCostMicros))
            .sum();
    return costMicros / 1_000 / threadCount + (warmingUp ? WARM_UP_LOAD_MS : 0);
  }

  /** While set, the load estimate makes coordinators prefer other replicas. Nothing is refused. */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  public AdmissionQueue getQueue(QueryClass queryClass) {
    return Objects.requireNonNull(queuesByClass.get(queryClass));
  }

  /** Queues a task. The caller must call {@link AdmissionQueue.Ticket#runTask} at once. */
  AdmissionQueue.Ticket enqueueTask(QueryClass queryClass, TaskRequest request) {
    AdmissionQueue.Ticket ticket = getQueue(queryClass).enqueueTask(request);
    updateBacklog(queryClass, request.flowKey());
    return ticket;
  }

  /** Adds {@code change} to the flow's open queries that have had a large task. */
  void countLargeQueries(long flowKey, int change) {
    addCount(largeQueryCountByFlow, flowKey, change);
  }

  /**
   * Adds {@code change} to the flow's open queries, which can have no task between their rounds.
   */
  void countOpenQueries(long flowKey, int change) {
    if (!FlowKeys.isSimpleFlow(flowKey)) {
      addCount(complexQueryCountByFlow, flowKey, change);
    }
  }

  private static void addCount(Map<Long, Integer> countByFlow, long flowKey, int change) {
    countByFlow.merge(flowKey, change, (count, added) -> count + added == 0 ? null : count + added);
  }

  /** Starts or extends the flow's backlog if it has too many tasks now. */
  void updateBacklog(QueryClass queryClass, long flowKey) {
    long nowMs = environment.clock().getMonotonicMs();
    backlogEndMsByFlow.values().removeIf(endMs -> endMs <= nowMs);
    AdmissionQueue smallQueue = getQueue(QueryClass.SMALL);
    // Small tasks count toward the backlog of larger ones, but not the reverse.
    int taskCount =
        smallQueue.getTaskCount(flowKey)
            + (FlowKeys.isSimpleFlow(flowKey)
                ? 0
                : getQueue(QueryClass.PLANNING).getTaskCount(flowKey))
            + (queryClass.isLarge() ? getQueue(queryClass).getTaskCount(flowKey) : 0);
    if (taskCount >= BACKLOG_SIZE) {
      backlogEndMsByFlow.put(new Flow(queryClass, flowKey), nowMs + LOW_PRIORITY_DURATION_MS);
    }
    if (smallQueue.getWaitingFlowCount() >= BACKLOG_SIZE) {
      recordOverload();
    }
  }

  /**
   * Returns whether the flow or the whole node has a backlog. A backlog keeps every core busy, and
   * at the normal priority it would delay ingest, refusals and other flows at each thread handoff.
   */
  boolean hasBacklog(QueryClass queryClass, long flowKey) {
    long nowMs = environment.clock().getMonotonicMs();
    return nowMs < overloadEndMs
        || complexQueryCountByFlow.getOrDefault(flowKey, 0) >= BACKLOG_SIZE
        || (queryClass == QueryClass.LARGE
            && largeQueryCountByFlow.getOrDefault(flowKey, 0)
                >= largeSlotsPerFlow + LARGE_BACKLOG_SIZE)
        || nowMs < backlogEndMsByFlow.getOrDefault(new Flow(queryClass, flowKey), Long.MIN_VALUE);
  }

  /** Returns {@code large_query_cost}. Thread-safe. */
  public long getLargeCostMicros() {
    return 1_000 * environment.settings().getMillis(QuerySettings.LARGE_QUERY_COST);
  }

  /**
   * Returns the age from which a small query has the normal priority, and may use any free slot. A
   * node's overload would otherwise starve it. One flow's flood stays confined. Thread-safe.
   */
  long getOverdueAgeMs() {
    return environment.clock().getMonotonicMs() < overloadEndMs
        ? environment.settings().getMillis(QuerySettings.MAX_QUEUE_DELAY) / 2
        : Long.MAX_VALUE;
  }

  long getSpareCostMicros() {
    return SPARE_COST_MICROS_PER_THREAD * threadCount;
  }

  /** One flow can keep every thread busy, but can take only half of a queue's slots. */
  private void addQueue(
      QueryClass queryClass, int slotsPerFlow, int threadsPerTask, LongSupplier maxDelayMs) {
    queuesByClass.put(
        queryClass,
        new AdmissionQueue(
            environment.clock(),
            2 * slotsPerFlow,
            slotsPerFlow,
            threadsPerTask,
            maxDelayMs,
            queryClass == QueryClass.SMALL ? this::getOverdueAgeMs : () -> Long.MAX_VALUE));
  }
}
