package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/** An error response (RFC 9457). This is the only mapping from failures to HTTP statuses. */
record Problem(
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
          create(
              HttpStatus.SERVICE_UNAVAILABLE_503,
              "unsupported_format",
              String.valueOf(error.getMessage()));
      case JsonProcessingException _ -> createInternalError();
      case IOException _, TimeoutException _, CancellationException _, InterruptedException _ ->
          create(
              HttpStatus.SERVICE_UNAVAILABLE_503,
              "node_unavailable",
              "The request could not be completed: " + Futures.unwrap(failure));
      default -> createInternalError();
    };
  }

  void addHeaders(HttpFields.Mutable headers) {
    if (status == HttpStatus.TOO_MANY_REQUESTS_429
        || status == HttpStatus.SERVICE_UNAVAILABLE_503) {
      headers.put(HttpHeader.RETRY_AFTER, Math.max(1, Math.ceilDiv(retryAfterMs, 1000)));
    } else if (status == HttpStatus.UNAUTHORIZED_401) {
      headers.put(HttpHeader.WWW_AUTHENTICATE, "Bearer realm=\"adrollup\"");
    }
  }

  ObjectNode toDocument(String requestId) {
    ObjectNode document =
        Json.MAPPER
            .createObjectNode()
            .put("type", "about:blank")
            .put("title", HttpStatus.getMessage(status))
            .put("status", status)
            .put("code", code)
            .put("detail", detail)
            .put("request_id", requestId);
    fields.forEach(document::putPOJO);
    return document;
  }

  private static Problem createInternalError() {
    return create(
        HttpStatus.INTERNAL_SERVER_ERROR_500,
        "internal_error",
        "The request failed; the node's log has the cause under this request_id");
  }

  private static int getStatus(ErrorCategory category) {
    return switch (category) {
      case INVALID_REQUEST -> HttpStatus.BAD_REQUEST_400;
      case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED_401;
      case FORBIDDEN -> HttpStatus.FORBIDDEN_403;
      case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
      case CONFLICT -> HttpStatus.CONFLICT_409;
      case GONE -> HttpStatus.GONE_410;
      case TOO_LARGE -> HttpStatus.PAYLOAD_TOO_LARGE_413;
      case UNSUPPORTED_MEDIA_TYPE -> HttpStatus.UNSUPPORTED_MEDIA_TYPE_415;
      case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS_429;
      case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE_503;
      case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR_500;
    };
  }
}
