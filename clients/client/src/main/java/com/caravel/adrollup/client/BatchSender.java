package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers batches with retries, hedging and failover. Confined to the scheduler's one thread. */
final class BatchSender implements AutoCloseable {

  private static final String EVENTS_PATH = "/v1/events";
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long FORMAT_PROBE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private record Body(String contentType, HttpRequest.BodyPublisher publisher) {}

  private final ConnectionConfig connection;
  private final ProducerOptions options;
  private final ScheduledExecutorService scheduler;
  private final HttpClient httpClient;
  private final NodeSelector selector;
  private final String ndjsonPath;
  private final PositionUnion positions = new PositionUnion();
  private long nextWarningTimeNanos = System.nanoTime();
  private final Set<Delivery> deliveries = new HashSet<>();
  private boolean isAborted;

  /** When each node last refused the columnar format, which release 0.1.0 does not read. */
  private final Map<NodeState, Long> formatRefusalTimesNanos = new HashMap<>();

  BatchSender(
      ConnectionConfig connection, ProducerOptions options, ScheduledExecutorService scheduler)
      throws IOException {
    this.connection = connection;
    this.options = options;
    this.scheduler = scheduler;
    // Fails now, rather than at the first batch, if an optional library is missing.
    options.compression.createBody(new byte[0], 0);
    this.httpClient = connection.createHttpClient();
    this.selector = new NodeSelector(connection.urls(), options.failoverUrls);
    this.ndjsonPath =
        EVENTS_PATH
            + (options.ignoredFields.isEmpty()
                ? ""
                : "?ignore_fields="
                    + URLEncoder.encode(String.join(",", options.ignoredFields), UTF_8));
  }

  /** Starts to deliver batch, and later passes one result per event to resultHandler, once. */
  void deliverBatch(ProducerBatch batch, Consumer<List<SendResult>> resultHandler) {
    Delivery delivery = new Delivery(batch, resultHandler);
    deliveries.add(delivery);
    delivery.advance();
  }

  /** Returns the log position of all saved batches. Thread-safe. */
  String getPosition() {
    return positions.getPosition();
  }

