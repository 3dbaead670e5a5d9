package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.ingest.LocalTimeZone;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.log.ClockReading;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.RouteHandler;
import com.caravel.adrollup.server.http.SmallRequestHandler;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code POST /v1/events}: admits, buffers and parses a request, and appends it to the log.
 */
final class EventsHandler implements SmallRequestHandler {
  private static final long RETRY_AFTER_MS = 100;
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
  public void handle(Exchange exchange) throws IOException, InterruptedException {
    senderMetrics.recordTokenUse(exchange.getPrincipal());
    Settings initialSettings = environment.settings();
    IngestResult result = parseBody(exchange, parseHeaders(exchange), initialSettings);
    String position = Futures.await(saver.saveBatches(result.batches()));
    sendResult(exchange, new SavedRequest(result, position), initialSettings);
  }

  /** Accepts uncompressed text, whose length bounds the time for which it delays its group. */
  @Override
  public boolean acceptsRequest(Exchange exchange) {
    try {
      return exchange.getHeader("content-encoding") == null
          && TEXT_FORMATS.contains(InputFormat.fromContentType(exchange.getHeader("content-type")));
    } catch (ServiceException _) {
      return false;
    }
  }

  @Override
  public CompletableFuture<RouteHandler> startRequest(Exchange exchange) {
    senderMetrics.recordTokenUse(exchange.getPrincipal());
    Settings initialSettings = environment.settings();
    IngestRequest request = parseHeaders(exchange);
    long bodyBytes = exchange.getContentLength();
    combiner.reserveMemory(bodyBytes);
    return Futures.invokeSafely(
            () -> {
              byte[] body =
                  exchange.readBody((int) Math.min(MAX_BODY_BYTES, request.maxBodyBytes()));
              receivedBytes.add(body.length);
              ClockReading time = log.readClock();
              return combiner.saveRequest(
                  applyTimeLimits(request, time),
                  body,
                  result -> approveResult(exchange, result, time, initialSettings));
            })
        .whenComplete((_, _) -> combiner.releaseMemory(bodyBytes))
        .thenApply(saved -> _ -> sendResult(exchange, saved, initialSettings));
  }

  private IngestRequest applyTimeLimits(IngestRequest request, ClockReading time) {
    return request.withCurrentTime(time.wallTimeMs(), log.getOpenPeriodStartMs(time.wallTimeMs()));
  }

  /** Throws if the events of result must not be saved, and notes a backfill for the audit log. */
  private void approveResult(
      Exchange exchange, IngestResult result, ClockReading time, Settings initialSettings) {
    ClockCheck.checkClock(environment.nodeName(), time, result.rejectedCountsByCode().keySet());
    if (exchange.getPrincipal().hasScope(Scope.BACKFILL)) {
      exchange.addAuditDetail("backfill_events", result.acceptedCount());
      if (!result.reasons().isEmpty()) {
        exchange.addAuditDetail("reasons", result.reasons());
      }
    } else {
      log.checkPeriodOpen(result.minEventTimeMs());
    }
    checkRetentionUnchanged(initialSettings);
  }

  private void sendResult(Exchange exchange, SavedRequest saved, Settings initialSettings)
      throws IOException {
    checkRetentionUnchanged(initialSettings);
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

  /** Replicas may drop events that were checked against an earlier floor or list of purges. */
  private void checkRetentionUnchanged(Settings initialSettings) {
    Settings settings = environment.settings();
    if (!settings.equals(initialSettings)
        && !(settings
                .get(RetentionSettings.INGEST_FLOOR)
                .equals(initialSettings.get(RetentionSettings.INGEST_FLOOR))
            && RetentionSettings.getRejectedAdvertisers(initialSettings)
                .containsAll(RetentionSettings.getRejectedAdvertisers(settings)))) {
      throw ServiceException.unavailable(
          "retention_changed",
          "retention_ingest_floor or the purged advertisers changed during the request; repeat it",
          RETRY_AFTER_MS);
    }
  }

  private IngestRequest parseHeaders(Exchange exchange) {
    boolean isBackfill = exchange.getPrincipal().hasScope(Scope.BACKFILL);
    exchange.checkQueryParameters(ReadOptions.PARAMETER_NAMES.toArray(String[]::new));
    Settings settings = environment.settings();
    return IngestRequest.fromHeaders(
        exchange.getHeader("content-type"),
        exchange.getHeader("content-encoding"),
        ReadOptions.fromParameters(name -> getParameter(exchange, name, isBackfill)),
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

  /** Returns the approved events. Their age is measured after the upload, which can be long. */
  private IngestResult parseBody(Exchange exchange, IngestRequest request, Settings initialSettings)
      throws IOException, InterruptedException {
    InputStream input = exchange.openBody(request.maxBodyBytes());
    Futures.await(saver.checkWritable());
    long maxQueueDelayMs = environment.settings().getMillis(EventsFeature.MAX_QUEUE_DELAY);
    try (IngestAdmission.Permit permit =
        admission.admitRequest(exchange.getContentLength(), maxQueueDelayMs)) {
      BufferedBody body = new BufferedBody(input, permit);
      receivedBytes.add(body.getByteCount());
      ClockReading time = log.readClock();
      permit.enterQueue();
      // Virtual threads are not preempted, so parsing on one would delay refusals and health
      // checks.
      IngestResult result =
          Futures.await(
              environment
                  .loop()
                  .offload(
                      WorkerPool.FOLD,
                      () -> {
                        permit.leaveQueue();
                        return IngestParser.parse(
                            body.openStream(), applyTimeLimits(request, time));
                      }));
      approveResult(exchange, result, time, initialSettings);
      return result;
    }
  }
}
