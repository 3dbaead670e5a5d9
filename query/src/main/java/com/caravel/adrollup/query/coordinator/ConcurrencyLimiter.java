package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.transport.Clock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the queries that one coordinator runs, in total and per advertiser. When the replicas
 * refuse an advertiser's query, that advertiser's limit briefly drops to the number that it has
 * running, so that the rest of a flood is refused without any message. Confined to the event loop.
 */
final class ConcurrencyLimiter {
  private static final int MAX_QUERIES = 4_096;
  private static final int MAX_QUERIES_PER_ADVERTISER = 1_024;
  private static final long REDUCED_LIMIT_DURATION_MS = 100;

  private static final class AdvertiserState {
    int runningCount;
    int reducedLimit;
    long reducedUntilMs = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final Map<Long, AdvertiserState> statesByFlow = new HashMap<>();
  private int runningCount;

  ConcurrencyLimiter(Clock clock) {
    this.clock = clock;
  }

  /** Counts a query of {@code advertiser} as running, or returns false. */
  boolean tryAcquire(@Nullable Long advertiser) {
    if (runningCount >= MAX_QUERIES) {
      return false;
    }
    AdvertiserState state =
        statesByFlow.computeIfAbsent(
            AdmissionController.getFlowKey(advertiser), _ -> new AdvertiserState());
    if (state.runningCount
        >= (clock.getMonotonicMs() < state.reducedUntilMs
            ? state.reducedLimit
            : MAX_QUERIES_PER_ADVERTISER)) {
      return false;
    }
    state.runningCount++;
    runningCount++;
    return true;
  }

  void release(@Nullable Long advertiser, boolean refusedByReplicas) {
    runningCount--;
    statesByFlow.computeIfPresent(
        AdmissionController.getFlowKey(advertiser),
        (_, state) -> {
          state.runningCount--;
          if (refusedByReplicas) {
            state.reducedLimit = state.runningCount;
            state.reducedUntilMs = clock.getMonotonicMs() + REDUCED_LIMIT_DURATION_MS;
          }
          return state.runningCount == 0 ? null : state;
        });
  }
}
