package com.caravel.adrollup.mirror;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Sizes the backlog's window of outstanding bytes from the highest recent delivery rate, as BBR
 * does. The window is what the link has been seen to deliver within a target delay, so it grows
 * several times per round trip on an empty link, and queues no more than that delay on a full one.
 * TCP alone would fill the link's queue, and fresh batches would wait behind it.
 *
 * <p>If a fetch takes longer than the target delay for another reason, such as a busy machine, that
 * rule would shrink the window in every round trip, down to one batch. So the target is at least
 * twice the time of a fetch that has the lane to itself.
 */
final class BacklogPacer {
  private static final long MIN_WINDOW_BYTES = 32 << 10;
  private static final long INITIAL_WINDOW_BYTES = 64 << 10;
  private static final long MAX_WINDOW_BYTES = 256 << 20;

  /** A rate limiter lets short bursts pass, so a shorter sample can overstate the rate. */
  private static final long MIN_SAMPLE_DURATION_MS = 75;

  /** The age at which a sample yields to a lower one. */
  private static final long SAMPLE_LIFETIME_MS = 1_000;

  /** The time without a sample after which the link's rate is unknown again. */
  private static final long IDLE_TIMEOUT_MS = 10_000;

  /** The target delay is at most this multiple of the configured one. */
  private static final int MAX_TARGET_FACTOR = 4;

  /** The base delay falls by this fraction of its distance from a shorter fetch, as a divisor. */
  private static final int BASE_DELAY_DECAY_DIVISOR = 8;

  private record Sample(long timeMs, double bytesPerMs) {}

  /** A sliding-window maximum: times increase and rates decrease. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private long baseDelayMs;

  long getTargetDelayMs(long configuredMs) {
    return Math.clamp(2 * baseDelayMs, configuredMs, MAX_TARGET_FACTOR * configuredMs);
  }

  long getWindowBytes(long nowMs, long configuredDelayMs) {
    if (samples.isEmpty() || nowMs - samples.getLast().timeMs() > IDLE_TIMEOUT_MS) {
      return INITIAL_WINDOW_BYTES;
    }
    return Math.clamp(
        (long) (samples.getFirst().bytesPerMs() * getTargetDelayMs(configuredDelayMs)),
        MIN_WINDOW_BYTES,
        MAX_WINDOW_BYTES);
  }

  /**
   * Records the duration of a fetch that started behind queuedBytes of the lane's other fetches.
   */
  void recordDelay(long queuedBytes, long durationMs) {
    if (queuedBytes < MIN_WINDOW_BYTES / 2) {
      baseDelayMs = (baseDelayMs + durationMs) / 2;
    } else if (durationMs < baseDelayMs) {
      baseDelayMs -= (baseDelayMs - durationMs) / BASE_DELAY_DECAY_DIVISOR;
    }
  }

  /**
   * Records that the lane received byteCount bytes during a fetch of durationMs, which just ended.
   */
  void recordDelivery(long nowMs, long byteCount, long durationMs) {
    double bytesPerMs = (double) byteCount / Math.max(MIN_SAMPLE_DURATION_MS, durationMs);
    samples.removeIf(
        sample ->
            sample.bytesPerMs() <= bytesPerMs || nowMs - sample.timeMs() > SAMPLE_LIFETIME_MS);
    samples.add(new Sample(nowMs, bytesPerMs));
  }
}
