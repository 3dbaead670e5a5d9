package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A replica's admission queues, one per {@link QueryClass}. Confined to the event loop. */
public final class AdmissionController {
  /** The cost of a task that scans nothing: planning, messages and thread handoffs. */
  private static final long FIXED_COST_MICROS = 500;

  /** The number of one advertiser's tasks, or of waiting advertisers, that is a backlog. */
  private static final int BACKLOG_SIZE = 8;

  /** A backlog's size fluctuates, so its advertiser keeps the low priority for this long. */
  private static final long LOW_PRIORITY_DURATION_MS = 1_000;

  private static final int ARCHIVE_SLOTS_PER_ADVERTISER = 4;
  private static final long ALL_ADVERTISERS = -1;
  private static final long MAX_BACKGROUND_DELAY_MS = 600_000;

  private static final long WARM_UP_LOAD_MS = 1_000;

  private final NodeEnvironment environment;
  private final AdmissionQueue planningQueue;
  private final AdmissionQueue smallQueue;
  private final AdmissionQueue largeQueue;
  private final AdmissionQueue archiveQueue;
  private final AdmissionQueue backgroundQueue;
  private final Map<Long, Long> backlogTimeMsByFlow = new LinkedHashMap<>();
  private long overloadEndMs = Long.MIN_VALUE;
  private boolean warmingUp;

  public AdmissionController(NodeEnvironment environment) {
    this.environment = environment;
    Clock clock = environment.clock();
    int threadCount = environment.loop().getParallelism(WorkerPool.QUERY);
    // One advertiser can keep every thread busy, but can take only half of a queue's slots.
    LongSupplier maxDelayMs = () -> environment.settings().getMillis(QuerySettings.MAX_QUEUE_DELAY);
    planningQueue = new AdmissionQueue(clock, 2 * threadCount, threadCount, maxDelayMs);
    smallQueue = new AdmissionQueue(clock, 2 * threadCount, threadCount, maxDelayMs);
    // A large scan runs on all threads. A few slots let shorter ones overtake it.
    int largeSlotsPerAdvertiser = Math.ceilDiv(threadCount, 8);
    LongSupplier maxLargeDelayMs =
        () -> environment.settings().getMillis(QuerySettings.MAX_LARGE_QUEUE_DELAY);
    largeQueue =
        new AdmissionQueue(
            clock, 2 * largeSlotsPerAdvertiser, largeSlotsPerAdvertiser, maxLargeDelayMs);
    archiveQueue =
        new AdmissionQueue(
            clock, 2 * ARCHIVE_SLOTS_PER_ADVERTISER, ARCHIVE_SLOTS_PER_ADVERTISER, maxLargeDelayMs);
    backgroundQueue = new AdmissionQueue(clock, 1, 1, () -> MAX_BACKGROUND_DELAY_MS);
  }

  public QueryClass classifyTask(long costMicros, boolean background) {
    if (background) {
      return QueryClass.BACKGROUND;
    }
    return costMicros > getLargeCostMicros() ? QueryClass.LARGE : QueryClass.SMALL;
  }

  /** Throws an OVERLOADED error unless a task of {@code advertiser} would start soon enough. */
  public void checkCapacity(QueryClass queryClass, @Nullable Long advertiser) {
    if (queryClass == QueryClass.PLANNING) {
      // Most queries are small, and a refusal before planning costs almost nothing.
      smallQueue.checkCapacity(getFlowKey(advertiser));
    }
    getQueue(queryClass).checkCapacity(getFlowKey(advertiser));
  }

  /** Queues a task. The caller must call {@link AdmissionQueue.Ticket#runTask} at once. */
  public AdmissionQueue.Ticket enqueueTask(
      QueryClass queryClass, @Nullable Long advertiser, long costMicros) {
    return getQueue(queryClass).enqueueTask(getFlowKey(advertiser), FIXED_COST_MICROS + costMicros);
  }

  /**
   * Returns the priority of a task of {@code advertiser} that starts now. A backlog keeps every
   * core busy, and at the normal priority it would delay ingest, refusals and other advertisers at
   * each thread handoff.
   */
  public Priority selectPriority(@Nullable Long advertiser) {
    long flowKey = getFlowKey(advertiser);
    long nowMs = environment.clock().getMonotonicMs();
    backlogTimeMsByFlow.values().removeIf(timeMs -> nowMs - timeMs >= LOW_PRIORITY_DURATION_MS);
    if (smallQueue.getTaskCount(flowKey) + largeQueue.getTaskCount(flowKey) >= BACKLOG_SIZE) {
      backlogTimeMsByFlow.put(flowKey, nowMs);
    }
    return backlogTimeMsByFlow.containsKey(flowKey)
            || nowMs < overloadEndMs
            || smallQueue.getWaitingAdvertiserCount() >= BACKLOG_SIZE
        ? Priority.LOW
        : Priority.NORMAL;
  }

  /** Lowers the priority of all tasks for a second, so that refusals find an idle core. */
  public void recordOverload() {
    overloadEndMs = environment.clock().getMonotonicMs() + LOW_PRIORITY_DURATION_MS;
  }

  /** Returns the key of an advertiser's fair share. Queries over all advertisers have one share. */
  public static long getFlowKey(@Nullable Long advertiser) {
    return advertiser == null ? ALL_ADVERTISERS : advertiser;
  }

  /** Estimates how much the present tasks would delay a small query of another advertiser. */
  public long estimateLoadMs() {
    long maxCostMicros = getLargeCostMicros();
    long costMicros =
        smallQueue.estimateCompetingCostMicros(maxCostMicros)
            + largeQueue.estimateCompetingCostMicros(maxCostMicros);
    return costMicros / 1_000 / environment.loop().getParallelism(WorkerPool.QUERY)
        + (warmingUp ? WARM_UP_LOAD_MS : 0);
  }

  /** While set, the load estimate makes coordinators prefer other replicas. Nothing is refused. */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  private long getLargeCostMicros() {
    return 1_000 * environment.settings().getMillis(QuerySettings.LARGE_QUERY_COST);
  }

  public AdmissionQueue getQueue(QueryClass queryClass) {
    return switch (queryClass) {
      case PLANNING -> planningQueue;
      case SMALL -> smallQueue;
      case LARGE -> largeQueue;
      case ARCHIVE -> archiveQueue;
      case BACKGROUND -> backgroundQueue;
    };
  }
}
