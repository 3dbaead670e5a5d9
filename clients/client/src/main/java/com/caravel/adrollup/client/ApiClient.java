package com.caravel.adrollup.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Makes blocking, untyped calls to any of a list of nodes. Thread-safe.
 *
 * <p>A request moves on to the next node if the connection fails. An idempotent one also does so
 * after any other I/O error or a retryable status. Each node is tried once, and then again, after
 * its backoff or Retry-After, within retryTimeout. An error status throws {@link ApiException}.
 */
public final class ApiClient implements AutoCloseable {
  private static final int MAX_PROBLEM_BYTES = 4 << 20;

  private final ConnectionConfig connection;
  private final Duration requestTimeout;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private volatile int preferredUrlIndex;

  /** Creates a client with a request timeout of 60 s and a retry timeout of 5 s. */
  public ApiClient(ConnectionConfig connection) throws IOException {
    this(connection, Duration.ofSeconds(60), Duration.ofSeconds(5));
  }

  public ApiClient(ConnectionConfig connection, Duration requestTimeout, Duration retryTimeout)
      throws IOException {
    this.connection = connection;
    this.requestTimeout = requestTimeout;
    this.retryTimeout = retryTimeout;
    this.httpClient = connection.createHttpClient();
  }

  public JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendRequest(ApiRequest.of("GET", path)).parseJson();
  }

  public JsonNode postJson(String path, JsonNode body) throws IOException, InterruptedException {
    return sendRequest(ApiRequest.of("POST", path).withJsonBody(body)).parseJson();
  }

  /** Returns a successful response. requestTimeout covers each attempt, including the body. */
  public ApiResponse sendRequest(ApiRequest request) throws IOException, InterruptedException {
    return callWithRetries(request, this::readWholeResponse);
  }

  /**
   * Returns a successful response whose body the caller reads and closes, for large downloads.
   * requestTimeout and retries cover only the response headers.
   */
  public HttpResponse<InputStream> openStream(ApiRequest request)
      throws IOException, InterruptedException {
    return callWithRetries(
        request,
        httpRequest -> {
          HttpResponse<InputStream> response =
              httpClient.send(httpRequest, HttpResponse.BodyHandlers.ofInputStream());
          if (isSuccessful(response)) {
            return response;
          }
          try (InputStream body = response.body()) {
            throw ApiException.fromResponse(
                new ApiResponse(response, body.readNBytes(MAX_PROBLEM_BYTES)));
          }
        });
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private ApiResponse readWholeResponse(HttpRequest request)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> pending =
        httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = pending.get(requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
      ApiResponse result = new ApiResponse(response, response.body());
      if (!isSuccessful(response)) {
        throw ApiException.fromResponse(result);
      }
      return result;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("no complete response within " + requestTimeout.toMillis() + " ms", e);
    } finally {
      pending.cancel(true);
    }
  }

  private <T> T callWithRetries(ApiRequest request, Exchange<T> exchange)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    List<NodeState> nodes = connection.urls().stream().map(NodeState::new).toList();
    int firstIndex = preferredUrlIndex;
    for (int attempt = 0; ; attempt++) {
      NodeState node =
          attempt < nodes.size()
              ? nodes.get((firstIndex + attempt) % nodes.size())
              : findEarliestNode(nodes);
      TimeUnit.NANOSECONDS.sleep(node.getRetryDelayNanos(System.nanoTime()));
      try {
        T result = exchange.execute(createHttpRequest(node.getUrl(), request));
        preferredUrlIndex = nodes.indexOf(node);
        return result;
      } catch (IOException e) {
        node.recordFailure(e);
        boolean hasUntriedNode = attempt + 1 < nodes.size();
        boolean hasTime =
            System.nanoTime() - deadlineNanos < 0
                && findEarliestNode(nodes).getRetryDelayNanos(deadlineNanos) <= 0;
        if (!isRetryable(request, e) || !(hasUntriedNode || hasTime)) {
          throw e instanceof ApiException ? e : new IOException(node.describeFailure(e), e);
        }
      }
    }
  }

  private HttpRequest createHttpRequest(URI url, ApiRequest request) {
    HttpRequest.Builder builder =
        connection
            .createRequestBuilder(url, request.path(), requestTimeout)
            .method(request.method(), request.body());
    request.headers().forEach(builder::setHeader);
    return builder.build();
  }

  private static NodeState findEarliestNode(List<NodeState> nodes) {
    long nowNanos = System.nanoTime();
    return Collections.min(
        nodes, Comparator.comparingLong(node -> node.getRetryDelayNanos(nowNanos)));
  }

  private static boolean isRetryable(ApiRequest request, IOException error) {
    if (error instanceof ConnectException || error instanceof HttpConnectTimeoutException) {
      return true;
    }
    return request.isIdempotent()
        && (!(error instanceof ApiException response) || response.isRetryable());
  }

  private static boolean isSuccessful(HttpResponse<?> response) {
    return response.statusCode() / 100 == 2;
  }

  private interface Exchange<T> {
    T execute(HttpRequest request) throws IOException, InterruptedException;
  }
}
