package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.transport.Clock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the queries that one coordinator runs, in total and per advertiser. It decides on the
 * request's thread, because an overloaded event loop would be an unbounded queue ahead of
 * admission. Thread-safe.
 */
final class ConcurrencyLimiter {
  private static final int MAX_QUERIES = 4_096;
  private static final int MAX_QUERIES_PER_ADVERTISER = 1_024;
  private static final int MIN_ADVERTISER_LIMIT = 8;
  private static final int MIN_NODE_LIMIT = 16;

  /** The small queries that an advertiser may run beyond its limit, which large ones can fill. */
  private static final int MAX_SMALL_ONLY_QUERIES = 8;

  /** An older query is a large one, which has its own queue and must not displace small ones. */
  private static final long MAX_FIRST_QUERY_AGE_MS = 1_000;

  /**
   * A running query. {@code excessCount} counts its advertiser's queries beyond the limit, or is 0
   * if it is not one.
   */
  record Permit(long id, long flowKey, int excessCount) {}

  private static final class AdvertiserState {
    final AdaptiveLimit limit = new AdaptiveLimit(MIN_ADVERTISER_LIMIT);
    int runningCount;
    int smallOnlyCount;
  }

  private final Clock clock;
  private final Map<Long, AdvertiserState> statesByFlow = new HashMap<>();

  /** Counts only queries whose advertiser had no other, so that no single flood can reach it. */
  private final AdaptiveLimit nodeLimit = new AdaptiveLimit(MIN_NODE_LIMIT);

  private int runningCount;
  private long nextId;

  ConcurrencyLimiter(Clock clock) {
    this.clock = clock;
  }

  /**
   * Counts a query of {@code advertiser} as running, or returns null.
   *
   * @param mayIdle whether the query may be slow without load, as when it waits for a watermark
   */
  synchronized @Nullable Permit tryAcquire(@Nullable Long advertiser, boolean mayIdle) {
    long nowMs = clock.getMonotonicMs();
    nodeLimit.removeQueriesBefore(nowMs - MAX_FIRST_QUERY_AGE_MS);
    if (runningCount >= MAX_QUERIES || !nodeLimit.admitsQuery(nowMs)) {
      return null;
    }
    long flowKey = AdmissionController.getFlowKey(advertiser);
    AdvertiserState state = statesByFlow.computeIfAbsent(flowKey, _ -> new AdvertiserState());
    boolean smallOnly = !state.limit.admitsQuery(nowMs);
    if (state.runningCount >= MAX_QUERIES_PER_ADVERTISER
        || (smallOnly && state.smallOnlyCount >= MAX_SMALL_ONLY_QUERIES)) {
      return null;
    }
    Permit permit = new Permit(nextId++, flowKey, smallOnly ? state.smallOnlyCount + 1 : 0);
    if (smallOnly) {
      state.smallOnlyCount++;
    } else if (!mayIdle) {
      state.limit.addQuery(permit.id(), nowMs);
      if (state.runningCount == 0) {
        nodeLimit.addQuery(permit.id(), nowMs);
      }
    }
    state.runningCount++;
    runningCount++;
    return permit;
  }

  /** Returns whether the limit over all advertisers has refused a query within the last second. */
  synchronized boolean isOverloaded() {
    return nodeLimit.isActive(clock.getMonotonicMs());
  }

  synchronized void release(Permit permit, boolean answered) {
    long nowMs = clock.getMonotonicMs();
    runningCount--;
    nodeLimit.removeQuery(permit.id(), nowMs, answered);
    statesByFlow.computeIfPresent(
        permit.flowKey(),
        (_, state) -> {
          state.limit.removeQuery(permit.id(), nowMs, answered);
          state.smallOnlyCount -= permit.excessCount() > 0 ? 1 : 0;
          return --state.runningCount == 0 ? null : state;
        });
  }
}
