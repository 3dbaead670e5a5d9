package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CurrencyResolver;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.report.ReportComposer;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.report.EventSource;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads for one statement, with the authorization, admission and memory budget of the HTTP routes.
 */
final class StatementSource implements EventSource {
  private static final int MAX_RESTART_COUNT = 8;

  /** Each serving table that turns out to be outdated restarts the statement. */
  private static final int MAX_SERVING_RESTART_COUNT = 3;

  /** Operators are not admitted like reports, so they share a quarter of the cores. */
  private static final Semaphore CORE_PERMITS =
      new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), true);

  private final QueryService queries;
  private final RawEventService rawEvents;
  private final ReportRequests requests;
  private final ResponseMemory responseMemory;
  private final SqlClient client;
  private final Principal principal;
  private final String minWatermark;
  private final RequestContext context;
  private final Limits limits;
  private final ResponseMemory.Reservation reservation;
  private final Map<ReportQuery, ReportComposer> composers = new HashMap<>();
  private @Nullable StatementSnapshot snapshot;
  private int restartCount;
  private int exportCount;
  private boolean needsAllAdvertisers;
  private boolean needsBackground;
  private boolean holdsCore;
  private long reservedBytes;

  /**
   * Like that of an HTTP response, the size of a statement's only report has no limit but its rows.
   */
  private long onlyReportBytes;

  private long chunkBytes;

  StatementSource(
      QueryService queries,
      RawEventService rawEvents,
      ReportRequests requests,
      ResponseMemory responseMemory,
      SqlClient client,
      String minWatermark) {
    this.queries = queries;
    this.rawEvents = rawEvents;
    this.requests = requests;
    this.responseMemory = responseMemory;
    this.client = client;
    this.minWatermark = minWatermark;
    principal = client.getPrincipal();
    context = requests.createContext(principal);
    reservation = responseMemory.createReservation(principal);
    Settings settings = queries.getEnvironment().settings();
    limits =
        new Limits(
            settings.get(RetentionSettings.RAW_FLOOR),
            settings.get(RetentionSettings.ROLLUP_FLOOR),
            settings.get(QuerySettings.MAX_RESULT_ROWS),
            settings.getMillis(QuerySettings.QUERY_TIMEOUT));
  }

  @Override
  public Limits getLimits() {
    return limits;
  }

  @Override
  public List<Long> listAdvertisers() {
    return principal.canReadAdvertiser(null) ? List.of() : List.copyOf(principal.advertisers());
  }

  @Override
  public ReportQuery parseReport(ObjectNode request) {
    return ReportRequests.parseReport(principal, completeRequest(request), context);
  }

  @Override
  public Report fetchReport(ReportQuery query, boolean isOnlyRead) {
    releaseCore();
    if (isOnlyRead) {
      Report report = client.awaitResult(responseMemory.executeReport(queries, principal, query));
      onlyReportBytes = report.heapBytes();
      reservation.addReport(query.advertiser(), onlyReportBytes);
      return report;
    }
    StatementSnapshot current = openSnapshot(query);
    return runRead(
        current,
        attempt ->
            restartCount > MAX_SERVING_RESTART_COUNT
                ? queries.composeReport(query, attempt)
                : composers
                    .computeIfAbsent(query, queries::createComposer)
                    .composeReport(query, attempt));
  }

  @Override
  public RawEvents openEvents(ObjectNode body) {
    RawRequest request = RawRequest.parseExport(completeRequest(body), context);
    ReportRequests.checkAccess(principal, request.query());
    // Only a background session frees each chunk's memory, and may outlast query_timeout.
    needsBackground = true;
    // A wider session could not replace this one once rows have been sent.
    needsAllAdvertisers = true;
    StatementSnapshot current = openSnapshot(request.query());
    int exportIndex = exportCount++;
    LongFunction<List<ByteBuffer>> chunkReader =
        chunkIndex -> {
          List<ByteBuffer> chunk =
              runRead(
                  current,
                  attempt ->
                      rawEvents.readChunk(request, exportIndex, chunkIndex, attempt.getSession()));
          chunkBytes = Math.max(chunkBytes, chunk.stream().mapToLong(ByteBuffer::remaining).sum());
          reserveMemory(reservedBytes);
          return chunk;
        };
    List<ByteBuffer> firstChunk = chunkReader.apply(0);
    Completeness completeness =
        runRead(current, attempt -> CompletableFuture.completedFuture(attempt.checkCompleteness()));
    return new RawEvents(
        CurrencyResolver.addCurrencies(request.query(), context),
        completeness,
        new ChunkEvents(firstChunk, chunkReader));
  }

  @Override
  public Map<Long, String> readNames(long advertiser, String dimension) {
    return requests.readNames(
        principal, advertiser, Dimension.findByFieldName(dimension).orElseThrow());
  }

  @Override
  public void reserveMemory(long byteCount) {
    reservedBytes = byteCount;
    if (byteCount - onlyReportBytes > responseMemory.getMaxReservationBytes()) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the statement's intermediate results exceed its %d bytes of memory"
              .formatted(responseMemory.getMaxReservationBytes()),
          "Filter or aggregate before joins, windows and sorts, or add a LIMIT.");
    }
    reservation.grow(byteCount + chunkBytes);
  }

  @Override
  public void checkCancelled() {
    client.checkCancelled();
  }

  @Override
  public void acquireCore() {
    releaseCore();
    CORE_PERMITS.acquireUninterruptibly();
    holdsCore = true;
  }

  @Override
  public void releaseCore() {
    if (holdsCore) {
      holdsCore = false;
      CORE_PERMITS.release();
    }
  }

  @Override
  public void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  @Override
  public void close() {
    releaseCore();
    releaseSnapshot();
    reservation.close();
  }

  private RequestValue completeRequest(ObjectNode request) {
    return new RequestValue(
        "", minWatermark.isEmpty() ? request : request.put("min_watermark", minWatermark));
  }

  /** Restarts the statement if its session is not of the kind that {@code query} needs. */
  private StatementSnapshot openSnapshot(ReportQuery query) {
    QueryKind kind = needsBackground ? QueryKind.BACKGROUND : QueryKind.MULTIPLE_CALLS;
    if (snapshot == null) {
      snapshot =
          new StatementSnapshot(
              queries, client, needsAllAdvertisers ? selectAllAdvertisers(query) : query, kind);
    } else if (snapshot.getKind() != kind || !snapshot.coversAdvertisers(query)) {
      needsAllAdvertisers |= !snapshot.coversAdvertisers(query);
      releaseSnapshot();
      throw new SnapshotLostException();
    }
    return snapshot;
  }

  private ReportQuery selectAllAdvertisers(ReportQuery query) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", Instant.ofEpochMilli(query.fromMs()).toString())
            .put("to", Instant.ofEpochMilli(query.toMs()).toString());
    listAdvertisers()
        .forEach(advertiser -> request.withArrayProperty("advertiser").add(advertiser));
    return query.toBuilder()
        .advertiser(null)
        .options(ReportQueryParser.parseQuery(completeRequest(request), context).options())
        .build();
  }

  private <T> T runRead(
      StatementSnapshot current, Function<QueryAttempt, CompletableFuture<T>> read) {
    releaseCore();
    try {
      return current.runRead(read);
    } catch (SnapshotLostException e) {
      if (++restartCount > MAX_RESTART_COUNT) {
        throw ServiceException.unavailable(
            "session_lost", "The statement lost its snapshot %d times".formatted(restartCount), 0);
      }
      throw e;
    }
  }
}
