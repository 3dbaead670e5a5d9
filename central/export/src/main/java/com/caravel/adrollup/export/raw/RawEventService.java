package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the raw events behind reports. Each page reads a new snapshot; its cursor is a
 * position in a fixed order and a {@link LogPosition}, so paging returns no item twice and skips
 * none that existed when it began. Thread-safe. Cancelling a result stops its scan on every node.
 */
public final class RawEventService {
  private static final int DEFAULT_IDS_PER_PAGE = 1 << 21;

  /** The approximate heap size of one listed id or count. */
  private static final long ITEM_BYTES = 600;

  /** Exceeds {@link PageBounds#estimateBytes} of an event with the longest values. */
  private static final long MAX_EVENT_BYTES = 20 << 10;

  private static final long MAX_PAGE_BYTES = 8 << 20;
  private static final int PAGES_PER_BUDGET = 8;

  /** A coordinator holds the shards' pages, and their encoded form. */
  private static final int COORDINATOR_PAGE_COPIES = 2;

  private final EventLoop loop;
  private final QueryService queries;
  private final EventChunkOperation chunkOperation;
  private final int idsPerPage;
  private final long maxPageBytes;
  private final ListingOperation<EventPageScan, EventPageScan.Result> eventOperation;
  private final ListingOperation<IdHashScan, IdHashSet> hashOperation;
  private final EventScanOperation<IdOccurrenceScan, IdOccurrenceScan.Result> occurrenceOperation;
  private final ListingOperation<HistoryPageScan, HistoryPageScan.Result> historyOperation;
  private final EventScanOperation<ConflictCountScan, ConflictCountScan.Result>
      conflictCountOperation;

  public RawEventService(EventLoop loop, QueryService queries) {
    this(
        loop,
        queries,
        DEFAULT_IDS_PER_PAGE,
        Math.min(MAX_PAGE_BYTES, MemoryBudget.SHARD_RESULTS.getBytes() / PAGES_PER_BUDGET));
  }

  /**
   * Creates a service that examines {@code idsPerPage} ids for one page of repeated ids, and ends
   * other pages at about {@code maxPageBytes} of heap.
   */
  RawEventService(EventLoop loop, QueryService queries, int idsPerPage, long maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
    this.loop = loop;
    this.queries = queries;
    chunkOperation = new EventChunkOperation(loop);
    this.idsPerPage = idsPerPage;
    ShardEngine engine = queries.getEngine();
    eventOperation =
        new ListingOperation<>(
            "event_page",
            EventPageScan.class,
            Codec.ofJson(EventPageScan.Result.class),
            EventPageScan.Result::byteCount,
            queries.getEnvironment(),
            engine);
    hashOperation =
        new ListingOperation<>(
            "id_hash_page",
            IdHashScan.class,
            IdHashSet.CODEC,
            hashes -> Long.BYTES * hashes.streamHashes().count(),
            queries.getEnvironment(),
            engine);
    occurrenceOperation =
        new EventScanOperation<>(
            "id_occurrences",
            IdOccurrenceScan.class,
            Codec.ofJson(IdOccurrenceScan.Result.class),
            result -> ITEM_BYTES * result.ids().size(),
            loop,
            engine);
    historyOperation =
        new ListingOperation<>(
            "history_page",
            HistoryPageScan.class,
            Codec.ofJson(HistoryPageScan.Result.class),
            HistoryPageScan.Result::byteCount,
            queries.getEnvironment(),
            engine);
    conflictCountOperation =
        new EventScanOperation<>(
            "conflict_counts",
            ConflictCountScan.class,
            Codec.ofJson(ConflictCountScan.Result.class),
            result -> ITEM_BYTES * result.countsByAdvertiser().size(),
            loop,
            engine);
    queries.registerOperation(chunkOperation);
    queries.registerOperation(eventOperation);
    queries.registerOperation(hashOperation);
    queries.registerOperation(occurrenceOperation);
    queries.registerOperation(historyOperation);
    queries.registerOperation(conflictCountOperation);
  }

  /**
   * Returns the winning bodies of the matching events, by time, advertiser, type and id. If the
   * request names no advertiser, the order is UTC day, advertiser, time, type and id.
   */
  public CompletableFuture<RawPage<Event>> listEvents(RawRequest request) {
    return fetchPage(
        request,
        MAX_EVENT_BYTES,
        eventOperation,
        bounds -> new EventPageScan(request.selector(), bounds),
        (result, completeness) ->
            new RawPage<>(
                result.events(),
                PageCursor.encodeCursor(result.end(), null),
                completeness,
                result.byteCount()));
  }

