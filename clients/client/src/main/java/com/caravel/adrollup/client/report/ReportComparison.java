package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.OffsetDateTime;
import java.util.List;

/**
 * The range [from, to) of a report's previous values.
 *
 * @param unmatchedTimes the parts of it that have no counterpart, and are therefore in no row
 */
public record ReportComparison(
    OffsetDateTime from, OffsetDateTime to, List<UnmatchedTime> unmatchedTimes) {
  /** The metrics of [from, to), by advertiser or currency if the report has these keys. */
  public record UnmatchedTime(OffsetDateTime from, OffsetDateTime to, ReportRow row) {}

  static ReportComparison fromJson(JsonNode json) {
    return new ReportComparison(
        parseTime(json, "from"),
        parseTime(json, "to"),
        json.path("unmatched")
            .valueStream()
            .map(
                time ->
                    new UnmatchedTime(
                        parseTime(time, "from"), parseTime(time, "to"), new ReportRow(time)))
            .toList());
  }

  private static OffsetDateTime parseTime(JsonNode json, String field) {
    return OffsetDateTime.parse(json.required(field).asText());
  }
}
