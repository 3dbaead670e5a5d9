package com.caravel.adrollup.log;

import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Iterator;

/** Verifies every segment in turn, at {@code log_scrub_rate}, for as long as the node runs. */
final class LogScrubber {
  // Recovery does not read sealed files, so the first pass starts early.
  private static final long MAX_INITIAL_DELAY_MS = 5_000;

  private final NodeEnvironment environment;
  private final LogStore store;
  private final LogReader reader;

  LogScrubber(NodeEnvironment environment, LogStore store, LogReader reader) {
    this.environment = environment;
    this.store = store;
    this.reader = reader;
  }

  void start() {
    schedulePass(
        Math.min(
            MAX_INITIAL_DELAY_MS, environment.settings().getMillis(LogSettings.SCRUB_INTERVAL)));
  }

  /** Returns the time that reading segment takes at {@code log_scrub_rate}. */
  static long computeDelayMs(NodeEnvironment environment, Segment segment) {
    return segment.sizeBytes()
        * 1_000
        / Math.max(1, environment.settings().get(LogSettings.SCRUB_RATE));
  }

  private void schedulePass(long delayMs) {
    environment.loop().schedule(delayMs, () -> verifyNextSegment(store.listSegments().iterator()));
  }

  private void verifyNextSegment(Iterator<Segment> segments) {
    if (!segments.hasNext()) {
      schedulePass(environment.settings().getMillis(LogSettings.SCRUB_INTERVAL));
      return;
    }
    Segment segment = segments.next();
    long delayMs = computeDelayMs(environment, segment);
    EventLoop loop = environment.loop();
    loop.haltOnFailure(
        reader
            .verifySegment(segment)
            .thenRun(() -> loop.schedule(delayMs, () -> verifyNextSegment(segments))));
  }
}
