package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.ingest.LocalTimeZone;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.log.ClockReading;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.RouteHandler;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code POST /v1/events}: admits, buffers and parses a request, and appends it to the log.
 */
final class EventsHandler implements RouteHandler {
  private static final long RETRY_AFTER_MS = 100;

  record Acceptance(int accepted, String minWatermark) {}

  record PartialAcceptance(
      int accepted, int rejected, List<LineError> errors, String minWatermark) {}

  private final NodeEnvironment environment;
  private final SiteLog log;
  private final IngestAdmission admission;
  private final LongAdder receivedBytes = new LongAdder();
  private final SenderMetrics senderMetrics = new SenderMetrics();

  EventsHandler(NodeEnvironment environment, SiteLog log, IngestAdmission admission) {
    this.environment = environment;
    this.log = log;
    this.admission = admission;
  }

  @Override
  public void handle(Exchange exchange) throws IOException, InterruptedException {
    senderMetrics.recordTokenUse(exchange.getPrincipal());
    boolean isBackfill = exchange.getPrincipal().hasScope(Scope.BACKFILL);
    long floorMs = environment.settings().get(RetentionSettings.INGEST_FLOOR);
    ClockReading time = log.readClock();
    IngestResult result =
        parseBody(exchange, parseHeaders(exchange, isBackfill, time.wallTimeMs()));
    ClockCheck.checkClock(environment.nodeName(), time, result.rejectedCountsByCode().keySet());
    if (isBackfill) {
      exchange.addAuditDetail("backfill_events", result.acceptedCount());
      if (!result.reasons().isEmpty()) {
        exchange.addAuditDetail("reasons", result.reasons());
      }
    }
    checkFloorUnchanged(floorMs);
    List<Long> offsets = Futures.await(appendBatches(result));
    checkFloorUnchanged(floorMs);
    String position = PositionCodec.encodePosition(log.getPosition(offsets));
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

  /**
   * Takes the time of saving only now, so that a slow upload cannot displace what was saved
   * meanwhile.
   */
  private CompletableFuture<List<Long>> appendBatches(IngestResult result) {
    boolean addsTime = FeatureLevel.isEnabled(environment.settings(), FeatureLevel.RELEASE_0_2);
    long savedAtMs = environment.clock().getWallTimeMs();
    return Futures.collectAll(
        result.batches().stream()
            .map(
                batch ->
                    log.append(
                        addsTime
                            ? BatchCodec.addSavedTime(batch.bytes(), savedAtMs)
                            : batch.bytes(),
                        batch.eventCount()))
            .toList());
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
        admission.getReservedBytes());
    sink.addGauge(
        "adrollup_ingest_queue_delay_seconds",
        "Predicted wait of a new request for a parser.",
        admission.getQueueDelayMs() / 1e3);
  }

  /** Replicas may drop events that were checked against an earlier floor. */
  private void checkFloorUnchanged(long floorMs) {
    if (environment.settings().get(RetentionSettings.INGEST_FLOOR) != floorMs) {
      throw ServiceException.unavailable(
          "retention_changed",
          "retention_ingest_floor changed during the request; repeat it",
          RETRY_AFTER_MS);
    }
  }

  private IngestRequest parseHeaders(Exchange exchange, boolean isBackfill, long nowMs) {
    exchange.checkQueryParameters(ReadOptions.PARAMETER_NAMES.toArray(String[]::new));
    Settings settings = environment.settings();
    return IngestRequest.fromHeaders(
        exchange.getHeader("Content-Type"),
        exchange.getHeader("Content-Encoding"),
        ReadOptions.fromParameters(name -> getParameter(exchange, name, isBackfill)),
        EventRules.create(settings, isBackfill, nowMs),
        settings);
  }

  /** An update of the zone rules must not interrupt a live sender, whose events are new. */
  private static @Nullable String getParameter(Exchange exchange, String name, boolean isBackfill) {
    String value = exchange.getQueryParameter(name);
    return value == null && !isBackfill && name.equals("zone_rules")
        ? LocalTimeZone.CURRENT_RULES
        : value;
  }

  private IngestResult parseBody(Exchange exchange, IngestRequest request)
      throws IOException, InterruptedException {
    InputStream input = exchange.openBody(request.maxBodyBytes());
    long maxQueueDelayMs = environment.settings().getMillis(EventsFeature.MAX_QUEUE_DELAY);
    try (IngestAdmission.Permit permit =
        admission.admitRequest(exchange.getContentLength(), maxQueueDelayMs)) {
      BufferedBody body = new BufferedBody(input, permit);
      receivedBytes.add(body.getByteCount());
      permit.enterQueue();
      // Virtual threads are not preempted, so parsing on one would delay refusals and health
      // checks.
      return Futures.await(
          environment
              .loop()
              .offload(
                  WorkerPool.FOLD,
                  () -> {
                    permit.leaveQueue();
                    return IngestParser.parse(body.openStream(), request);
                  }));
    }
  }
}
