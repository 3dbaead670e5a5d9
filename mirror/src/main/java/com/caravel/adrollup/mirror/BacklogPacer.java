package com.caravel.adrollup.mirror;

/**
 * Sizes the backlog's window of outstanding bytes by the delay that other traffic experiences, as
 * LEDBAT does. TCP alone would fill the link's queue, and fresh batches would wait behind it.
 */
final class BacklogPacer {
  /** The backlog's guaranteed share: this many bytes per round trip. */
  static final long MIN_WINDOW_BYTES = 32 << 10;

  private static final long INITIAL_WINDOW_BYTES = 64 << 10;
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long nextDecreaseMs;
  private double growthRate = 1;

  long getWindowBytes() {
    return windowBytes;
  }

  /** Records the current delay of the other lanes, and the delay that they tolerate. */
  void recordDelay(long nowMs, long delayMs, long maxDelayMs) {
    double headroom = Math.max(0, 1 - (double) delayMs / Math.max(1, maxDelayMs));
    growthRate = Math.min(1, 2 * headroom * headroom);
    if (delayMs > maxDelayMs && nowMs >= nextDecreaseMs) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes * maxDelayMs / delayMs * 7 / 8);
      // The queue drains within one delay, and a measurement takes another.
      nextDecreaseMs = nowMs + 2 * delayMs;
    }
  }

  /** Records a fetch that completed while the window limited the backlog. */
  void recordTransfer(long byteCount) {
    windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + (long) (growthRate * byteCount));
  }
}
