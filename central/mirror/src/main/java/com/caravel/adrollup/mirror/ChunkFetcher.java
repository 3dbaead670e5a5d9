package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window of fetches outstanding on one lane, on this node and its workers. Event loop only.
 */
final class ChunkFetcher {
  private static final int MAX_FETCH_COUNT = 64;
  private static final int FETCHES_PER_WINDOW = 4;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** With workers, both limits grow by this factor. The mirror's own work is for each chunk. */
  private static final int WORKER_FACTOR = 2;

  private static final double INITIAL_BATCH_BYTES = 4_096;
  private static final long MIN_TIMEOUT_MS = 5_000;
  private static final long MAX_TIMEOUT_MS = 120_000;
  private static final long RETRY_DELAY_MS = 200;
  private static final long UNSUPPORTED_RETRY_DELAY_MS = 5_000;

  /**
   * A fetch is repeated once on another node after this time, plus four times that node's delay.
   */
  private static final long MIN_HEDGE_DELAY_MS = 500;

  private static final int HEDGE_DELAY_FACTOR = 4;

  /** One fetch in this many ignores priority, so that the watermark always advances. */
  private static final int OLDEST_FIRST_PERIOD = 8;

  /** Orders fetches and receives their results, on the event loop. */
  interface Listener {
    /** Returns the part of remaining to fetch before the rest, from its newest batch backward. */
    default Coverage selectPriorityBatches(Coverage remaining) {
      return Coverage.EMPTY;
    }

    /**
     * Observes a fetch that took durationMs, with its split. It started behind queuedBytes of other
     * fetches, and the lane received laneBytes meanwhile.
     */
    default void recordResponse(
        ChunkLoader.Summary summary, long queuedBytes, long laneBytes, long durationMs) {}

    /** Takes ownership of a chunk that was just added to the index. */
    void acceptChunk(Chunk chunk);

    /** Starts further fetches, now that the window has room. */
    void resumeFetching();
  }

  private record Fetch(
      long number,
      String nodeName,
      @Nullable WorkerClient worker,
      BatchRun run,
      long estimatedBytes,
      long startMs,
      long queuedBytesAtStart,
      long fetchedBytesAtStart) {}

  private final MirrorContext context;
  private final Lane lane;
  private final Listener listener;
  private final List<Fetch> fetches = new ArrayList<>();
  private final Map<Long, SourceDelays.Request> requestsByFetchNumber = new TreeMap<>();
  private final SourceDelays sourceDelays = new SourceDelays();
  private Coverage hedged = Coverage.EMPTY;
  private double meanBatchBytes = INITIAL_BATCH_BYTES;
  private double expansion = 1;
  private long timeoutMs = MIN_TIMEOUT_MS;
  private long fetchCount;
  private long fetchedBytes;

  ChunkFetcher(MirrorContext context, Lane lane, Listener listener) {
    this.context = context;
    this.lane = lane;
    this.listener = listener;
  }

  /** Starts fetches for the batches of requested that are neither cached nor outstanding. */
  void fetchBatches(Coverage requested, long windowBytes) {
    Coverage remaining = requested.difference(context.index().getCoverage());
    if (remaining.isEmpty()) {
      return;
    }
    Map<String, Inventory> inventories = context.poller().getInventories();
    // Another node takes over from one that stopped answering, long before the fetch times out.
    fetches.removeIf(
        fetch ->
            !inventories.containsKey(fetch.nodeName())
                || (fetch.worker() != null && fetch.worker().isUnreachable()));
    abandonSlowFetches(inventories);
    hedged = hedged.intersection(remaining);
    remaining =
        remaining
            .difference(getOutstanding())
            .intersection(context.poller().unionInventories(Inventory::stored));
    int factor = context.workers().getActiveCount() > 0 ? WORKER_FACTOR : 1;
    int chunkBytes = Math.clamp(windowBytes / FETCHES_PER_WINDOW, 1, factor * MAX_CHUNK_BYTES);
    while (!remaining.isEmpty()
        && fetches.size() < factor * MAX_FETCH_COUNT
        && getOutstandingBytes() < windowBytes) {
      Fetch fetch = planFetch(remaining, inventories, chunkBytes);
      remaining = remaining.difference(fetch.run().toCoverage());
      startFetch(fetch, 2 * chunkBytes);
    }
    if (!remaining.isEmpty()) {
      context.workers().requestSpares();
    }
  }

