package com.caravel.adrollup.log;

import com.caravel.adrollup.log.ReleaseState.RetentionWindow;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes released batches that are backed up, once they expire or the disk needs their space.
 * Event loop only.
 */
final class LogRetention {
  private static final long MIN_SEGMENT_AGE_MS = 1_000;
  private static final long MAX_SEGMENT_AGE_MS = 600_000;

  // Multiples of log_disk_reserve. Their difference keeps a node from copying what it just evicted.
  private static final int EVICTION_THRESHOLD = 2;
  private static final int REFILL_THRESHOLD = 4;

  private final NodeEnvironment environment;
  private final LogStore store;
  private final ReleaseStore releases;
  private final BackupCoverage backups;

  LogRetention(
      NodeEnvironment environment, LogStore store, ReleaseStore releases, BackupCoverage backups) {
    this.environment = environment;
    this.store = store;
    this.releases = releases;
    this.backups = backups;
  }

  CompletableFuture<Void> applyRetention() {
    long segmentAgeMs =
        Math.clamp(
            environment.settings().getMillis(LogSettings.RETENTION),
            MIN_SEGMENT_AGE_MS,
            MAX_SEGMENT_AGE_MS);
    CompletableFuture<Void> deletion =
        store
            .sealSegmentsCreatedBefore(environment.clock().getMonotonicMs() - segmentAgeMs)
            .thenCompose(_ -> store.deleteSegments(backups.selectUnneeded(releases.getExpired())))
            .thenCompose(_ -> store.measureUsableBytes())
            .thenCompose(_ -> evictSegments());
    backups.recordDeletion(deletion);
    return deletion;
  }

  /** Returns the released batches that the node should not copy from a peer. */
  Coverage getUnneededBatches() {
    return store.getUsableBytes() / REFILL_THRESHOLD > getReserveBytes()
        ? backups.selectUnneeded(releases.getExpired())
        : backups.selectEvictable(releases.getReleased());
  }

  private CompletableFuture<Void> evictSegments() {
    Coverage evicted = Coverage.EMPTY;
    long usableBytes = store.getUsableBytes();
    if (isBelowThreshold(usableBytes)) {
      Coverage evictable = backups.selectEvictable(releases.getReleased());
      Iterator<Segment> candidates =
          store.listSegments().stream()
              .filter(segment -> evictable.containsAll(segment.getCoverage()))
              .sorted(Comparator.comparingLong(this::getReleaseTimeMs))
              .iterator();
      while (isBelowThreshold(usableBytes) && candidates.hasNext()) {
        Segment segment = candidates.next();
        evicted = evicted.union(segment.getCoverage());
        usableBytes += segment.sizeBytes();
      }
    }
    return evicted.isEmpty()
        ? CompletableFuture.allOf()
        : store.deleteSegments(evicted).thenCompose(_ -> store.measureUsableBytes());
  }

  private long getReleaseTimeMs(Segment segment) {
    for (RetentionWindow window : releases.getState().windows()) {
      if (window.coverage().contains(segment.stream(), segment.end() - 1)) {
        return window.endMs();
      }
    }
    return 0;
  }

  private boolean isBelowThreshold(long usableBytes) {
    return usableBytes / EVICTION_THRESHOLD < getReserveBytes();
  }

  private long getReserveBytes() {
    return environment.settings().get(LogSettings.DISK_RESERVE);
  }
}
