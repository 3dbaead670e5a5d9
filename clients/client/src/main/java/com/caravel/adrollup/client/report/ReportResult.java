package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReportRequest}.
 *
 * @param isTruncated whether the request's limit cut rows off
 * @param totals null unless requested
 * @param rowCount the number of rows before offset and limit; null unless requested
 * @param comparison null unless requested
 * @param zoneRules the version of the server's time zone rules
 */
public record ReportResult(
    List<ReportRow> rows,
    boolean isTruncated,
    ReportCompleteness completeness,
    @Nullable ReportRow totals,
    @Nullable Long rowCount,
    @Nullable ReportComparison comparison,
    String zoneRules) {
  /** Converts the body of a response from {@code /v1/query}. */
  public static ReportResult fromJson(JsonNode json) {
    return new ReportResult(
        json.required("rows").valueStream().map(ReportRow::new).toList(),
        json.required("truncated").asBoolean(),
        ReportCompleteness.fromJson(json.required("completeness")),
        json.has("totals") ? new ReportRow(json.get("totals")) : null,
        json.has("row_count") ? json.get("row_count").asLong() : null,
        json.has("comparison") ? ReportComparison.fromJson(json.get("comparison")) : null,
        json.at("/range/zone_rules").asText());
  }
}
