package com.caravel.adrollup.transport.netty;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The unsent bytes of all connections. While they exceed the limit, only a connection with a short
 * queue takes a message, so stalled peers neither fill the heap nor block the others. Thread-safe.
 */
public final class QueueBudget {
  private static final long SHORT_QUEUE_BYTES = 1 << 20;

  private final long maxBytes;
  private final AtomicLong byteCount = new AtomicLong();

  QueueBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether a connection that has queuedBytes may take another message. */
  boolean admitsMessage(long queuedBytes) {
    return queuedBytes < SHORT_QUEUE_BYTES || byteCount.get() < maxBytes;
  }

  void addBytes(long addedBytes) {
    byteCount.addAndGet(addedBytes);
  }
}
