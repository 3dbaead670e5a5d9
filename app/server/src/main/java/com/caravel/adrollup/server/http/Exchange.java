package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.config.JsonErrors;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request and its response. Methods block, and only the handler's thread may call them. */
public final class Exchange {
  /** The body limit of {@link #readJson}. */
  public static final int MAX_JSON_BYTES = 1 << 20;

  private static final Pattern HTTP_1_0_HOP = Pattern.compile("(?:^|,) *(?:HTTP/)?1\\.0 ");

  static final ResponseHeader REQUEST_ID = ResponseHeader.of("X-Request-Id", "");

  private static final String JSON_TYPE = "application/json";
  private static final ResponseHeader JSON_CONTENT = ResponseHeader.of("Content-Type", JSON_TYPE);
  private static final ResponseHeader NO_SNIFFING =
      ResponseHeader.of("X-Content-Type-Options", "nosniff");
  private static final ResponseHeader NO_CACHING = ResponseHeader.of("Cache-Control", "no-store");
  private static final Pattern VALID_REQUEST_ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final long DISCONNECT_CHECK_INTERVAL_MS = 200;

  /** Produces a response body. If it throws, the client sees an error or an aborted transfer. */
  @FunctionalInterface
  public interface BodyWriter {
    void writeTo(OutputStream output) throws IOException, InterruptedException;
  }

  private final HttpStream stream;
  private final RequestTarget target;
  private final HttpLimits limits;
  private final RequestBody body;
  private final String requestId;
  private final Map<String, Object> auditDetails = new LinkedHashMap<>();
  private Runnable releaseAction = () -> {};
  private Map<String, String> pathParameters = Map.of();
  private @Nullable Principal principal;
  private @Nullable Problem handlerProblem;
  private @Nullable ResponseBody streamedBody;
  private @Nullable Map<String, List<String>> queryParameters;
  private @Nullable Consumer<ByteBuffer> contentWriter;
  private Consumer<@Nullable Problem> outcomeListener = _ -> {};

  Exchange(HttpStream stream, RequestTarget target, HttpLimits limits) {
    this.stream = stream;
    this.target = target;
    this.limits = limits;
    body = new RequestBody(stream, limits);
    String suppliedId = stream.getHeader("x-request-id");
    requestId =
        suppliedId != null && VALID_REQUEST_ID.matcher(suppliedId).matches()
            ? suppliedId
            : createRequestId();
  }

  static String createRequestId() {
    return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /**
   * Returns the id in the logs and the X-Request-Id header. A client may choose it, so it is not
   * unique.
   */
  public String getRequestId() {
    return requestId;
  }

  /** Returns the caller. A public route has none. */
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal, "A public route has no principal");
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public @Nullable String getQueryParameter(String name) {
    List<String> values = parseQuery().get(name);
    return values == null ? null : values.getFirst();
  }

  /** Refuses a request that repeats a query parameter, or has one that is not in knownNames. */
  public void checkQueryParameters(String... knownNames) {
    for (var parameter : parseQuery().entrySet()) {
      if (!Arrays.asList(knownNames).contains(parameter.getKey())
          || parameter.getValue().size() > 1) {
        throw ServiceException.invalidRequest(
            "invalid_parameter",
            "Query parameter '%s' is unknown or repeated; the parameters are %s"
                .formatted(parameter.getKey(), Arrays.toString(knownNames)));
      }
    }
  }

  public @Nullable String getHeader(String name) {
    return stream.getHeader(name);
  }

  /** Returns the values of a header such as Accept in lower case, the most preferred first. */
  public List<String> listAcceptedValues(String headerName) {
    return WeightedValue.listAccepted(String.join(",", stream.getHeaderValues(headerName)));
  }

  /** Returns the offered media type that the Accept header prefers, or else the first one. */
  public String selectMediaType(String... offeredTypes) {
    return listAcceptedValues("Accept").stream()
        .filter(Arrays.asList(offeredTypes)::contains)
        .findFirst()
        .orElse(offeredTypes[0]);
  }

  /** Returns the declared length of the request body, or -1 if it is unknown. */
  public long getContentLength() {
    return stream.getContentLength();
  }

  /** Returns the request body, which throws a TOO_LARGE error beyond maxBytes. */
  public InputStream openBody(long maxBytes) {
    body.setLimit(maxBytes);
    return body;
  }

  /** Sets the limit of the body's size, and refuses a declared length above it. */
  public void limitBody(long maxBytes) {
    body.setLimit(maxBytes);
  }

  /**
   * Passes each part of the body to consumer as it arrives, without a thread that waits for it.
   * Call {@link #limitBody} first.
   *
   * @param consumer runs on the connection's event loop, must copy the part, and may throw to fail
   *     the result
   */
  public CompletableFuture<Void> receiveBody(Consumer<ByteBuf> consumer) {
    return body.forwardBytes(consumer);
  }

  public byte[] readBody(int maxBytes) throws IOException {
    return openBody(maxBytes).readAllBytes();
  }

  /** Maps the request body to type, or throws an {@code invalid_json} error that names the key. */
  public <T> T readJson(Class<T> type) throws IOException {
    return readJson(type, MAX_JSON_BYTES);
  }

  public <T> T readJson(Class<T> type, int maxBytes) throws IOException {
    return parseJson(type, readBody(maxBytes));
  }