  /** Fails all current and future deliveries. */
  void abortDeliveries() {
    isAborted = true;
    List.copyOf(deliveries).forEach(Delivery::advance);
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private boolean acceptsColumnar(NodeState node) {
    Long refusalTimeNanos = formatRefusalTimesNanos.get(node);
    return refusalTimeNanos == null
        || System.nanoTime() - refusalTimeNanos > FORMAT_PROBE_INTERVAL_NANOS;
  }

  private void logWarning(String message) {
    if (System.nanoTime() - nextWarningTimeNanos >= 0) {
      nextWarningTimeNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
      // A separate task, so that an exception from the handler cannot stop a delivery.
      scheduler.execute(() -> options.warningHandler.accept(message));
    }
  }

  /** The attempts for one batch. Repeats are harmless, because the cluster deduplicates events. */
  private final class Delivery {
    private final ProducerBatch batch;
    private final Consumer<List<SendResult>> resultHandler;

    /** The unanswered requests, oldest first. */
    private final Map<NodeState, CompletableFuture<?>> attemptsByNode = new LinkedHashMap<>();

    private final Map<Boolean, Body> bodiesByIsColumnar = new HashMap<>();
    private @Nullable ScheduledFuture<?> timer;
    private String lastError = "No node responded";
    private boolean isFinished;

    Delivery(ProducerBatch batch, Consumer<List<SendResult>> resultHandler) {
      this.batch = batch;
      this.resultHandler = resultHandler;
    }

    /** Starts another attempt if a node is eligible, and schedules the next call. */
    void advance() {
      cancelTimer();
      if (isAborted) {
        failBatch(
            "producer_closed", "The producer was closed before an acknowledgement. " + lastError);
        return;
      }
      long remainingNanos = options.deliveryTimeout.toNanos() - batch.getAgeNanos();
      if (remainingNanos <= 0) {
        failBatch(
            "delivery_timeout",
            "No acknowledgement within "
                + options.deliveryTimeout.toMillis()
                + " ms. "
                + lastError);
        return;
      }
      NodeState node = selector.selectNode(attemptsByNode.keySet());
      try {
        if (node != null) {
          startAttempt(node);
        }
      } catch (IOException | RuntimeException e) {
        failBatch("client_error", e.toString());
        return;
      }
      long delayNanos =
          attemptsByNode.isEmpty()
              ? selector.getMinRetryDelayNanos()
              : options.hedgeDelay.toNanos();
      timer =
          scheduler.schedule(
              this::advance, Math.min(delayNanos, remainingNanos), TimeUnit.NANOSECONDS);
    }

    private void startAttempt(NodeState node) throws IOException {
      boolean isColumnar = batch.getPayload() instanceof ColumnarPayload && acceptsColumnar(node);
      Body body = bodiesByIsColumnar.get(isColumnar);
      if (body == null) {
        BatchPayload payload = isColumnar ? batch.getPayload() : batch.getPayload().toNdjson();
        body = new Body(payload.getContentType(), payload.createBody(options.compression));
        bodiesByIsColumnar.put(isColumnar, body);
      }
      String path = batch.getPayload() instanceof NdjsonPayload ? ndjsonPath : EVENTS_PATH;
      HttpRequest request =
          connection
              .createRequestBuilder(node.getUrl(), path, options.requestTimeout)
              .header("Content-Type", body.contentType())
              .header("Content-Encoding", options.compression.getContentEncoding())
              .POST(body.publisher())
              .build();
      CompletableFuture<HttpResponse<byte[]>> attempt =
          httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
      attemptsByNode.put(node, attempt);
      // The request's own timeout ends with the response's headers.
      var _ =
          attempt
              .copy()
              .orTimeout(options.requestTimeout.toNanos(), TimeUnit.NANOSECONDS)
              .whenCompleteAsync(
                  (response, error) -> {
                    if (error instanceof TimeoutException) {
                      attempt.cancel(true);
                    }
                    handleOutcome(node, isColumnar, response, error);
                  },
                  scheduler);
    }

    private void handleOutcome(
        NodeState node,
        boolean isColumnar,
        HttpResponse<byte[]> response,
        @Nullable Throwable error) {
      if (isFinished) {
        return;
      }
      if (error != null) {
        handleFailure(
            node,
            error instanceof CompletionException
                ? Objects.requireNonNullElse(error.getCause(), error)
                : error);
        return;
      }
      if (isColumnar && response.statusCode() == 415) {
        formatRefusalTimesNanos.put(node, System.nanoTime());
        attemptsByNode.remove(node);
        advance();
        return;
      }
      try {
        List<SendResult> results =
            batch.parseResults(new ApiResponse(response, response.body()), positions);
        attemptsByNode.keySet().stream()
            .takeWhile(earlierNode -> !earlierNode.equals(node))
            .forEach(selector::markSlow);
        selector.recordSuccess(node);
        finishBatch(results);
      } catch (IOException e) {
        handleFailure(node, e);
      }
    }

    private void handleFailure(NodeState node, Throwable error) {
      attemptsByNode.remove(node);
      lastError = node.describeFailure(error);
      if (error instanceof ApiException refusal
          && !refusal.isRetryable()
          && attemptsByNode.isEmpty()) {
        failBatch(refusal.getCode(), lastError);
        return;
      }
      node.recordFailure(error);
      logWarning(lastError + "; retrying");
      advance();
    }

    private void failBatch(String code, String detail) {
      logWarning(batch.getEventCount() + " events were not delivered. " + detail);
      finishBatch(Collections.nCopies(batch.getEventCount(), SendResult.failed(code, detail)));
    }

    private void finishBatch(List<SendResult> results) {
      isFinished = true;
      deliveries.remove(this);
      cancelTimer();
      attemptsByNode.values().forEach(attempt -> attempt.cancel(true));
      resultHandler.accept(results);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }
}
