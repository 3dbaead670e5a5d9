package com.caravel.adrollup.log;

import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the events of purged advertisers from released segments, one at a time and at {@code
 * log_scrub_rate}. A process checks each segment once for each purge. Event loop only.
 */
final class LogPurger {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogPurger.class);
  // Recovery deletes files with this suffix.
  private static final String COPY_PATH = Segment.DIRECTORY + "/purge.tmp";
  private static final long RETRY_DELAY_MS = 60_000;
  private static final long FAILED_COPY_BYTES = -1;

  private final NodeEnvironment environment;
  private final LogStore store;
  private final ReleaseStore releases;
  // By identity, because a repair can replace a segment with an equal one that a peer has not
  // purged.
  private Set<Segment> checkedSegments = createIdentitySet();
  private Set<Long> advertisers = Set.of();
  private boolean running;
  private long nextPassMs;

  LogPurger(NodeEnvironment environment, LogStore store, ReleaseStore releases) {
    this.environment = environment;
    this.store = store;
    this.releases = releases;
  }

  /** Starts a pass over the unchecked segments, unless one is running. Call it regularly. */
  void runMaintenance() {
    Set<Long> purged = getPurgedAdvertisers();
    if (running || purged.isEmpty() || environment.clock().getMonotonicMs() < nextPassMs) {
      return;
    }
    running = true;
    CompletableFuture<Void> sealed = CompletableFuture.allOf();
    if (!purged.equals(advertisers)) {
      advertisers = purged;
      checkedSegments.clear();
      sealed = store.sealSegmentsCreatedBefore(Long.MAX_VALUE);
    }
    environment
        .loop()
        .haltOnFailure(sealed.thenRun(() -> purgeNextSegment(listUncheckedSegments().iterator())));
  }

  /** Also forgets the checked segments that no longer exist. */
  private List<Segment> listUncheckedSegments() {
    Set<Segment> previouslyChecked = checkedSegments;
    checkedSegments = createIdentitySet();
    List<Segment> unchecked = new ArrayList<>();
    for (Segment segment : store.listSegments()) {
      if (previouslyChecked.contains(segment)) {
        checkedSegments.add(segment);
      } else if (segment.sealed()
          && segment.location() == null
          && releases.getReleased().containsAll(segment.getCoverage())) {
        unchecked.add(segment);
      }
    }
    return unchecked;
  }

  private void purgeNextSegment(Iterator<Segment> segments) {
    if (!segments.hasNext() || !advertisers.equals(getPurgedAdvertisers())) {
      running = false;
      return;
    }
    Segment segment = segments.next();
    EventLoop loop = environment.loop();
    loop.haltOnFailure(
        purgeSegment(segment)
            .thenRun(
                () ->
                    loop.schedule(
                        LogScrubber.computeDelayMs(environment, segment),
                        () -> purgeNextSegment(segments))));
  }

  private CompletableFuture<Void> purgeSegment(Segment segment) {
    StreamLog log = store.getOrCreateLog(segment.stream());
    if (!log.hasSegment(segment)
        || store.getUsableBytes() - segment.sizeBytes()
            < environment.settings().get(LogSettings.DISK_RESERVE) / 2) {
      return CompletableFuture.allOf();
    }
    SegmentFilter filter = new SegmentFilter(environment.disk(), advertisers);
    return environment
        .loop()
        .offload(WorkerPool.BACKGROUND, () -> filter.writeFilteredCopy(segment, COPY_PATH))
        .exceptionally(
            failure -> {
              LOGGER.warn(
                  "Cannot purge file {}; the next pass tries again: {}",
                  segment.getPath(),
                  Futures.unwrap(failure).toString());
              return FAILED_COPY_BYTES;
            })
        .thenCompose(
            copyBytes -> {
              if (copyBytes == FAILED_COPY_BYTES) {
                nextPassMs = environment.clock().getMonotonicMs() + RETRY_DELAY_MS;
                return deleteCopy();
              } else if (copyBytes == 0) {
                checkedSegments.add(segment);
                return CompletableFuture.allOf();
              }
              Segment replacement = segment.withSize(copyBytes);
              checkedSegments.add(replacement);
              return log.replaceSegment(segment, replacement, COPY_PATH)
                  .thenCompose(_ -> deleteCopy());
            });
  }

  private CompletableFuture<Void> deleteCopy() {
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              environment.disk().delete(COPY_PATH);
              return true;
            })
        .thenAccept(_ -> {});
  }

  private Set<Long> getPurgedAdvertisers() {
    return environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
  }

  private static Set<Segment> createIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
