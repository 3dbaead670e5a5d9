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
 * @param others the sums of the groups that {@link ReportRequest#setLimitPer} left out
 * @param subtotals the groups of each {@link ReportRequest#addSubtotals}, one after another
 */
public record ReportResult(
    List<ReportRow> rows,
    boolean isTruncated,
    ReportCompleteness completeness,
    @Nullable ReportRow totals,
    @Nullable Long rowCount,
    @Nullable ReportComparison comparison,
    String zoneRules,
    List<ReportRow> others,
    List<ReportRow> subtotals) {
  /** Converts the body of a response from {@code /v1/query}. */
  public static ReportResult fromJson(JsonNode json) {
    return new ReportResult(
        json.required("rows").valueStream().map(ReportRow::new).toList(),
        json.required("truncated").asBoolean(),
        ReportCompleteness.fromJson(json.required("completeness")),
        json.has("totals") ? new ReportRow(json.get("totals")) : null,
        json.has("row_count") ? json.get("row_count").asLong() : null,
        json.has("comparison") ? ReportComparison.fromJson(json.get("comparison")) : null,
        json.at("/range/zone_rules").asText(),
        json.path("others").valueStream().map(ReportRow::new).toList(),
        json.path("subtotals").valueStream().map(ReportRow::new).toList());
  }
}
