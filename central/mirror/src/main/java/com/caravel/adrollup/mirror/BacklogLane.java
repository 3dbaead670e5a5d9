package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogResponse;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A paced read-through cache for batches that replicas lack. A chunk stays until every active
 * reader that lacks it has read it, so that no byte crosses the link twice. The exception is a
 * <em>trailing</em> reader: any but the fastest of its shard, once it holds the others back.
 * Trailing readers have a cache of their own, which uses the bandwidth that the others leave. Event
 * loop only.
 */
final class BacklogLane {
  /** The time without a request after which a reader no longer holds chunks in the cache. */
  private static final long READER_TIMEOUT_MS = 4_000;

  /**
   * The time without any request after which fetching stops: the readers may use another mirror.
   */
  private static final long PREFETCH_TIMEOUT_MS = 750;

  private static final int READERS_PER_PLANNING_DELAY_MS = 8;
  private static final int FRESH_BYTES_PER_GUARANTEED_BYTE = 10;

  /**
   * A smaller response waits for the outstanding fetches, until the next poll at most. A chunk has
   * less for each reader as shards are added, and a message costs as much CPU as 300 KB do.
   */
  private static final int MIN_RESPONSE_BYTES = 1 << 20;

  /** The time for which a reader may hold the others back before it is trailing. */
  private static final long MAX_OBSTRUCTION_MS = 2_000;

  /**
   * The trailing readers' share of the cache, and their least share of the window, as a divisor.
   */
  private static final int TRAILING_SHARE_DIVISOR = 8;

  private static final class Reader {
    final Delivery delivery;
    final long requestTimeMs;
    final CompletableFuture<Message<BacklogResponse>> response = new CompletableFuture<>();

    /** The part of missing that the reader is getting from workers. */
    final Coverage outstanding;

    Coverage missing;

    Reader(BacklogRequest request, Delivery delivery, long requestTimeMs) {
      missing = request.missing().union(request.outstanding());
      outstanding = request.outstanding();
      this.delivery = delivery;
      this.requestTimeMs = requestTimeMs;
    }
  }

  private final MirrorContext context;
  private final FreshLane freshLane;
  private final Cache leadingCache;
  private final Cache trailingCache;
  private final BacklogPacer pacer = new BacklogPacer();
  private final RecentBatches recentBatches = new RecentBatches();
  private final Map<String, Reader> readersByNode = new TreeMap<>();

  /** The time from which each reader that is far behind counts as trailing. */
  private Map<String, Long> trailingTimesMsByNode = Map.of();

  private long capacityBytes;
  private long prefetchExpiryMs;
  private long initialBalanceBytes;
  private boolean fetchScheduled;

  BacklogLane(MirrorContext context, FreshLane freshLane) {
    this.context = context;
    this.freshLane = freshLane;
    leadingCache = new Cache();
    trailingCache = new Cache();
  }

  /** Answers once enough of the missing batches are cached, or after a heartbeat interval. */
  CompletableFuture<Message<BacklogResponse>> readBatches(
      String nodeName, BacklogRequest request, Delivery delivery) {
    Coverage missing = request.missing();
    Reader reader = new Reader(request, delivery, context.getNowMs());
    prefetchExpiryMs = context.getNowMs() + context.scaleTimeoutMs(PREFETCH_TIMEOUT_MS);
    Reader previous = readersByNode.put(nodeName, reader);
    if (previous != null) {
      sendResponse(previous);
    }
    // The chunks that the others are reading would leave a gap in the coverage after each request.
    context
        .index()
        .fillDelivery(
            isTrailing(nodeName) ? missing.difference(leadingCache.coverage) : missing, delivery);
    respondIfLarge(reader);
    scheduleFetches();
    return reader.response;
  }

  void runMaintenance(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
    long nowMs = context.getNowMs();
    long heartbeatIntervalMs =
        MirrorSettings.getHeartbeatIntervalMs(context.environment().topology());
    for (Reader reader : readersByNode.values()) {
      if (!reader.delivery.isEmpty() || nowMs - reader.requestTimeMs >= heartbeatIntervalMs) {
        sendResponse(reader);
      }
    }
    readersByNode
        .values()
        .removeIf(
            reader ->
                reader.response.isDone()
                    && nowMs - reader.requestTimeMs > context.scaleTimeoutMs(READER_TIMEOUT_MS));
    updateTrailingReaders();
    if (readersByNode.isEmpty()) {
      leadingCache.evictChunks(Coverage.EMPTY, 0);
      trailingCache.evictChunks(Coverage.EMPTY, 0);
      recentBatches.clear();
      updateAllowance();
      return;
    }
    scheduleFetches();
  }

