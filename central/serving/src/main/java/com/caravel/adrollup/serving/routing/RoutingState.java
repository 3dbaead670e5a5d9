package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.transport.Clock;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What this coordinator has recently seen fail, so that not every report repeats the attempt. It
 * affects only speed. Confined to the event loop.
 */
final class RoutingState {
  private static final long MEMORY_MS = 5_000;

  /** A table's claim that the shards did not confirm. */
  private record Claim(long advertiser, TableSpan span) {}

  private final Clock clock;

  /** Each map is in ascending order of its times. */
  private final SequencedMap<Claim, Long> failureTimesByClaim = new LinkedHashMap<>();

  private final SequencedMap<String, Long> failureTimesByNode = new LinkedHashMap<>();

  private long restartCount;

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

  void recordUnconfirmed(long advertiser, TableSpan span) {
    failureTimesByClaim.putLast(new Claim(advertiser, span), clock.getMonotonicMs());
  }

  boolean wasUnconfirmed(long advertiser, TableSpan span) {
    return hasRecentFailure(failureTimesByClaim, new Claim(advertiser, span));
  }

  void recordSilence(String nodeName) {
    failureTimesByNode.putLast(nodeName, clock.getMonotonicMs());
  }

  boolean wasSilent(String nodeName) {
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
