package com.caravel.adrollup.query.admission;

/**
 * A task's request for a slot.
 *
 * @param flowKey the result of {@link FlowKeys#getFlowKey}
 * @param costMicros the estimated thread time
 * @param arrivalTimeMs the monotonic time at which the task's query reached this node
 */
public record TaskRequest(long flowKey, long costMicros, long arrivalTimeMs) {
  /** Bounds the time for which cheaper tasks can overtake a task. */
  private static final long MAX_DEFERRAL_MS = 5_000;

  /**
   * Returns the position among its flow's tasks. Cheap tasks come first, and so do later rounds of
   * an old query, which holds memory.
   */
  long getRank() {
    return arrivalTimeMs + Math.min(costMicros / 1_000, MAX_DEFERRAL_MS);
  }
}
