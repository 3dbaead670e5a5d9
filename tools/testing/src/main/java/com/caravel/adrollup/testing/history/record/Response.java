package com.caravel.adrollup.testing.history.record;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import org.jspecify.annotations.Nullable;

/**
 * What a client received.
 *
 * @param timeMs when the client had the whole response, or stopped waiting for it
 * @param status the HTTP status, or {@link #NO_RESPONSE} with the error in body
 */
public record Response(
    long timeMs, int status, @Nullable String retryAfter, String body, boolean http2) {
  public static final int NO_RESPONSE = 0;

  public Response(long timeMs, int status, @Nullable String retryAfter, String body) {
    this(timeMs, status, retryAfter, body, false);
  }

  public Response withBody(String newBody) {
    return new Response(timeMs, status, retryAfter, newBody, http2);
  }

  public boolean isSuccessful() {
    return status == 200;
  }

  /** Returns the body as JSON, or a missing node if it is not JSON. */
  public JsonNode parseBody() {
    return parseJson(body);
  }

  /** Returns text as JSON, or a missing node if it is not JSON. */
  public static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER.readTree(text);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance();
    }
  }
}
