package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.transport.Clock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What this coordinator has recently seen fail, so that not every report repeats the attempt. It
 * affects only speed. Confined to the event loop.
 */
final class RoutingState {
  private static final long MEMORY_MS = 5_000;

  /** Reports negotiate their tables for this long after digests have differed. */
  private static final long MISMATCH_MEMORY_MS = 60_000;

  private final Clock clock;

  /** Each map is in ascending order of its times. */
  private final SequencedMap<Long, Long> failureTimesByDay = new LinkedHashMap<>();

  private final SequencedMap<String, Long> failureTimesByNode = new LinkedHashMap<>();

  private long restartCount;
  private long skipCount;
  private long mismatchEndMs = Long.MIN_VALUE;

  RoutingState(Clock clock) {
    this.clock = clock;
  }

  /** Returns how often a report has started again because it could not use a table. */
  long getRestartCount() {
    return restartCount;
  }

  void countRestart() {
    restartCount++;
  }

  /** Returns how often a report has called no shard. */
  long getSkipCount() {
    return skipCount;
  }

  void countSkip() {
    skipCount++;
  }

  void recordMismatch() {
    mismatchEndMs = clock.getMonotonicMs() + MISMATCH_MEMORY_MS;
  }

  boolean hasRecentMismatch() {
    return clock.getMonotonicMs() < mismatchEndMs;
  }

  /** Records that a report of several advertisers, which does not negotiate, should skip a day. */
  void recordUnconfirmed(long dayStartMs) {
    failureTimesByDay.putLast(dayStartMs, clock.getMonotonicMs());
  }

  boolean wasUnconfirmed(long dayStartMs) {
    return hasRecentFailure(failureTimesByDay, dayStartMs);
  }

  void recordTimeout(String nodeName) {
    failureTimesByNode.putLast(nodeName, clock.getMonotonicMs());
  }

  boolean wasUnresponsive(String nodeName) {
    return hasRecentFailure(failureTimesByNode, nodeName);
  }

  private <K> boolean hasRecentFailure(SequencedMap<K, Long> failureTimesByKey, K key) {
    while (!failureTimesByKey.isEmpty()
        && failureTimesByKey.firstEntry().getValue() < clock.getMonotonicMs() - MEMORY_MS) {
      failureTimesByKey.pollFirstEntry();
    }
    return failureTimesByKey.containsKey(key);
  }
}