  /** Opens an export of the winning bodies of all matching events. The caller must close it. */
  public CompletableFuture<RawExport> openExport(RawRequest request) {
    CompletableFuture<RawExport> opened = new CompletableFuture<>();
    CompletableFuture<Boolean> query =
        queries.runQuery(
            request.query(),
            QueryKind.BACKGROUND,
            attempt -> {
              LongFunction<CompletableFuture<List<ByteBuffer>>> reader =
                  index -> readChunk(request, 0, index, attempt.getSession());
              return reader
                  .apply(0)
                  .thenComposeAsync(
                      firstChunk -> {
                        RawExport export =
                            new RawExport(firstChunk, reader, attempt.checkCompleteness());
                        opened.complete(export);
                        return export.awaitClose();
                      },
                      loop);
            });
    var _ = query.exceptionally(opened::completeExceptionally);
    var _ = opened.handle((_, failure) -> failure != null && query.cancel(false));
    return opened;
  }

  /**
   * Reads a chunk of the export {@code exportIndex} of a background {@code session}, as {@link
   * RawExport#readChunk} does. Chunks are read in order, from 0.
   */
  public CompletableFuture<List<ByteBuffer>> readChunk(
      RawRequest request, int exportIndex, long chunkIndex, ClusterSession session) {
    var parameters = new EventChunkOperation.Request(exportIndex, chunkIndex, request.selector());
    return Futures.composeOn(
        loop,
        () ->
            chunkOperation.gatherResult(new ShardRequest<>(request.query(), parameters), session));
  }

  /**
   * Returns the conflicts of the events with a matching body, in the order of {@link #listEvents}.
   */
  public CompletableFuture<RawPage<Conflict>> listConflicts(RawRequest request) {
    return listHistories(
        request,
        /* requiresConflict= */ true,
        (result, completeness) -> {
          List<Conflict> conflicts =
              result.histories().stream()
                  .flatMap(history -> history.listConflicts().stream())
                  .toList();
          if (conflicts.size() <= request.limit()) {
            return new RawPage<>(
                conflicts,
                PageCursor.encodeCursor(result.end(), result.lastBody()),
                completeness,
                result.byteCount());
          }
          Event lastLoser = conflicts.get(request.limit() - 1).loser();
          return new RawPage<>(
              conflicts.subList(0, request.limit()),
              PageCursor.encodeCursor(lastLoser.getIdentity(), lastLoser),
              completeness,
              result.byteCount());
        });
  }

  /**
   * Returns the events that have several bodies of which one matches, in the order of {@link
   * #listEvents}. The bodies that exceed one history continue in the next page's first one.
   */
  public CompletableFuture<RawPage<EventHistory>> listRevisions(RawRequest request) {
    return listHistories(
        request,
        /* requiresConflict= */ false,
        (result, completeness) ->
            new RawPage<>(
                result.histories(),
                PageCursor.encodeCursor(result.end(), result.lastBody()),
                completeness,
                result.byteCount()));
  }

  /**
   * Returns the number of conflicts of each advertiser that has any among the events that query
   * selects. Replicas with equal digests give equal counts.
   */
  public CompletableFuture<Map<Long, Long>> countConflicts(ReportQuery query) {
    ConflictCountScan scan =
        new ConflictCountScan(new EventSelector(null, null, null, null, null, true));
    return queries.runQuery(
        query,
        QueryKind.BILLING,
        attempt ->
            conflictCountOperation
                .gatherResult(new ShardRequest<>(query, scan), attempt.getSession())
                .thenApply(
                    result -> {
                      var _ = attempt.checkCompleteness();
                      return result.countsByAdvertiser();
                    }));
  }

  private <T> CompletableFuture<RawPage<T>> listHistories(
      RawRequest request,
      boolean requiresConflict,
      BiFunction<HistoryPageScan.Result, Completeness, RawPage<T>> pageFactory) {
    PageCursor cursor = PageCursor.decodeCursor(request);
    Event lastListedBody = cursor == null ? null : cursor.lastLoser();
    return fetchPage(
        request,
        MAX_EVENT_BYTES * HistoryPageScan.MAX_BODIES_PER_HISTORY,
        historyOperation,
        bounds -> new HistoryPageScan(request.selector(), bounds, requiresConflict, lastListedBody),
        pageFactory);
  }