  /** Works like {@link #readJson} for a body that has been read. */
  public static <T> T parseJson(Class<T> type, byte[] content) throws IOException {
    try {
      T value =
          Json.MAPPER
              .readerFor(type)
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readValue(content);
      if (value == null) {
        throw ServiceException.invalidRequest(
            "invalid_json", "Invalid request body: expected a JSON object, but found null");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw e.getCause() instanceof ServiceException error
          ? error
          : ServiceException.invalidRequest(
              "invalid_json", "Invalid request body: " + JsonErrors.describeFailure(e));
    }
  }

  /**
   * Blocks until future completes, and rethrows its failure. If the client disconnects first, this
   * cancels the future and throws. Disconnection is only detected once the request body is read.
   */
  public <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {

    try {
      while (true) {
        try {
          return future.get(DISCONNECT_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
          return Futures.await(future);
        } catch (TimeoutException e) {
          checkConnected();
        }
      }
    } finally {
      if (!future.isDone()) {
        future.cancel(false);
      }
    }
  }

  /** Throws if the client has closed the connection. */
  public void checkConnected() throws IOException {
    if (stream.isDisconnected()) {
      throw ClientException.disconnected();
    }
  }

  /** Sends this request to the audit log, with key and value among its details. */
  public void addAuditDetail(String key, Object value) {
    auditDetails.put(key, value);
  }

  /** Runs action when the route's blocking handler has ended. */
  public void setReleaseAction(Runnable action) {
    releaseAction = action;
  }

  void releaseResources() {
    releaseAction.run();
  }

  public void setHeader(String name, String value) {
    stream.setHeader(name, value);
  }

  public void sendJson(int status, Object value) throws IOException {
    sendBytes(status, JSON_TYPE, Json.toBytes(value));
  }

  public void sendBytes(int status, String contentType, byte[] content) throws IOException {
    stream.setResponseLength(content.length);
    startResponse(status, contentType);
    if (contentWriter != null) {
      contentWriter.accept(ByteBuffer.wrap(content));
      return;
    }
    ResponseBody output = new ResponseBody(stream, limits);
    output.write(content);
    output.finish();
  }

  /**
   * Sends a body of any size through a bounded buffer. In HTTP/1.0 an aborted body ends like a
   * complete one, so that version gets only JSON, whose syntax shows a truncation.
   */
  public void sendStream(int status, String contentType, BodyWriter writer)
      throws IOException, InterruptedException {
    if (!canReportTruncation() && !contentType.equals(JSON_TYPE)) {
      setHeader("Upgrade", "HTTP/1.1");
      throw new ClientException(
          426,
          "upgrade_required",
          "A response of type %s needs HTTP/1.1, because HTTP/1.0 cannot report its truncation. In nginx, set proxy_http_version 1.1"
              .formatted(contentType));
    }
    startResponse(status, contentType);
    ResponseBody output = new ResponseBody(stream, limits);
    streamedBody = output;
    writer.writeTo(output);
    output.finish();
  }

  /** A proxy names the protocol of its own client in the Via header. */
  private boolean canReportTruncation() {
    return stream.canReportTruncation()
        && !HTTP_1_0_HOP.matcher(String.join(",", stream.getHeaderValues("Via"))).find();
  }

  /** Sends what the running {@link BodyWriter} has written so far. */
  public void flushStream() throws IOException {
    Objects.requireNonNull(streamedBody).sendBuffer(false);
  }

  /** Sends a problem document that also has the JSON properties of extensions. */
  public void sendProblem(int status, String code, String detail, Object extensions)
      throws IOException {
    handlerProblem = Problem.create(status, code, detail);
    ObjectNode document = Json.MAPPER.valueToTree(handlerProblem.toDocument(requestId));
    document.setAll(Json.MAPPER.<ObjectNode>valueToTree(extensions));
    sendBytes(status, Problem.CONTENT_TYPE, Json.toBytes(document));
  }

  void sendProblem(Problem problem) throws IOException {
    reportOutcome(problem);
    stream.removeHeader("Content-Disposition");
    stream.removeHeader("Content-Encoding");
    stream.removeHeader("Cache-Control");
    problem.addHeaders(stream);
    sendBytes(problem.status(), Problem.CONTENT_TYPE, Json.toBytes(problem.toDocument(requestId)));
  }

  /** Makes {@link #sendBytes} pass the whole body to writer, instead of waiting for the client. */
  void setContentWriter(Consumer<ByteBuffer> writer) {
    contentWriter = writer;
  }

  void setPathParameters(Map<String, String> parameters) {
    pathParameters = parameters;
  }

  void setPrincipal(@Nullable Principal authenticated) {
    principal = authenticated;
  }

  /** Returns the problem that the route's handler sent itself, if any. */
  @Nullable Problem findHandlerProblem() {
    return handlerProblem;
  }

  @Nullable Principal findPrincipal() {
    return principal;
  }

  /** Sets what receives the problem, or null for a success, once before the response is sent. */
  void setOutcomeListener(Consumer<@Nullable Problem> listener) {
    outcomeListener = listener;
  }

  Map<String, Object> getAuditDetails() {
    return auditDetails;
  }

  void discardUnreadBody() {
    body.discardRemainder();
  }

  private Map<String, List<String>> parseQuery() {
    if (queryParameters == null) {
      queryParameters = target.decodeQuery();
    }
    return queryParameters;
  }

  private void reportOutcome(@Nullable Problem problem) {
    Consumer<@Nullable Problem> listener = outcomeListener;
    outcomeListener = _ -> {};
    listener.accept(problem);
  }

  private void startResponse(int status, String contentType) {
    stream.setStatus(status);
    reportOutcome(handlerProblem);
    stream.setHeader(
        contentType.equals(JSON_TYPE) ? JSON_CONTENT : JSON_CONTENT.withValue(contentType));
    stream.setHeader(REQUEST_ID.withValue(requestId));
    stream.setHeader(NO_SNIFFING);
    stream.setHeaderIfAbsent(NO_CACHING);
  }
}
