package com.caravel.adrollup.model.error;

import java.util.Map;

/** A failure with a stable code, which reaches remote nodes and API clients unchanged. */
public class ServiceException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCategory category;
  private final String code;
  private final String detail;
  private final long retryAfterMs;

  /**
   * Creates a failure. Only internal failures capture a stack trace, so refusals stay cheap.
   *
   * @param code a stable snake_case identifier
   * @param detail a sentence that names the field and value
   * @param retryAfterMs the suggested delay before a retry, or 0 for none
   */
  public ServiceException(ErrorCategory category, String code, String detail, long retryAfterMs) {
    super(detail, null, true, category == ErrorCategory.INTERNAL);
    this.category = category;
    this.code = code;
    this.detail = detail;
    this.retryAfterMs = retryAfterMs;
  }

  public ServiceException(ErrorCategory category, String code, String detail) {
    this(category, code, detail, 0);
  }

  public static ServiceException invalidRequest(String code, String detail) {
    return new ServiceException(ErrorCategory.INVALID_REQUEST, code, detail);
  }

  public static ServiceException unavailable(String code, String detail, long retryAfterMs) {
    return new ServiceException(ErrorCategory.UNAVAILABLE, code, detail, retryAfterMs);
  }

  public static ServiceException overloaded(String code, String detail, long retryAfterMs) {
    return new ServiceException(ErrorCategory.OVERLOADED, code, detail, retryAfterMs);
  }

  public ErrorCategory getCategory() {
    return category;
  }

  public String getCode() {
    return code;
  }

  public String getDetail() {
    return detail;
  }

  public long getRetryAfterMs() {
    return retryAfterMs;
  }

  /** Returns further JSON-mapped fields of the HTTP response. They do not pass between nodes. */
  public Map<String, Object> getFields() {
    return Map.of();
  }
}