  /** Returns ids that matching events use at several times. A page before the last may be empty. */
  public CompletableFuture<RawPage<RepeatedId>> listRepeatedIds(RawRequest request) {
    long startHash =
        Objects.requireNonNullElse(request.decodeCursor(Long.class, hash -> hash >= 0), 0L);
    LogPosition position = request.decodeListingPosition();
    return queries.runQuery(
        request.query(),
        QueryKind.MULTIPLE_CALLS,
        attempt -> {
          IdHashScan scan =
              new IdHashScan(
                  request.selector(),
                  startHash,
                  idsPerPage / attempt.getSession().getTargetCount());
          return hashOperation
              .gatherPage(request.query(), scan, position, attempt.getSession())
              .thenCompose(
                  hashes ->
                      resolveRepeatedHashes(request, hashes.value(), attempt)
                          .thenApply(page -> page.withPosition(request, hashes.position())));
        });
  }

  private CompletableFuture<RawPage<RepeatedId>> resolveRepeatedHashes(
      RawRequest request, IdHashSet hashes, QueryAttempt attempt) {
    List<Long> repeatedHashes = hashes.findRepeatedHashes(request.limit() + 1);
    long endHash =
        repeatedHashes.size() > request.limit() ? repeatedHashes.getLast() : hashes.getEndHash();
    String nextCursor = endHash < IdHashScan.HASH_LIMIT ? RawRequest.encodeCursor(endHash) : null;
    IdOccurrenceScan scan =
        new IdOccurrenceScan(
            request.selector(), repeatedHashes.stream().limit(request.limit()).toList());
    // An id with one event only shares its hash with another id.
    return occurrenceOperation
        .gatherResult(new ShardRequest<>(request.query(), scan), attempt.getSession())
        .thenApply(
            result ->
                new RawPage<>(
                    result.ids().stream().filter(id -> id.eventCount() > 1).toList(),
                    nextCursor,
                    attempt.checkCompleteness(),
                    occurrenceOperation.estimateResultBytes(result)));
  }

  private <S extends EventScan<R>, R, T> CompletableFuture<RawPage<T>> fetchPage(
      RawRequest request,
      long maxItemBytes,
      ListingOperation<S, R> operation,
      Function<PageBounds, S> scanFactory,
      BiFunction<R, Completeness, RawPage<T>> pageFactory) {
    PageCursor cursor = PageCursor.decodeCursor(request);
    LogPosition position = request.decodeListingPosition();
    boolean includesStart = cursor != null && cursor.lastLoser() != null;
    PageBounds bounds =
        new PageBounds(
            cursor == null ? null : cursor.toIdentity(),
            includesStart,
            request.query().options().advertisers(),
            request.limit(),
            Math.min(maxPageBytes, maxItemBytes * request.limit()));
    return queries.runQuery(
        request.query(),
        QueryKind.SINGLE_CALL,
        attempt -> {
          // Identities spread evenly over the shards, so each has about the same part of a page.
          int shardCount = attempt.getSession().getShardCount();
          long shardBytes = Math.min(bounds.maxBytes(), maxPageBytes / shardCount);
          ReportQuery query = narrowRange(request.query(), bounds.start());
          S scan = scanFactory.apply(bounds.withMaxBytes(shardBytes));
          return queries
              .getEngine()
              .runWithMemory(
                  shardBytes * shardCount * COORDINATOR_PAGE_COPIES,
                  () -> operation.gatherPage(query, scan, position, attempt.getSession()))
              .thenApply(
                  result ->
                      pageFactory
                          .apply(result.value(), attempt.checkCompleteness())
                          .withPosition(request, result.position()));
        });
  }

  /** Removes the part of the range whose events all precede {@code start}. */
  private static ReportQuery narrowRange(ReportQuery query, @Nullable EventIdentity start) {
    if (start == null) {
      return query;
    }
    long startMs =
        start.eventTimeMs()
            - (query.getNamedAdvertisers().isEmpty()
                ? Math.floorMod(start.eventTimeMs(), PageBounds.DAY_MS)
                : 0);
    return query.toBuilder()
        .range(Math.clamp(startMs, query.fromMs(), query.toMs() - 1), query.toMs())
        .build();
  }
}
