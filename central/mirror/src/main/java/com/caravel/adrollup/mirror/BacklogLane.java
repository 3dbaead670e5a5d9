package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogResponse;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A paced read-through cache for batches that replicas lack. A chunk stays until every active
 * reader that lacks it has read it, so the slowest reader limits the rate and no byte crosses the
 * link twice. Event loop only.
 */
final class BacklogLane implements ChunkFetcher.Listener {
  /** The time without a request after which a reader no longer holds chunks in the cache. */
  private static final long READER_TIMEOUT_MS = 4_000;

  /**
   * The time without any request after which fetching stops: the readers may use another mirror.
   */
  private static final long PREFETCH_TIMEOUT_MS = 750;

  private static final int FRESH_BYTES_PER_GUARANTEED_BYTE = 10;

  /**
   * A smaller response waits for the outstanding fetches, until the next poll at most. A chunk has
   * less for each reader as shards are added, and a message costs as much CPU as 300 KB do.
   */
  private static final int MIN_RESPONSE_BYTES = 1 << 20;

  private static final class Reader {
    final Delivery delivery;
    final long requestTimeMs;
    final CompletableFuture<Message<BacklogResponse>> response = new CompletableFuture<>();
    Coverage missing;

    Reader(Coverage missing, Delivery delivery, long requestTimeMs) {
      this.missing = missing;
      this.delivery = delivery;
      this.requestTimeMs = requestTimeMs;
    }
  }

  private final MirrorContext context;
  private final FreshLane freshLane;
  private final ChunkFetcher fetcher;
  private final BacklogPacer pacer = new BacklogPacer();
  private final RecentBatches recentBatches = new RecentBatches();
  private final Map<String, Reader> readersByNode = new TreeMap<>();
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long cachedBytes;
  private long capacityBytes;
  private long prefetchExpiryMs;
  private long initialBalanceBytes;
  private boolean fetchScheduled;

  BacklogLane(MirrorContext context, FreshLane freshLane) {
    this.context = context;
    this.freshLane = freshLane;
    fetcher = new ChunkFetcher(context, Lane.BACKLOG, this);
  }

  /** Answers once enough of missing is cached, or after a heartbeat interval. */
  CompletableFuture<Message<BacklogResponse>> readBatches(
      String nodeName, Coverage missing, Delivery delivery) {
    Reader reader = new Reader(missing, delivery, context.getNowMs());
    prefetchExpiryMs = context.getNowMs() + context.scaleTimeoutMs(PREFETCH_TIMEOUT_MS);
    Reader previous = readersByNode.put(nodeName, reader);
    if (previous != null) {
      sendResponse(previous);
    }
    context.index().fillDelivery(missing, delivery);
    respondIfLarge(reader);
    resumeFetching();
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
    if (readersByNode.isEmpty()) {
      evictChunks(Coverage.EMPTY, 0);
      recentBatches.clear();
      updateAllowance();
      return;
    }
    resumeFetching();
  }

  /** Answers all readers and stops fetching. */
  void close() {
    readersByNode.values().forEach(this::sendResponse);
    readersByNode.clear();
  }

  /** Returns the batches that at least one active reader lacks. */
  Coverage getDemand() {
    return readersByNode.values().stream()
        .map(reader -> reader.missing)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  long getFetchedBytes() {
    return fetcher.getFetchedBytes();
  }

  long getWindowBytes() {
    return Math.min(
        pacer.getWindowBytes(context.getNowMs(), getMaxRoundTripMs()), capacityBytes / 4);
  }

  @Override
  public Coverage selectPriorityBatches(Coverage remaining) {
    return recentBatches.selectRecent(remaining);
  }

  @Override
  public void recordResponse(
      StreamId stream, List<LogRecord> records, long laneBytes, long durationMs) {
    pacer.recordDelivery(context.getNowMs(), laneBytes, durationMs);
    recentBatches.recordAges(stream, records, context.environment().clock().getWallTimeMs());
  }

  @Override
  public void acceptChunk(Chunk chunk) {
    chunks.add(chunk);
    cachedBytes += chunk.getSizeBytes();
    Coverage added = chunk.getRun().toCoverage();
    for (Reader reader : readersByNode.values()) {
      if (!reader.response.isDone() && !added.intersection(reader.missing).isEmpty()) {
        reader.delivery.offerChunk(chunk);
        respondIfLarge(reader);
      }
    }
  }

  // Planning is linear in the number of readers, so their simultaneous requests share one pass.
  @Override
  public void resumeFetching() {
    if (!fetchScheduled) {
      fetchScheduled = true;
      context.environment().loop().execute(this::fetchDemand);
    }
  }

  private void fetchDemand() {
    fetchScheduled = false;
    Coverage demand = getDemand();
    evictChunks(demand, capacityBytes / 2);
    long allowanceBytes = updateAllowance();
    if (cachedBytes <= capacityBytes / 2 && context.getNowMs() < prefetchExpiryMs) {
      fetcher.fetchBatches(
          demand.difference(freshLane.getUnfetched()), Math.min(getWindowBytes(), allowanceBytes));
    }
    if (fetcher.isIdle()) {
      readersByNode.values().stream()
          .filter(reader -> !reader.delivery.isEmpty())
          .forEach(this::sendResponse);
    }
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
    if (freshLane.getDelayMs() <= 2 * getMaxRoundTripMs()) {
      initialBalanceBytes = balanceBytes;
      return Long.MAX_VALUE;
    }
    return balanceBytes - initialBalanceBytes;
  }

  private long getMaxRoundTripMs() {
    return context.environment().settings().getMillis(MirrorSettings.MAX_ROUND_TRIP);
  }

  private void evictChunks(Coverage demand, long targetBytes) {
    for (Iterator<Chunk> iterator = chunks.iterator();
        cachedBytes > targetBytes && iterator.hasNext(); ) {
      Chunk chunk = iterator.next();
      if (chunk.getRun().toCoverage().intersection(demand).isEmpty()) {
        iterator.remove();
        cachedBytes -= chunk.getSizeBytes();
        context.index().removeChunk(chunk);
      }
    }
  }

  private void respondIfLarge(Reader reader) {
    if (reader.delivery.hasPayloadOf(MIN_RESPONSE_BYTES)) {
      sendResponse(reader);
    }
  }

  private void sendResponse(Reader reader) {
    if (!reader.response.isDone()) {
      List<BatchRun> runs = reader.delivery.getRuns();
      reader.missing = reader.missing.difference(BatchRun.uniteAll(runs.stream()));
      reader.response.complete(
          new Message<>(new BacklogResponse(runs), reader.delivery.createPayload()));
    }
  }
}
