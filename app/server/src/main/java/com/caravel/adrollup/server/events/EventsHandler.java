package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.ContentEncoding;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.InputSchema;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.ingest.LocalTimeZone;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.log.ClockReading;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.AsyncRouteHandler;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.RouteHandler;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code POST /v1/events}: admits, buffers and parses a request, and appends it to the log.
 */
final class EventsHandler implements AsyncRouteHandler {
  private static final long RETRY_AFTER_MS = 100;
  private static final int MAX_COMBINED_BODY_BYTES = 64 << 10;
  private static final Set<InputFormat> TEXT_FORMATS =
      Set.of(InputFormat.NDJSON, InputFormat.JSON, InputFormat.CSV);

  record Acceptance(int accepted, String minWatermark) {}

  record PartialAcceptance(
      int accepted, int rejected, List<LineError> errors, String minWatermark) {}

  private final NodeEnvironment environment;
  private final SiteLog log;
  private final IngestAdmission admission;
  private final BatchSaver saver;
  private final RequestCombiner combiner;
  private final LongAdder receivedBytes = new LongAdder();
  private final SenderMetrics senderMetrics = new SenderMetrics();

  /** Large requests may hold maxBytes of memory, and small ones a further quarter of that. */
  EventsHandler(NodeEnvironment environment, SiteLog log, long maxBytes) {
    this.environment = environment;
    this.log = log;
    admission = new IngestAdmission(environment.clock(), maxBytes);
    saver = new BatchSaver(environment, log);
    combiner = new RequestCombiner(environment.loop(), environment.clock(), saver, maxBytes / 4);
  }

  @Override
  public CompletableFuture<RouteHandler> startRequest(Exchange exchange) {
    senderMetrics.recordTokenUse(exchange.getPrincipal());
    Settings initialSettings = environment.settings();
    IngestRequest request = parseHeaders(exchange);
    exchange.limitBody(request.maxBodyBytes());
    CompletableFuture<SavedRequest> outcome =
        canCombine(exchange, request)
            ? saveCombined(exchange, request, initialSettings)
            : saver
                .checkWritable()
                .thenCompose(_ -> saveSeparately(exchange, request, initialSettings));
    return outcome.thenApply(saved -> _ -> sendResult(exchange, saved, initialSettings));
  }

  /** Accepts short uncompressed text, whose length bounds the delay that it causes its group. */
  private static boolean canCombine(Exchange exchange, IngestRequest request) {
    return exchange.getContentLength() >= 0
        && exchange.getContentLength() <= MAX_COMBINED_BODY_BYTES
        && request.encoding() == ContentEncoding.IDENTITY
        && TEXT_FORMATS.contains(request.format());
  }

  private CompletableFuture<SavedRequest> saveCombined(
      Exchange exchange, IngestRequest request, Settings initialSettings) {
    int bodyBytes = (int) exchange.getContentLength();
    combiner.reserveMemory(bodyBytes);
    byte[] body = new byte[bodyBytes];
    ByteBuf output = Unpooled.wrappedBuffer(body).clear();
    return exchange
        .receiveBody(part -> output.writeBytes(part, part.readerIndex(), part.readableBytes()))
        .thenCompose(
            _ -> {
              receivedBytes.add(bodyBytes);
              ClockReading time = log.readClock();
              return combiner.saveRequest(
                  applyTimeLimits(request, time),
                  new ByteArrayInputStream(body, 0, output.writerIndex()),
                  result -> approveResult(exchange, result, time, initialSettings));
            })
        .whenComplete((_, _) -> combiner.releaseMemory(bodyBytes));
  }

  /** Measures the age of the events after the upload, which can be long. */
  private CompletableFuture<SavedRequest> saveSeparately(
      Exchange exchange, IngestRequest request, Settings initialSettings) {
    long maxQueueDelayMs = environment.settings().getMillis(EventsFeature.MAX_QUEUE_DELAY);
    IngestAdmission.Permit permit =
        admission.admitRequest(exchange.getContentLength(), maxQueueDelayMs);
    BufferedBody body = new BufferedBody(permit);
    return exchange
        .receiveBody(body::appendBytes)
        .thenCompose(
            _ -> {
              receivedBytes.add(body.getByteCount());
              ClockReading time = log.readClock();
              permit.enterQueue();
              return environment
                  .loop()
                  .offload(
                      WorkerPool.FOLD,
                      () -> {
                        permit.leaveQueue();
                        IngestResult result =
                            IngestParser.parse(body.openStream(), applyTimeLimits(request, time));
                        approveResult(exchange, result, time, initialSettings);
                        return result;
                      });
            })
        .whenComplete((_, _) -> permit.close())
        .thenCompose(
            result ->
                saver
                    .saveBatches(result.batches())
                    .thenApply(position -> new SavedRequest(result, position)));
  }

