package com.caravel.adrollup.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.time.Duration;

/** An error response, with the fields of its problem document. */
public final class ApiException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;
  private final String detail;
  private final String hint;
  private final Duration retryAfter;

  private ApiException(int status, String code, String detail, String hint, Duration retryAfter) {
    super("%s (HTTP %d, %s)".formatted(detail, status, code));
    this.status = status;
    this.code = code;
    this.detail = detail;
    this.hint = hint;
    this.retryAfter = retryAfter;
  }

  static ApiException fromResponse(ApiResponse response) {
    JsonNode problem;
    try {
      problem = response.parseJson();
    } catch (IOException e) {
      // A proxy may answer with HTML. The status alone then describes the error.
      problem = JsonNodeFactory.instance.missingNode();
    }
    long retryAfterSeconds =
        response
            .getHeaders()
            .firstValue("Retry-After")
            .filter(text -> text.matches("\\d{1,6}"))
            .map(Long::parseLong)
            .orElse(0L);
    return new ApiException(
        response.getStatus(),
        problem.path("code").asText("unexpected_response"),
        problem.path("detail").asText("The response is not one of the adrollup API"),
        problem.path("hint").asText(),
        Duration.ofSeconds(retryAfterSeconds));
  }

  public int getStatus() {
    return status;
  }

  /** Returns the stable error code, such as {@code unknown_field}. */
  public String getCode() {
    return code;
  }

  public String getDetail() {
    return detail;
  }

  /** Returns the advice that an SQL error has, or the empty string. */
  public String getHint() {
    return hint;
  }

  /** Returns the Retry-After header, or zero. */
  public Duration getRetryAfter() {
    return retryAfter;
  }

  /** Returns whether the same request can succeed later or on another node. */
  public boolean isRetryable() {
    return (status == 408 || status == 429 || status >= 500) && !isQueryTimeout();
  }

  /**
   * Returns whether a query takes longer than {@code query_timeout}, and so needs an asynchronous
   * report.
   */
  public boolean isQueryTimeout() {
    return code.equals("query_timeout");
  }
}
