package com.caravel.adrollup.query.session;

import com.caravel.adrollup.transport.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The latest few advertisers that were seen with concurrent queries. Confined to the event loop.
 */
final class BusyFlows {
  private static final int MAX_FLOW_COUNT = 16;
  private static final long LIFETIME_MS = 5_000;

  private final Clock clock;
  private final SequencedMap<Long, Long> expiryMsByFlow = new LinkedHashMap<>();

  BusyFlows(Clock clock) {
    this.clock = clock;
  }

  void addFlow(long flowKey) {
    expiryMsByFlow.putLast(flowKey, clock.getMonotonicMs() + LIFETIME_MS);
    if (expiryMsByFlow.size() > MAX_FLOW_COUNT) {
      expiryMsByFlow.pollFirstEntry();
    }
  }

  List<Long> listFlows() {
    long nowMs = clock.getMonotonicMs();
    expiryMsByFlow.values().removeIf(expiryMs -> expiryMs <= nowMs);
    return List.copyOf(expiryMsByFlow.keySet());
  }
}
