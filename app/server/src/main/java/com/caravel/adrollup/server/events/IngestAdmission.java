package com.caravel.adrollup.server.events;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Clock;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the memory of request bodies, and the time that they wait for a parser. Thread-safe.
 *
 * <p>Memory is reserved as bytes arrive, not by Content-Length, so a slow client holds only what it
 * has sent. The oldest request may exceed the limit, so that large requests cannot all fail each
 * other.
 */
final class IngestAdmission {
  private static final long RETRY_AFTER_MS = 1_000;
  private static final int AVERAGED_REQUEST_COUNT = 128;

  private final Clock clock;
  private final long maxBytes;
  private final SequencedSet<Permit> permits = new LinkedHashSet<>();
  private final SequencedMap<Permit, Long> queueTimesMs = new LinkedHashMap<>();
  private long reservedBytes;
  private long lastStartMs = Long.MIN_VALUE;

  /** A moving average of the time for which a request is at the head of the parser queue. */
  private double meanIntervalMs;

  /** The share of one admitted request. */
  final class Permit implements AutoCloseable {
    private long ownBytes;

    /** Reserves memory, or throws {@code ingest_overloaded}. */
    void reserveBytes(long byteCount) {
      synchronized (IngestAdmission.this) {
        if (!equals(permits.getFirst())) {
          checkMemory(byteCount);
        }
        ownBytes += byteCount;
        reservedBytes += byteCount;
      }
    }

    void enterQueue() {
      synchronized (IngestAdmission.this) {
        queueTimesMs.put(this, clock.getMonotonicMs());
      }
    }

    void leaveQueue() {
      synchronized (IngestAdmission.this) {
        long nowMs = clock.getMonotonicMs();
        long intervalMs =
            nowMs - Math.max(lastStartMs, Objects.requireNonNull(queueTimesMs.remove(this)));
        meanIntervalMs += (intervalMs - meanIntervalMs) / AVERAGED_REQUEST_COUNT;
        lastStartMs = nowMs;
      }
    }

    @Override
    public void close() {
      synchronized (IngestAdmission.this) {
        queueTimesMs.remove(this);
        if (permits.remove(this)) {
          reservedBytes -= ownBytes;
        }
      }
    }
  }

  IngestAdmission(Clock clock, long maxBytes) {
    this.clock = clock;
    this.maxBytes = maxBytes;
  }

  /** Admits a request before its body is read, or throws {@code ingest_overloaded}. */
  synchronized Permit admitRequest(long declaredBytes, long maxQueueDelayMs) {
    long queueDelayMs = getQueueDelayMs();
    if (queueDelayMs > maxQueueDelayMs) {
      throw createRefusal(
          "A request would wait %d ms for a parser, above ingest_max_queue_delay=%dms"
              .formatted(queueDelayMs, maxQueueDelayMs));
    }
    if (!permits.isEmpty()) {
      checkMemory(declaredBytes);
    }
    Permit permit = new Permit();
    permits.add(permit);
    return permit;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /**
   * Returns the predicted wait of a new request. The oldest request's wait is only a lower bound,
   * because under overload the queue grows faster than it ages.
   */
  synchronized long getQueueDelayMs() {
    return queueTimesMs.isEmpty()
        ? 0
        : Math.max(
            (long) (queueTimesMs.size() * meanIntervalMs),
            clock.getMonotonicMs() - queueTimesMs.sequencedValues().getFirst());
  }

  private void checkMemory(long additionalBytes) {
    if (reservedBytes + additionalBytes > maxBytes) {
      throw createRefusal(
          "The node buffers %d bytes of requests, and its limit is %d"
              .formatted(reservedBytes, maxBytes));
    }
  }

  private static ServiceException createRefusal(String detail) {
    return ServiceException.overloaded("ingest_overloaded", detail, RETRY_AFTER_MS);
  }
}
