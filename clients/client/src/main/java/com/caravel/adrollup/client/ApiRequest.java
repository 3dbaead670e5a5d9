package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One HTTP request.
 *
 * @param path starts with a slash, and may end with an encoded query string
 * @param isIdempotent whether the request may be repeated after a failure with an unknown outcome
 */
public record ApiRequest(
    String method,
    String path,
    Map<String, String> headers,
    HttpRequest.BodyPublisher body,
    boolean isIdempotent) {
  /** Returns a request without a body. Only GET is idempotent by default. */
  public static ApiRequest of(String method, String path) {
    return new ApiRequest(
        method, path, Map.of(), HttpRequest.BodyPublishers.noBody(), method.equals("GET"));
  }

  public ApiRequest withJsonBody(JsonNode json) {
    return withBody("application/json", json.toString().getBytes(UTF_8));
  }

  /** Returns this request with a body of bytes, which are not copied. */
  public ApiRequest withBody(String contentType, byte[] bytes) {
    return new ApiRequest(
            method, path, headers, RequestBodies.wrapBytes(bytes, bytes.length), isIdempotent)
        .withHeader("Content-Type", contentType);
  }

  public ApiRequest withHeader(String name, String value) {
    Map<String, String> merged = new LinkedHashMap<>(headers);
    merged.put(name, value);
    return new ApiRequest(method, path, merged, body, isIdempotent);
  }

  public ApiRequest asIdempotent() {
    return new ApiRequest(method, path, headers, body, true);
  }
}
