package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.transport.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the replicas' backlog does not show: this coordinator's event loop, and its merges.
 * It decides on the request's thread, because an overloaded loop would be an unbounded queue ahead
 * of admission. Thread-safe.
 */
final class ConcurrencyLimiter {
  private static final int MAX_QUERIES = 4_096;
  private static final int MAX_QUERIES_PER_FLOW = 1_024;

  /** A query that has run for this long is a slow one. */
  private static final long SLOW_QUERY_MS = 1_000;

  /** A running query. If {@code smallOnly}, its flow has too many slow queries. */
  record Permit(long id, long flowKey, boolean smallOnly) {}

  private static final class Flow {
    /** The queries that are slow only under load, oldest first. */
    final Map<Long, Long> startTimeMsById = new LinkedHashMap<>();

    int runningCount;
    long lastRefusalMs = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final int maxSlowCount;
  private final Map<Long, Flow> flowsByKey = new HashMap<>();
  private final LoopBacklog loopBacklog = new LoopBacklog();

  // The running queries that are slow only under load.
  private int simpleCount;
  private int complexCount;

  private int runningCount;
  private long nextId;

  /** Creates a limiter that lets each flow have {@code maxSlowCount} slow queries. */
  ConcurrencyLimiter(Clock clock, int maxSlowCount) {
    this.clock = clock;
    this.maxSlowCount = maxSlowCount;
  }

  /**
   * Counts a query of {@code flowKey} as running and as waiting for the loop, or returns null.
   *
   * @param mayIdle whether the query may be slow without load, as when it waits for a watermark
   */
  synchronized @Nullable Permit tryAcquire(long flowKey, boolean mayIdle) {
    long nowMs = clock.getMonotonicMs();
    Flow flow = flowsByKey.getOrDefault(flowKey, new Flow());
    boolean smallOnly =
        !mayIdle
            && flow.startTimeMsById.values().stream()
                .skip(maxSlowCount - 1L)
                .limit(1)
                .anyMatch(startTimeMs -> nowMs - startTimeMs > SLOW_QUERY_MS);
    if (isFull(flow)
        || (smallOnly && !FlowKeys.isSimpleFlow(flowKey))
        || loopBacklog.isStalled(nowMs)
        || (!mayIdle && loopBacklog.isCongested(nowMs) && exceedsCongestionLimit(flowKey, flow))) {
      flow.lastRefusalMs = nowMs;
      return null;
    }
    return addPermit(flowKey, flow, smallOnly, mayIdle);
  }

  /** Works like {@link #tryAcquire}, with only the limits on the number of running queries. */
  synchronized @Nullable Permit tryAcquireDespiteLoad(long flowKey) {
    Flow flow = flowsByKey.getOrDefault(flowKey, new Flow());
    return isFull(flow) ? null : addPermit(flowKey, flow, false, /* mayIdle= */ true);
  }

  private boolean isFull(Flow flow) {
    return runningCount >= MAX_QUERIES || flow.runningCount >= MAX_QUERIES_PER_FLOW;
  }

  private Permit addPermit(long flowKey, Flow flow, boolean smallOnly, boolean mayIdle) {
    long nowMs = clock.getMonotonicMs();
    Permit permit = new Permit(nextId++, flowKey, smallOnly);
    flowsByKey.put(flowKey, flow);
    if (!mayIdle) {
      flow.startTimeMsById.put(permit.id(), nowMs);
      addRunningQueries(flowKey, 1);
    }
    loopBacklog.recordArrival(permit.id(), nowMs);
    flow.runningCount++;
    runningCount++;
    return permit;
  }

  /** Records that the query has reached the event loop. */
  synchronized void recordStart(Permit permit) {
    loopBacklog.recordStart(permit.id(), clock.getMonotonicMs());
  }

  /** Returns whether a query of the running query's flow was refused within {@code durationMs}. */
  synchronized boolean hasRefusedWithin(Permit permit, long durationMs) {
    Flow flow = flowsByKey.get(permit.flowKey());
    return flow != null && flow.lastRefusalMs >= clock.getMonotonicMs() - durationMs;
  }

  synchronized void release(Permit permit, QueryOutcome outcome) {
    runningCount--;
    Flow flow = Objects.requireNonNull(flowsByKey.get(permit.flowKey()));
    if (flow.startTimeMsById.remove(permit.id()) != null) {
      addRunningQueries(permit.flowKey(), -1);
    }
    if (outcome == QueryOutcome.REFUSED) {
      flow.lastRefusalMs = clock.getMonotonicMs();
    }
    if (--flow.runningCount == 0) {
      flowsByKey.remove(permit.flowKey());
    }
  }

  /**
   * Complex queries get half as many permits as simple ones, and one flow half of its kind's. As
   * many again are only for flows that have no query.
   */
  private boolean exceedsCongestionLimit(long flowKey, Flow flow) {
    boolean isSimple = FlowKeys.isSimpleFlow(flowKey);
    int limit = isSimple ? 2 * maxSlowCount : maxSlowCount;
    return (isSimple ? simpleCount : complexCount)
            >= (flow.startTimeMsById.isEmpty() ? 2 * limit : limit)
        || flow.startTimeMsById.size() >= limit / 2;
  }

  private void addRunningQueries(long flowKey, int change) {
    if (FlowKeys.isSimpleFlow(flowKey)) {
      simpleCount += change;
    } else {
      complexCount += change;
    }
  }
}
