package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Lane;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches that each inventory round adds, and keeps them in arrival order, so that a
 * reader's state is one sequence number. What this lane skips or evicts, a reader requests from the
 * backlog lane. Event loop only.
 */
final class FreshLane implements ChunkFetcher.Listener {
  /** What an inventory adds after a longer gap than this is backlog. */
  private static final long MAX_INVENTORY_GAP_MS = 3_000;

  /** Batches that stay unfetched for longer than this are backlog. */
  private static final long MAX_INCREMENT_AGE_MS = 10_000;

  private static final long RETENTION_MS = 60_000;

  private record Increment(long timeMs, Coverage coverage) {}

  private record Entry(long timeMs, Chunk chunk) {}

  private final MirrorContext context;
  private final ChunkFetcher fetcher;
  private final Runnable incrementListener;
  private final Runnable pressureListener;
  private final List<Increment> increments = new ArrayList<>();
  private final NavigableMap<Long, Entry> entriesBySequence = new TreeMap<>();
  private @Nullable Increment previouslyKnown;
  private long nextSequence;
  private long unreadSequence;
  private long retainedSequence;
  private long cachedBytes;
  private long capacityBytes;
  private long retainedBytes;
  private long lastBlockedMs;

  /**
   * Creates an empty lane.
   *
   * @param incrementListener runs whenever a round's batches are all cached
   * @param pressureListener runs instead if unread chunks will soon stop the fetches
   */
  FreshLane(MirrorContext context, Runnable incrementListener, Runnable pressureListener) {
    this.pressureListener = pressureListener;
    this.context = context;
    this.incrementListener = incrementListener;
    fetcher = new ChunkFetcher(context, Lane.SITE_FRESH, this);
  }

  /** Fetches what known adds to the previous call's value, unless that call was long ago. */
  void updateKnown(Coverage known) {
    long nowMs = context.getNowMs();
    Increment previous = previouslyKnown;
    previouslyKnown =
        new Increment(nowMs, previous == null ? known : previous.coverage().union(known));
    if (previous != null && !isOlderThan(previous, MAX_INVENTORY_GAP_MS)) {
      Coverage added = known.difference(previous.coverage());
      if (!added.isEmpty()) {
        increments.add(new Increment(nowMs, added));
        resumeFetching();
      }
    }
  }

  void runMaintenance(long newCapacityBytes, long newRetainedBytes) {
    retainedBytes = newRetainedBytes;
    capacityBytes = newCapacityBytes;
    increments.removeIf(increment -> isOlderThan(increment, MAX_INCREMENT_AGE_MS));
    evictEntries();
    resumeFetching();
  }

  /**
   * Offers the chunks from sequence onward to delivery, and returns the first one not taken. A
   * reader whose next chunk is evicted skips all. At the oldest chunk, it would be overtaken by the
   * evictions again, and each of its requests would add a gap to its coverage.
   */
  long fillDelivery(long sequence, Delivery delivery) {
    if (sequence < retainedSequence || sequence > nextSequence) {
      return nextSequence;
    }
    long endSequence = nextSequence;
    for (var entry : entriesBySequence.tailMap(sequence, true).entrySet()) {
      if (!delivery.offerChunk(entry.getValue().chunk())) {
        endSequence = entry.getKey();
        break;
      }
    }
    unreadSequence = Math.max(unreadSequence, endSequence);
    return endSequence;
  }

  /** Forgets the chunks that are lost, and fetches the recent ones among them again. */
  void discardChunks(Predicate<Chunk> isLost) {
    for (Iterator<Entry> entries = entriesBySequence.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (isLost.test(entry.chunk())) {
        entries.remove();
        releaseChunk(entry.chunk());
        increments.add(new Increment(entry.timeMs(), entry.chunk().run().toCoverage()));
      }
    }
    increments.removeIf(increment -> isOlderThan(increment, MAX_INCREMENT_AGE_MS));
    resumeFetching();
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the batches that a reader at sequence can expect from this lane. */
  Coverage getPending(long sequence) {
    return getUnfetched()
        .union(
            BatchRun.unionAll(
                entriesBySequence.tailMap(sequence, true).values().stream()
                    .map(entry -> entry.chunk().run())));
  }

  /** Returns the batches that this lane is fetching or about to fetch. */
  Coverage getUnfetched() {
    return mergeIncrements()
        .union(fetcher.getOutstanding())
        .difference(context.index().getCoverage());
  }

  /** Returns how long the oldest incomplete increment has waited for the link, not for readers. */
  long getDelayMs() {
    Coverage outstanding = fetcher.getOutstanding();
    return increments.stream()
        .filter(increment -> !increment.coverage().intersection(outstanding).isEmpty())
        .findFirst()
        .map(increment -> context.getNowMs() - Math.max(lastBlockedMs, increment.timeMs()))
        .orElse(0L);
  }

  boolean isIdle() {
    return increments.isEmpty();
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  long getFetchedBytes() {
    return fetcher.getFetchedBytes();
  }

  @Override
  public void acceptChunk(Chunk chunk) {
    entriesBySequence.put(nextSequence++, new Entry(context.getNowMs(), chunk));
    cachedBytes += chunk.sizeBytes();
    // An increment can exceed the cache, so it must not name batches that are evicted before its
    // end.
    Coverage cached = context.index().getCoverage();
    increments.replaceAll(
        increment -> new Increment(increment.timeMs(), increment.coverage().difference(cached)));
    boolean completed = increments.removeIf(increment -> increment.coverage().isEmpty());
    if (getUnreadBytes() > capacityBytes / 4) {
      pressureListener.run();
    } else if (completed) {
      incrementListener.run();
    }
    evictEntries();
  }

  @Override
  public void resumeFetching() {
    // If no reader keeps up, chunks would be evicted unread and cross the link a second time.
    if (getUnreadBytes() >= capacityBytes / 2) {
      lastBlockedMs = context.getNowMs();
    } else if (!increments.isEmpty()) {
      // The fetched batches and their chunks together take half as much as the cache.
      fetcher.fetchBatches(
          mergeIncrements(), (long) (capacityBytes / 2.0 / (1 + fetcher.getExpansion())));
    }
  }

  /** Returns the size of the chunks that no reader has taken. */
  long getUnreadBytes() {
    return entriesBySequence.tailMap(unreadSequence, true).values().stream()
        .mapToLong(entry -> entry.chunk().sizeBytes())
        .sum();
  }

  private Coverage mergeIncrements() {
    return increments.stream().map(Increment::coverage).reduce(Coverage.EMPTY, Coverage::union);
  }

  private boolean isOlderThan(Increment increment, long ageMs) {
    return context.getNowMs() - increment.timeMs() > context.scaleTimeoutMs(ageMs);
  }

  private void evictEntries() {
    while (!entriesBySequence.isEmpty()) {
      Entry entry = entriesBySequence.firstEntry().getValue();
      long limitBytes =
          entriesBySequence.firstKey() < unreadSequence ? retainedBytes : capacityBytes;
      boolean overCapacity = cachedBytes > limitBytes && entriesBySequence.size() > 1;
      if (!overCapacity
          && context.getNowMs() - entry.timeMs() < context.scaleTimeoutMs(RETENTION_MS)) {
        return;
      }
      retainedSequence = entriesBySequence.pollFirstEntry().getKey() + 1;
      releaseChunk(entry.chunk());
    }
  }

  private void releaseChunk(Chunk chunk) {
    cachedBytes -= chunk.sizeBytes();
    context.index().removeChunk(chunk);
  }
}