  Coverage getOutstanding() {
    return BatchRun.unionAll(fetches.stream().map(Fetch::run));
  }

  boolean isIdle() {
    return fetches.isEmpty();
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns the size of the last chunk per fetched byte. Splitting decompresses the batches. */
  double getExpansion() {
    return expansion;
  }

  long getOutstandingBytes() {
    return fetches.stream().mapToLong(Fetch::estimatedBytes).sum();
  }

  /** Gives up the fetches that another node would have finished long ago. */
  private void abandonSlowFetches(Map<String, Inventory> inventories) {
    long nowMs = context.getNowMs();
    for (Fetch fetch : List.copyOf(fetches)) {
      long excessMs = nowMs - fetch.startMs() - context.scaleTimeoutMs(MIN_HEDGE_DELAY_MS);
      if (excessMs <= 0
          || !requestsByFetchNumber.containsKey(fetch.number())
          || hedged.intersects(fetch.run().toCoverage())) {
        continue;
      }
      List<String> sources =
          listSources(inventories, fetch.run().stream(), fetch.run().range().start());
      // A slow worker delays its requests to all site nodes, which would make none look better.
      List<SourceDelays.Request> requests = fetch.worker() == null ? listRequests() : List.of();
      OptionalLong bestDelayMs = sourceDelays.findBestDelayMs(sources, requests, nowMs);
      if (bestDelayMs.isPresent() && excessMs > HEDGE_DELAY_FACTOR * bestDelayMs.getAsLong()) {
        hedged = hedged.union(fetch.run().toCoverage());
        fetches.remove(fetch);
        Optional.ofNullable(fetch.worker()).ifPresent(WorkerClient::startBackoff);
      }
    }
  }

  private static List<String> listSources(
      Map<String, Inventory> inventories, StreamId stream, long offset) {
    return inventories.entrySet().stream()
        .filter(entry -> entry.getValue().stored().contains(stream, offset))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<SourceDelays.Request> listRequests() {
    return List.copyOf(requestsByFetchNumber.values());
  }

  /** Chooses a random stream, so that streams advance together, and a fast node that has it. */
  private Fetch planFetch(Coverage remaining, Map<String, Inventory> inventories, int chunkBytes) {
    Coverage priority =
        ++fetchCount % OLDEST_FIRST_PERIOD == 0
            ? Coverage.EMPTY
            : listener.selectPriorityBatches(remaining);
    boolean newestFirst = !priority.isEmpty();
    Coverage eligible = newestFirst ? priority : remaining;
    StreamId stream = selectRandomElement(List.copyOf(eligible.getStreams()));
    Coverage candidates = eligible.filterStreams(stream::equals);
    long firstOffset =
        newestFirst
            ? candidates.getEndOffset(stream) - 1
            : candidates.getRanges(stream).getFirst().start();
    String source =
        selectRandomElement(
            sourceDelays.selectBest(
                listSources(inventories, stream, firstOffset), listRequests(), context.getNowMs()));
    List<OffsetRange> ranges =
        candidates
            .intersection(Objects.requireNonNull(inventories.get(source)).stored())
            .getRanges(stream);
    OffsetRange range = newestFirst ? ranges.getLast() : ranges.getFirst();
    long batchCount = Math.clamp((long) (chunkBytes / meanBatchBytes), 1L, range.size());
    long startOffset = newestFirst ? range.end() - batchCount : range.start();
    long estimatedBytes = (long) (batchCount * meanBatchBytes);
    return new Fetch(
        fetchCount,
        source,
        context.workers().selectWorker(estimatedBytes),
        new BatchRun(stream, startOffset, startOffset + batchCount),
        estimatedBytes,
        context.getNowMs(),
        getOutstandingBytes(),
        fetchedBytes);
  }

  private void startFetch(Fetch fetch, int maxBytes) {
    fetches.add(fetch);
    requestsByFetchNumber.put(
        fetch.number(), new SourceDelays.Request(fetch.nodeName(), fetch.startMs()));
    var load =
        new ChunkLoader.Load(
            fetch.nodeName(), lane, fetch.run(), fetch.estimatedBytes(), maxBytes, timeoutMs);
    WorkerClient worker = fetch.worker();
    CompletableFuture<ChunkLoader.Result> result =
        worker == null
            ? context
                .loader()
                .loadChunk(
                    load, context.getRouting(), () -> requestsByFetchNumber.remove(fetch.number()))
            : worker.loadChunk(load, context.getRouting().getPartCount());
    context
        .environment()
        .loop()
        .haltOnFailure(result.thenAccept(loaded -> acceptResult(fetch, load, loaded)));
  }

  private void acceptResult(Fetch fetch, ChunkLoader.Load load, ChunkLoader.Result result) {
    ChunkLoader.Summary summary = result.summary();
    Chunk chunk = result.chunk();
    requestsByFetchNumber.remove(fetch.number());
    // A worker's failure says nothing about the site node.
    if (chunk != null || fetch.worker() == null) {
      sourceDelays.recordDuration(
          fetch.nodeName(),
          context.getNowMs(),
          summary.fetchMs() + (chunk == null ? RETRY_DELAY_MS : 0));
    }
    if (chunk != null) {
      acceptChunk(fetch, summary, chunk);
      return;
    }
    long delayMs = RETRY_DELAY_MS;
    if (summary.outcome() == ChunkLoader.Outcome.UNSUPPORTED) {
      // The batches stay in the site's log, and hold its watermark until this node is upgraded.
      context.index().markUnsupported(fetch.run());
      delayMs = UNSUPPORTED_RETRY_DELAY_MS;
    } else if (summary.outcome() == ChunkLoader.Outcome.TIMED_OUT && fetches.contains(fetch)) {
      // The node answers, so the link may be too slow for one batch within the timeout.
      timeoutMs = Math.min(MAX_TIMEOUT_MS, 2 * load.timeoutMs());
    }
    context.environment().loop().schedule(delayMs, () -> finishFetch(fetch));
  }

  private void acceptChunk(Fetch fetch, ChunkLoader.Summary summary, Chunk chunk) {
    double batchBytes = (double) summary.fetchedBytes() / chunk.run().range().size();
    meanBatchBytes = fetchedBytes == 0 ? batchBytes : (meanBatchBytes + batchBytes) / 2;
    fetchedBytes += summary.fetchedBytes();
    timeoutMs =
        Math.clamp(
            4 * summary.fetchMs(), Math.max(MIN_TIMEOUT_MS, timeoutMs * 7 / 8), MAX_TIMEOUT_MS);
    listener.recordResponse(
        summary,
        fetch.queuedBytesAtStart(),
        fetchedBytes - fetch.fetchedBytesAtStart(),
        context.getNowMs() - fetch.startMs());
    expansion = Math.max(1, (double) chunk.sizeBytes() / summary.fetchedBytes());
    if (context.index().addChunk(chunk)) {
      listener.acceptChunk(chunk);
    }
    finishFetch(fetch);
  }

  private void finishFetch(Fetch fetch) {
    fetches.remove(fetch);
    listener.resumeFetching();
  }

  private <T> T selectRandomElement(List<T> elements) {
    return elements.get(context.environment().random().nextInt(elements.size()));
  }
}