  /** Answers all readers and stops fetching. */
  void close() {
    readersByNode.values().forEach(this::sendResponse);
    readersByNode.clear();
  }

  /** Forgets the chunks that are lost, so that they are fetched again if a reader lacks them. */
  void discardChunks(Predicate<Chunk> isLost) {
    leadingCache.discardChunks(isLost);
    trailingCache.discardChunks(isLost);
    scheduleFetches();
  }

  boolean hasReaders() {
    return !readersByNode.isEmpty();
  }

  long getCachedBytes() {
    return leadingCache.cachedBytes + trailingCache.cachedBytes;
  }

  long getFetchedBytes() {
    return leadingCache.fetcher.getFetchedBytes() + trailingCache.fetcher.getFetchedBytes();
  }

  long getWindowBytes() {
    return Math.min(
        pacer.getWindowBytes(context.getNowMs(), getMaxRoundTripMs()), capacityBytes * 3 / 8);
  }

  // Planning is linear in the number of readers, so the more there are, the more requests share one
  // pass.
  private void scheduleFetches() {
    if (!fetchScheduled) {
      fetchScheduled = true;
      EventLoop loop = context.environment().loop();
      long delayMs = readersByNode.size() / READERS_PER_PLANNING_DELAY_MS;
      if (delayMs == 0) {
        loop.execute(this::fetchDemand);
      } else {
        loop.schedule(delayMs, this::fetchDemand);
      }
    }
  }

  private void fetchDemand() {
    fetchScheduled = false;
    long windowBytes = Math.min(getWindowBytes(), updateAllowance());
    leadingCache.fetchMissing(capacityBytes / 2, windowBytes);
    trailingCache.fetchMissing(
        capacityBytes / TRAILING_SHARE_DIVISOR,
        Math.max(
            windowBytes / TRAILING_SHARE_DIVISOR,
            windowBytes - leadingCache.fetcher.getOutstandingBytes()));
  }

  private boolean isTrailing(String nodeName) {
    return trailingTimesMsByNode.getOrDefault(nodeName, Long.MAX_VALUE) <= context.getNowMs();
  }

  /**
   * A reader falls behind when it alone needs most of the cache, and returns when it reaches the
   * others.
   */
  private void updateTrailingReaders() {
    Set<String> slowerNodes = findSlowerReaders();
    Coverage otherDemand = mergeMissing(selectReaders(node -> !slowerNodes.contains(node)));
    Map<String, Long> timesMs = new HashMap<>();
    for (String node : slowerNodes) {
      Long timeMs = trailingTimesMsByNode.get(node);
      Coverage lag =
          Objects.requireNonNull(readersByNode.get(node)).missing.difference(otherDemand);
      boolean isBehind =
          isTrailing(node)
              ? !leadingCache.coverage.containsAll(lag)
              : leadingCache.estimateBytes(lag) > capacityBytes * 3.0 / 8;
      if (isBehind && !otherDemand.isEmpty()) {
        timesMs.put(
            node,
            Objects.requireNonNullElse(
                timeMs, context.getNowMs() + context.scaleTimeoutMs(MAX_OBSTRUCTION_MS)));
      }
    }
    trailingTimesMsByNode = timesMs;
  }

