package com.caravel.adrollup.query.coordinator;

import java.util.LinkedHashMap;

/**
 * A concurrency limit for one flow of queries, which applies only after a backlog: many queries
 * that have been running for long. It then grows with each quick answer, and ends a second after
 * its last refusal. So it refuses neither bursts nor a high rate that is answered quickly. Not
 * thread-safe.
 */
final class AdaptiveLimit {
  /** The product of query count and age that is a backlog: 8 after 500 ms, or 80 after 50 ms. */
  private static final long BACKLOG_QUERY_MS = 4_000;

  private static final long QUICK_ANSWER_MS = 100;
  private static final long LIMIT_DURATION_MS = 1_000;

  private final int minLimit;

  /** The running queries, oldest first. */
  private final LinkedHashMap<Long, Long> startTimeMsById = new LinkedHashMap<>();

  private long limit;
  private long limitEndMs = Long.MIN_VALUE;

  AdaptiveLimit(int minLimit) {
    this.minLimit = minLimit;
  }

  /** Returns whether a query that arrives at {@code nowMs} may start. */
  boolean admitsQuery(long nowMs) {
    if (hasBacklog(nowMs)) {
      limit = minLimit;
    } else if (!isActive(nowMs) || startTimeMsById.size() < limit) {
      return true;
    }
    limitEndMs = nowMs + LIMIT_DURATION_MS;
    return false;
  }

  boolean isActive(long nowMs) {
    return nowMs < limitEndMs;
  }

  void addQuery(long id, long nowMs) {
    startTimeMsById.put(id, nowMs);
  }

  /** Ignores an unknown {@code id}. */
  void removeQuery(long id, long nowMs, boolean answered) {
    Long startTimeMs = startTimeMsById.remove(id);
    if (startTimeMs != null) {
      limit =
          answered && nowMs - startTimeMs < QUICK_ANSWER_MS
              ? limit + 1
              : Math.max(minLimit, limit - 1);
    }
  }

  /** Stops counting the queries that started before {@code timeMs}. */
  void removeQueriesBefore(long timeMs) {
    while (!startTimeMsById.isEmpty() && startTimeMsById.firstEntry().getValue() < timeMs) {
      startTimeMsById.pollFirstEntry();
    }
  }

  /** Skips the oldest queries, because a few long reports are no backlog. */
  private boolean hasBacklog(long nowMs) {
    long startTimeMs =
        startTimeMsById.values().stream().skip(minLimit - 1L).findFirst().orElse(nowMs);
    return (nowMs - startTimeMs) * startTimeMsById.size() > BACKLOG_QUERY_MS;
  }
}
