package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Which events a report includes: all that each site acknowledged before its watermark.
 *
 * @param watermark the minimum over sites; null if some site has never been reached
 * @param closedBefore the event time before which only backfills and corrections change figures
 * @param hasDataLoss whether an operator has declared log ranges lost
 */
public record ReportCompleteness(
    Status status,
    @Nullable Instant watermark,
    @Nullable Instant closedBefore,
    List<Site> sites,
    boolean hasDataLoss) {
  public enum Status {
    /** Every watermark is at or after the end of the range, and no site is delayed. */
    COMPLETE,
    /** The range reaches past a watermark, and no site is delayed. */
    CURRENT,
    /** Some site is delayed, so its events may be missing from any range. */
    PARTIAL
  }

  public record Site(String name, @Nullable Instant watermark, boolean isDelayed) {}

  static ReportCompleteness fromJson(JsonNode json) {
    return new ReportCompleteness(
        Status.valueOf(json.required("status").asText().toUpperCase(Locale.ROOT)),
        parseTime(json.path("watermark")),
        parseTime(json.path("closed_before")),
        json.required("sites")
            .valueStream()
            .map(
                site ->
                    new Site(
                        site.required("site").asText(),
                        parseTime(site.path("watermark")),
                        site.required("delayed").asBoolean()))
            .toList(),
        !json.path("data_loss").isEmpty());
  }

  private static @Nullable Instant parseTime(JsonNode value) {
    return value.isTextual() ? Instant.parse(value.asText()) : null;
  }
}