  private IngestRequest applyTimeLimits(IngestRequest request, ClockReading time) {
    return request.withCurrentTime(time.wallTimeMs(), log.getOpenPeriodStartMs(time.wallTimeMs()));
  }

  /** Throws if the events of result must not be saved, and notes a backfill for the audit log. */
  private void approveResult(
      Exchange exchange, IngestResult result, ClockReading time, Settings initialSettings) {
    ClockCheck.checkClock(environment.nodeName(), time, result.rejectedCountsByCode().keySet());
    // Only a node that has lost its peers can have missed a declaration, and a rejection is final.
    if (time.agreement() == ClockReading.Agreement.UNCONFIRMED && result.hasUnknownNames()) {
      throw ServiceException.unavailable(
          "schema_outdated",
          "An event has a field or a type that node=%s does not know, and no peer confirms its schema; send the request to another node"
              .formatted(environment.nodeName()),
          RETRY_AFTER_MS);
    }
    if (exchange.getPrincipal().hasScope(Scope.BACKFILL)) {
      exchange.addAuditDetail("backfill_events", result.acceptedCount());
      if (!result.reasons().isEmpty()) {
        exchange.addAuditDetail("reasons", result.reasons());
      }
    } else {
      log.checkPeriodOpen(result.minEventTimeMs());
    }
    EventRules.checkRetentionUnchanged(initialSettings, environment.settings());
  }

  private void sendResult(Exchange exchange, SavedRequest saved, Settings initialSettings)
      throws IOException {
    EventRules.checkRetentionUnchanged(initialSettings, environment.settings());
    IngestResult result = saved.result();
    String position = saved.position();
    if (result.rejectedCount() == 0) {
      exchange.sendJson(200, new Acceptance(result.acceptedCount(), position));
      return;
    }
    senderMetrics.recordRejections(result.rejectedCountsByCode());
    LineError firstError = result.errors().getFirst();
    exchange.sendProblem(
        422,
        "events_rejected",
        "%d events are saved and %d are rejected: %s. The first error is on line %d: %s"
            .formatted(
                result.acceptedCount(),
                result.rejectedCount(),
                new TreeMap<>(result.rejectedCountsByCode()),
                firstError.line(),
                firstError.detail()),
        new PartialAcceptance(
            result.acceptedCount(), result.rejectedCount(), result.errors(), position));
  }

  void collectMetrics(MetricSink sink) {
    sink.addCounter(
        "adrollup_ingest_received_bytes_total",
        "Bytes of admitted request bodies, before decompression.",
        receivedBytes);
    senderMetrics.collectMetrics(sink);
    sink.addGauge(
        "adrollup_ingest_buffered_bytes",
        "Memory of the request bodies that are not yet parsed.",
        admission.getReservedBytes() + combiner.getReservedBytes());
    sink.addGauge(
        "adrollup_ingest_queue_delay_seconds",
        "Predicted wait of a new request for a parser.",
        admission.getQueueDelayMs() / 1e3);
  }

  private IngestRequest parseHeaders(Exchange exchange) {
    boolean isBackfill = exchange.getPrincipal().hasScope(Scope.BACKFILL);
    exchange.checkQueryParameters(ReadOptions.PARAMETER_NAMES.toArray(String[]::new));
    Settings settings = environment.settings();
    return IngestRequest.fromHeaders(
        exchange.getHeader("content-type"),
        exchange.getHeader("content-encoding"),
        ReadOptions.fromParameters(
            name -> getParameter(exchange, name, isBackfill),
            InputSchema.of(environment.topology().schema())),
        EventRules.create(settings, isBackfill, environment.clock().getWallTimeMs()),
        settings);
  }

  /** An update of the zone rules must not interrupt a live sender, whose events are new. */
  private static @Nullable String getParameter(Exchange exchange, String name, boolean isBackfill) {
    String value = exchange.getQueryParameter(name);
    return value == null && !isBackfill && name.equals("zone_rules")
        ? LocalTimeZone.CURRENT_RULES
        : value;
  }
}
