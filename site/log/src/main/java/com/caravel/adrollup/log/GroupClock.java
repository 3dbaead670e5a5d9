package com.caravel.adrollup.log;

import com.caravel.adrollup.log.ClockReading.Agreement;
import com.caravel.adrollup.transport.Clock;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares this node's wall clock with its peers'. A peer's last reported time advances with this
 * node's monotonic clock, so a jump of the own wall clock shows at once. Thread-safe.
 */
final class GroupClock {
  /**
   * Well above the age of a response, and well below the allowance that sites add to max_lateness.
   */
  private static final long MAX_DIFFERENCE_MS = 60_000;

  private final Clock clock;
  // Each peer's wall time minus this node's monotonic time.
  private final Map<String, Long> offsetsMsByPeer = new ConcurrentHashMap<>();

  GroupClock(Clock clock) {
    this.clock = clock;
  }

  /** Records the wall time in the response to a request that was sent at requestMonotonicMs. */
  void recordPeerTime(String peerName, long peerWallTimeMs, long requestMonotonicMs) {
    long monotonicMs = clock.getMonotonicMs();
    // After a pause of this process, the age of the response is unknown.
    if (monotonicMs - requestMonotonicMs <= MAX_DIFFERENCE_MS / 2) {
      offsetsMsByPeer.put(peerName, peerWallTimeMs - monotonicMs);
    }
  }

  ClockReading readClock() {
    long wallTimeMs = clock.getWallTimeMs();
    long monotonicMs = clock.getMonotonicMs();
    LongSummaryStatistics peerTimesMs = new LongSummaryStatistics();
    int agreeingCount = 0;
    for (long offsetMs : offsetsMsByPeer.values()) {
      peerTimesMs.accept(monotonicMs + offsetMs);
      agreeingCount += Math.abs(monotonicMs + offsetMs - wallTimeMs) <= MAX_DIFFERENCE_MS ? 1 : 0;
    }
    if (agreeingCount > 0) {
      return new ClockReading(
          wallTimeMs, wallTimeMs, agreeingCount == 1 ? Agreement.CONFIRMED : Agreement.UNANIMOUS);
    } else if (peerTimesMs.getCount() < 2) {
      return new ClockReading(wallTimeMs, wallTimeMs, Agreement.UNCONFIRMED);
    }
    return new ClockReading(
        wallTimeMs,
        Math.clamp(wallTimeMs, peerTimesMs.getMin(), peerTimesMs.getMax()),
        peerTimesMs.getMax() - peerTimesMs.getMin() <= MAX_DIFFERENCE_MS
            ? Agreement.WRONG
            : Agreement.UNCONFIRMED);
  }
}
