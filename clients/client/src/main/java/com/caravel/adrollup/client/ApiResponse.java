package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;

/** A complete HTTP response. */
public final class ApiResponse {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final int status;
  private final HttpHeaders headers;
  private final byte[] body;

  ApiResponse(HttpResponse<?> response, byte[] body) {
    this.status = response.statusCode();
    this.headers = response.headers();
    this.body = body;
  }

  public int getStatus() {
    return status;
  }

  public HttpHeaders getHeaders() {
    return headers;
  }

  /** Returns the body without copying it. */
  public byte[] getBody() {
    return body;
  }

  public String getText() {
    return new String(body, UTF_8);
  }

  /** Parses the body. Integers of any size stay exact. */
  public JsonNode parseJson() throws IOException {
    return MAPPER.readTree(body);
  }
}
