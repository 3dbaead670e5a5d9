package com.caravel.adrollup.cli.local.link;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of the link of a site or zone, whose connections share its bandwidth. Thread-safe.
 */
final class LinkDirection {
  // Unused bandwidth carries over for this long, which compensates for late wake-ups.
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final AtomicLong byteCount = new AtomicLong();
  private LinkConditions conditions = LinkConditions.UNRESTRICTED;
  private long idleAtNanos = System.nanoTime();

  synchronized void setConditions(LinkConditions conditions) {
    this.conditions = conditions;
    notifyAll();
  }

  synchronized LinkConditions getConditions() {
    return conditions;
  }

  long getByteCount() {
    return byteCount.get();
  }

  void addBytes(int length) {
    byteCount.addAndGet(length);
  }

  synchronized void waitUntilHealed() throws InterruptedException {
    while (conditions.cut()) {
      wait();
    }
  }

  /** Returns the nanoseconds until length more bytes have been transmitted. */
  synchronized long reserveBandwidth(int length) {
    if (conditions.bytesPerSecond() == 0) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    idleAtNanos =
        Math.max(idleAtNanos, nowNanos - BURST_NANOS)
            + TimeUnit.SECONDS.toNanos(length) / conditions.bytesPerSecond();
    return idleAtNanos - nowNanos;
  }
}
