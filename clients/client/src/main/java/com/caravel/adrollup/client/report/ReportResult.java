package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * The answer to a {@link ReportRequest}.
 *
 * @param isTruncated whether the request's limit cut rows off
 */
public record ReportResult(
    List<ReportRow> rows, boolean isTruncated, ReportCompleteness completeness) {
  /** Converts the body of a response from {@code /v1/query}. */
  public static ReportResult fromJson(JsonNode json) {
    return new ReportResult(
        json.required("rows").valueStream().map(ReportRow::new).toList(),
        json.required("truncated").asBoolean(),
        ReportCompleteness.fromJson(json.required("completeness")));
  }
}
