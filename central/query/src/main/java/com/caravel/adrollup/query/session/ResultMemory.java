package com.caravel.adrollup.query.session;

import com.caravel.adrollup.query.admission.AdmissionQueue;
import java.util.LinkedHashMap;
import java.util.Objects;

/**
 * Bounds the shard results that this node's sessions hold while they wait for other shards or
 * rounds. The session that has held results longest is never refused, so one always finishes.
 * Confined to the event loop.
 */
final class ResultMemory {
  /** The limit on running queries bounds the memory of smaller results. */
  private static final long MIN_COUNTED_BYTES = 64 << 10;

  /** A smaller result is counted but never refused, so large queries cannot displace small ones. */
  private static final long MIN_REFUSED_BYTES = 1 << 20;

  private final long capacityBytes;
  private final LinkedHashMap<Object, Long> bytesBySession = new LinkedHashMap<>();
  private long totalBytes;

  ResultMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Adds a result of {@code byteCount} bytes to {@code session}, or throws an OVERLOADED error. */
  void reserveBytes(Object session, long byteCount) {
    if (byteCount < MIN_COUNTED_BYTES) {
      return;
    }
    // A query of many rounds discards most of what it receives, so its share is capped.
    long addedBytes =
        Math.min(byteCount, capacityBytes / 2 - bytesBySession.getOrDefault(session, 0L));
    if (totalBytes + addedBytes > capacityBytes
        && addedBytes >= MIN_REFUSED_BYTES
        && !bytesBySession.firstEntry().getKey().equals(session)) {
      throw AdmissionQueue.createOverloadError("too many large results are being merged", 0);
    }
    bytesBySession.merge(session, addedBytes, Long::sum);
    totalBytes += addedBytes;
  }

  void releaseBytes(Object session) {
    totalBytes -= Objects.requireNonNullElse(bytesBySession.remove(session), 0L);
  }
}
