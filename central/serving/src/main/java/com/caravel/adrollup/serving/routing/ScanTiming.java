package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.transport.Clock;

/** The progress of the scans of one round, which can be compared. Confined to the event loop. */
final class ScanTiming {
  /** A scan that takes this many times as long as three quarters of its round is late. */
  private static final int STRAGGLER_FACTOR = 2;

  private static final long STRAGGLER_MARGIN_MS = 50;

  /** In a smaller round, the reference could be the slow scan. */
  private static final int MIN_COMPARED_SCAN_COUNT = 4;

  /** Without others to compare with, a scan is late after this time. */
  private static final long LONE_SCAN_DELAY_MS = 150;

  private final Clock clock;
  private final long startTimeMs;
  private int scanCount;
  private int answerCount;
  private long referenceMs = -1;

  ScanTiming(Clock clock) {
    this.clock = clock;
    startTimeMs = clock.getMonotonicMs();
  }

  void addScan() {
    scanCount++;
  }

  void recordAnswer() {
    if (++answerCount == scanCount * 3 / 4) {
      referenceMs = clock.getMonotonicMs() - startTimeMs;
    }
  }

  /** Returns whether a scan without an answer is far behind the others. */
  boolean isLate() {
    long ageMs = clock.getMonotonicMs() - startTimeMs;
    return scanCount < MIN_COMPARED_SCAN_COUNT
        ? ageMs > LONE_SCAN_DELAY_MS
        : referenceMs >= 0 && ageMs > STRAGGLER_FACTOR * referenceMs + STRAGGLER_MARGIN_MS;
  }
}
