package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;

/** An error response (RFC 9457). This is the only mapping from failures to HTTP statuses. */
public record Problem(
    int status, String code, String detail, long retryAfterMs, Map<String, Object> fields) {
  static final String CONTENT_TYPE = "application/problem+json";

  static Problem create(int status, String code, String detail) {
    return new Problem(status, code, detail, 0, Map.of());
  }

  static Problem fromFailure(Throwable failure) {
    return switch (Futures.unwrap(failure)) {
      case ServiceException error ->
          new Problem(
              getStatus(error.getCategory()),
              error.getCode(),
              error.getDetail(),
              error.getRetryAfterMs(),
              error.getFields());
      case ClientException error -> error.getProblem();
      case UncheckedIOException error -> fromFailure(Objects.requireNonNull(error.getCause()));
      case UnsupportedFormatException error ->
          create(503, "unsupported_format", String.valueOf(error.getMessage()));
      case JsonProcessingException _ -> createInternalError();
      case IOException _, TimeoutException _, CancellationException _, InterruptedException _ ->
          create(
              503,
              "node_unavailable",
              "The request could not be completed: " + Futures.unwrap(failure));
      default -> createInternalError();
    };
  }

  void addHeaders(HttpStream stream) {
    if (status == 429 || status == 503) {
      stream.setHeader("Retry-After", Long.toString(Math.max(1, Math.ceilDiv(retryAfterMs, 1000))));
    } else if (status == 401) {
      stream.setHeader("WWW-Authenticate", "Bearer realm=\"adrollup\"");
    }
  }

  ObjectNode toDocument(String requestId) {
    ObjectNode document =
        Json.MAPPER
            .createObjectNode()
            .put("type", "about:blank")
            .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
            .put("status", status)
            .put("code", code)
            .put("detail", detail)
            .put("request_id", requestId);
    fields.forEach(document::putPOJO);
    return document;
  }

  private static Problem createInternalError() {
    return create(
        500,
        "internal_error",
        "The request failed; the node's log has the cause under this request_id");
  }

  public static int getStatus(ErrorCategory category) {
    return switch (category) {
      case INVALID_REQUEST -> 400;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT -> 409;
      case GONE -> 410;
      case TOO_LARGE -> 413;
      case UNSUPPORTED_MEDIA_TYPE -> 415;
      case OVERLOADED -> 429;
      case UNAVAILABLE -> 503;
      case INTERNAL -> 500;
    };
  }
}
