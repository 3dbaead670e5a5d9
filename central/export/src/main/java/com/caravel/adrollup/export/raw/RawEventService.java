package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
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
 * position in a fixed order, so paging returns no item twice and skips none that existed when it
 * began. Thread-safe. Cancelling a result stops its scan on every node.
 */
public final class RawEventService {
  private static final int DEFAULT_IDS_PER_PAGE = 1 << 21;

  /** The approximate heap size of one listed item. */
  private static final long ITEM_BYTES = 600;

  private final EventLoop loop;
  private final QueryService queries;
  private final EventChunkOperation chunkOperation;
  private final int idsPerPage;
  private final EventScanOperation<EventPageScan, EventPageScan.Result> eventOperation;
  private final EventScanOperation<IdHashScan, IdHashSet> hashOperation;
  private final EventScanOperation<IdOccurrenceScan, IdOccurrenceScan.Result> occurrenceOperation;
  private final EventScanOperation<HistoryPageScan, HistoryPageScan.Result> historyOperation;
  private final EventScanOperation<ConflictCountScan, ConflictCountScan.Result>
      conflictCountOperation;

  public RawEventService(EventLoop loop, QueryService queries) {
    this(loop, queries, DEFAULT_IDS_PER_PAGE);
  }

  /** Creates a service that examines {@code idsPerPage} ids for one page of repeated ids. */
  RawEventService(EventLoop loop, QueryService queries, int idsPerPage) {
    this.loop = loop;
    this.queries = queries;
    chunkOperation = new EventChunkOperation(loop);
    this.idsPerPage = idsPerPage;
    ShardEngine engine = queries.getEngine();
    eventOperation =
        new EventScanOperation<>(
            "events",
            EventPageScan.class,
            Codec.ofJson(EventPageScan.Result.class),
            result -> ITEM_BYTES * result.events().size(),
            loop,
            engine);
    hashOperation =
        new EventScanOperation<>(
            "id_hashes",
            IdHashScan.class,
            IdHashSet.CODEC,
            hashes -> Long.BYTES * hashes.streamHashes().count(),
            loop,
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
        new EventScanOperation<>(
            "histories",
            HistoryPageScan.class,
            Codec.ofJson(HistoryPageScan.Result.class),
            result ->
                ITEM_BYTES
                    * result.histories().stream()
                        .mapToLong(history -> 1L + history.superseded().size())
                        .sum(),
            loop,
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
   * Returns the winning bodies of the matching events, by UTC day, advertiser, time, type and id.
   */
  public CompletableFuture<RawPage<Event>> listEvents(RawRequest request) {
    EventPageScan scan = createPageScan(request);
    return fetchPage(
        request,
        eventOperation,
        new ShardRequest<>(narrowRange(request.query(), scan.after()), scan),
        (result, completeness) -> {
          List<Event> events = result.events().stream().limit(request.limit()).toList();
          return new RawPage<>(
              events,
              events.size() < result.events().size()
                  ? RawRequest.encodeCursor(events.getLast().getIdentity())
                  : null,
              completeness);
        });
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
                  index -> readChunk(request, index, attempt.getSession());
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

  private CompletableFuture<List<ByteBuffer>> readChunk(
      RawRequest request, long chunkIndex, ClusterSession session) {
    var parameters = new EventChunkOperation.Request(chunkIndex, request.selector());
    return Futures.composeOn(
        loop,
        () ->
            chunkOperation.gatherResult(new ShardRequest<>(request.query(), parameters), session));
  }

  /**
   * Returns the conflicts of the events with a matching body, in the order of {@link #listEvents}.
   */
  public CompletableFuture<RawPage<Conflict>> listConflicts(RawRequest request) {
    return listHistories(request, /* requiresConflict= */ true, EventHistory::listConflicts);
  }

  /**
   * Returns the events that have several bodies of which one matches, in the order of {@link
   * #listEvents}.
   */
  public CompletableFuture<RawPage<EventHistory>> listRevisions(RawRequest request) {
    return listHistories(request, /* requiresConflict= */ false, List::of);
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
        QueryKind.SINGLE_CALL,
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
      RawRequest request, boolean requiresConflict, Function<EventHistory, List<T>> itemFactory) {
    EventPageScan page = createPageScan(request);
    return fetchPage(
        request,
        historyOperation,
        new ShardRequest<>(
            narrowRange(request.query(), page.after()),
            new HistoryPageScan(page, requiresConflict)),
        (result, completeness) -> {
          List<EventHistory> histories =
              result.histories().stream().limit(request.limit()).toList();
          return new RawPage<>(
              histories.stream().map(itemFactory).flatMap(List::stream).toList(),
              histories.size() < result.histories().size()
                  ? RawRequest.encodeCursor(histories.getLast().current().getIdentity())
                  : null,
              completeness);
        });
  }

  /** Returns ids that matching events use at several times. A page before the last may be empty. */
  public CompletableFuture<RawPage<RepeatedId>> listRepeatedIds(RawRequest request) {
    long startHash =
        Objects.requireNonNullElse(request.decodeCursor(Long.class, hash -> hash >= 0), 0L);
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
              .gatherResult(new ShardRequest<>(request.query(), scan), attempt.getSession())
              .thenCompose(hashes -> resolveRepeatedHashes(request, hashes, attempt));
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
                    attempt.checkCompleteness()));
  }

  private <S, R, T> CompletableFuture<RawPage<T>> fetchPage(
      RawRequest request,
      ShardOperation<S, R> operation,
      ShardRequest<S> shardRequest,
      BiFunction<R, Completeness, RawPage<T>> pageFactory) {
    return queries.runQuery(
        request.query(),
        QueryKind.SINGLE_CALL,
        attempt ->
            operation
                .gatherResult(shardRequest, attempt.getSession())
                .thenApply(result -> pageFactory.apply(result, attempt.checkCompleteness())));
  }

  /** Asks for one identity more than the limit, which shows whether another page follows. */
  private static EventPageScan createPageScan(RawRequest request) {
    EventIdentity after =
        request.decodeCursor(
            EventIdentity.class, identity -> identity.type() != null && identity.eventId() != null);
    return new EventPageScan(request.selector(), after, request.limit() + 1);
  }

  /** Removes the part of the range whose events all precede {@code after}. */
  private static ReportQuery narrowRange(ReportQuery query, @Nullable EventIdentity after) {
    if (after == null) {
      return query;
    }
    long startMs =
        after.eventTimeMs()
            - (query.advertiser() == null
                ? Math.floorMod(after.eventTimeMs(), EventPageScan.DAY_MS)
                : 0);
    return query.toBuilder()
        .range(Math.clamp(startMs, query.fromMs(), query.toMs() - 1), query.toMs())
        .build();
  }
}
