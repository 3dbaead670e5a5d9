package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpHeaders;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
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
  private static final Pattern SITE_ENTRY = Pattern.compile("([\\w-]+)=([^;,]+)(;delayed)?");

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

  /** Reads the {@code Adrollup-*} headers of a file. */
  static ReportCompleteness fromHeaders(HttpHeaders headers) {
    return new ReportCompleteness(
        Status.valueOf(
            headers.firstValue("Adrollup-Status").orElseThrow().toUpperCase(Locale.ROOT)),
        parseHeaderTime(headers.firstValue("Adrollup-Watermark").orElseThrow()),
        parseHeaderTime(headers.firstValue("Adrollup-Closed-Before").orElseThrow()),
        SITE_ENTRY
            .matcher(headers.firstValue("Adrollup-Site-Watermarks").orElse(""))
            .results()
            .map(
                entry ->
                    new Site(
                        entry.group(1), parseHeaderTime(entry.group(2)), entry.group(3) != null))
            .toList(),
        headers.firstValue("Adrollup-Data-Loss").isPresent());
  }

  private static @Nullable Instant parseHeaderTime(String text) {
    return text.equals("null") ? null : Instant.parse(text);
  }

  static @Nullable Instant parseTime(JsonNode value) {
    return value.isTextual() ? Instant.parse(value.asText()) : null;
  }
}
