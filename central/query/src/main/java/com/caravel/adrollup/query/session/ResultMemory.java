package com.caravel.adrollup.query.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the shard results that this node's sessions hold while they wait for other shards or
 * rounds. Above the capacity, a session that holds much waits before its next call. The one that
 * has held results longest never waits, so one always finishes. Confined to the event loop.
 */
final class ResultMemory {
  /** The limit on running queries bounds the memory of smaller results. */
  private static final long MIN_COUNTED_BYTES = 64 << 10;

  /** A session that holds less never waits, so large queries cannot delay small ones. */
  private static final long MIN_DELAYED_BYTES = 1 << 20;

  /** No merge holds more than about eight rounds of a million groups. */
  private static final long MAX_SESSION_BYTES = 1 << 30;

  private final long capacityBytes;
  private final Map<Object, Share> sharesBySession = new LinkedHashMap<>();
  private final Map<Object, CompletableFuture<Boolean>> waitsBySession = new LinkedHashMap<>();
  private long totalBytes;

  private record Share(long byteCount, boolean mayWait) {}

  ResultMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Adds a result of {@code byteCount} bytes to {@code session}.
   *
   * @param mayWait false for a session that serves another node, since two nodes could otherwise
   *     wait for each other
   */
  void reserveBytes(Object session, long byteCount, boolean mayWait) {
    if (byteCount >= MIN_COUNTED_BYTES) {
      long heldBytes = getShare(session).byteCount();
      // A query of many rounds discards most of what it receives, so its share is capped.
      long addedBytes =
          Math.min(byteCount, Math.min(capacityBytes / 2, MAX_SESSION_BYTES) - heldBytes);
      sharesBySession.put(session, new Share(heldBytes + addedBytes, mayWait));
      totalBytes += addedBytes;
    }
  }

  /** Completes when {@code session} may request another result, or has been released. */
  CompletableFuture<Boolean> awaitCapacity(Object session) {
    return mustWait(session)
        ? waitsBySession.computeIfAbsent(session, _ -> new CompletableFuture<>())
        : CompletableFuture.completedFuture(true);
  }

  void releaseBytes(Object session) {
    totalBytes -= getShare(session).byteCount();
    sharesBySession.remove(session);
    for (Object waiting : List.copyOf(waitsBySession.keySet())) {
      CompletableFuture<Boolean> wait = mustWait(waiting) ? null : waitsBySession.remove(waiting);
      if (wait != null) {
        wait.complete(true);
      }
    }
  }

  private boolean mustWait(Object session) {
    Share share = getShare(session);
    return totalBytes > capacityBytes
        && share.mayWait()
        && share.byteCount() >= MIN_DELAYED_BYTES
        && !sharesBySession.keySet().stream()
            .filter(holder -> getShare(holder).mayWait())
            .findFirst()
            .orElseThrow()
            .equals(session);
  }

  private Share getShare(Object session) {
    return sharesBySession.getOrDefault(session, new Share(0, false));
  }
}