  /** Returns all readers but the one in each shard that lacks the fewest batches. */
  private Set<String> findSlowerReaders() {
    return readersByNode.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().missing.getBatchCount()))
        .collect(Collectors.groupingBy(entry -> entry.getValue().delivery.getShardId()))
        .values()
        .stream()
        .flatMap(shardReaders -> shardReaders.stream().skip(1))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Stream<Reader> selectReaders(Predicate<String> nodeFilter) {
    return readersByNode.entrySet().stream()
        .filter(entry -> nodeFilter.test(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  private static Coverage mergeMissing(Stream<Reader> readers) {
    return readers.map(reader -> reader.missing).reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns the bytes that the backlog may fetch before it exceeds its guaranteed share, which is
   * its limit while fresh batches are late. The window alone does not suffice: a link that drops
   * packets or queues per connection gives each lane half, however short its queue is.
   */
  private long updateAllowance() {
    long balanceBytes =
        freshLane.getFetchedBytes() / FRESH_BYTES_PER_GUARANTEED_BYTE - getFetchedBytes();
    // An increment needs a round trip plus its own transfer.
    long targetDelayMs =
        Math.min(2 * getMaxRoundTripMs(), pacer.getTargetDelayMs(getMaxRoundTripMs()));
    if (freshLane.getDelayMs() <= 2 * targetDelayMs) {
      initialBalanceBytes = balanceBytes;
      return Long.MAX_VALUE;
    }
    return balanceBytes - initialBalanceBytes;
  }

  private long getMaxRoundTripMs() {
    return context.environment().settings().getMillis(MirrorSettings.MAX_ROUND_TRIP);
  }

  private void respondIfLarge(Reader reader) {
    if (reader.delivery.hasPayloadOf(MIN_RESPONSE_BYTES)) {
      sendResponse(reader);
    }
  }

  private void sendResponse(Reader reader) {
    if (!reader.response.isDone()) {
      List<BatchRun> runs = reader.delivery.getRuns();
      // The chunks at workers must stay until the reader has read them there.
      reader.missing = reader.missing.difference(BatchRun.unionAll(runs.stream()));
      reader.response.complete(
          new Message<>(
              new BacklogResponse(
                  runs, reader.delivery.getRemoteParts(), findUnavailable(reader.missing)),
              reader.delivery.createPayload()));
    }
  }

  private Coverage findUnavailable(Coverage missing) {
    return missing.isEmpty() || context.poller().getInventories().isEmpty()
        ? Coverage.EMPTY
        : missing
            .difference(context.poller().unionInventories(Inventory::stored))
            .difference(context.index().getCoverage());
  }

  /** The fetches and the chunks of either the trailing readers or the others. */
  private final class Cache implements ChunkFetcher.Listener {
    final ChunkFetcher fetcher = new ChunkFetcher(context, Lane.SITE_BACKLOG, this);
    final Deque<Chunk> chunks = new ArrayDeque<>();
    Coverage coverage = Coverage.EMPTY;
    long cachedBytes;

    @Override
    public Coverage selectPriorityBatches(Coverage remaining) {
      return recentBatches.selectRecent(remaining);
    }

    @Override
    public void recordResponse(
        ChunkLoader.Summary summary, long queuedBytes, long laneBytes, long durationMs) {
      pacer.recordDelay(queuedBytes, durationMs);
      pacer.recordDelivery(context.getNowMs(), laneBytes, durationMs);
      recentBatches.recordAges(summary.run().stream(), summary.recentOffset());
    }

    @Override
    public void acceptChunk(Chunk chunk) {
      Coverage added = chunk.run().toCoverage();
      chunks.add(chunk);
      coverage = coverage.union(added);
      cachedBytes += chunk.sizeBytes();
      for (Reader reader :
          selectReaders(node -> equals(trailingCache) || !isTrailing(node)).toList()) {
        if (!reader.response.isDone()
            && added.intersects(reader.missing)
            && !reader.outstanding.containsAll(added)) {
          reader.delivery.offerChunk(chunk);
          respondIfLarge(reader);
        }
      }
    }

    @Override
    public void resumeFetching() {
      scheduleFetches();
    }

    double estimateBytes(Coverage batches) {
      return (double) cachedBytes * batches.getBatchCount() / Math.max(1, coverage.getBatchCount());
    }

    void fetchMissing(long targetBytes, long windowBytes) {
      List<Reader> readers =
          selectReaders(node -> isTrailing(node) == equals(trailingCache)).toList();
      Coverage demand = mergeMissing(readers.stream());
      evictChunks(demand, targetBytes);
      if (cachedBytes <= targetBytes && context.getNowMs() < prefetchExpiryMs) {
        // No chunk that a reader lacks is evicted, so the cache needs room for all that arrive.
        long roomBytes = (long) ((2 * targetBytes - cachedBytes) / fetcher.getExpansion());
        fetcher.fetchBatches(
            demand.difference(freshLane.getUnfetched()), Math.min(windowBytes, roomBytes));
      }
      if (fetcher.isIdle()) {
        readers.stream()
            .filter(reader -> !reader.delivery.isEmpty())
            .forEach(BacklogLane.this::sendResponse);
      }
    }

    void evictChunks(Coverage demand, long targetBytes) {
      for (Iterator<Chunk> iterator = chunks.iterator();
          cachedBytes > targetBytes && iterator.hasNext(); ) {
        Chunk chunk = iterator.next();
        Coverage batches = chunk.run().toCoverage();
        if (!batches.intersects(demand)) {
          iterator.remove();
          releaseChunk(chunk);
        }
      }
    }

    void discardChunks(Predicate<Chunk> isLost) {
      chunks.stream().filter(isLost).forEach(this::releaseChunk);
      chunks.removeIf(isLost);
    }

    private void releaseChunk(Chunk chunk) {
      coverage = coverage.difference(chunk.run().toCoverage());
      cachedBytes -= chunk.sizeBytes();
      context.index().removeChunk(chunk);
    }
  }
}
