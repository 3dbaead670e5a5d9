package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.Completeness;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The response headers that carry what a CSV, NDJSON or Parquet body cannot. */
public final class ReportHeaders {
  /** Keeps the headers within the 4 KiB that proxies accept by default. */
  private static final int MAX_UNMATCHED_TIMES = 4;

  private ReportHeaders() {}

  /** Returns the headers for a report. A missing watermark is the text {@code null}. */
  public static Map<String, String> createHeaders(ReportMetadata metadata) {
    Map<String, String> headers = createCompletenessHeaders(metadata.completeness());
    headers.put("Adrollup-Truncated", Boolean.toString(metadata.truncated()));
    ObjectNode summary = metadata.summary();
    headers.put("Adrollup-Range", summary.required("range").toString());
    summary
        .optional("totals")
        .ifPresent(totals -> headers.put("Adrollup-Totals", totals.toString()));
    summary
        .optional("row_count")
        .ifPresent(count -> headers.put("Adrollup-Total-Row-Count", count.toString()));
    if (summary.has("comparison")) {
      ObjectNode comparison = summary.get("comparison").deepCopy();
      JsonNode unmatchedTimes = comparison.get("unmatched");
      comparison.put("unmatched_count", unmatchedTimes.size());
      unmatchedTimes
          .valueStream()
          .limit(MAX_UNMATCHED_TIMES)
          .forEach(comparison.putArray("unmatched")::add);
      headers.put("Adrollup-Comparison", comparison.toString());
    }
    return headers;
  }

  public static Map<String, String> createCompletenessHeaders(Completeness completeness) {
    Map<String, String> headers = new LinkedHashMap<>();
    headers.put("Adrollup-Status", completeness.status().toString());
    headers.put("Adrollup-Watermark", String.valueOf(completeness.watermark()));
    headers.put("Adrollup-Closed-Before", String.valueOf(completeness.closedBefore()));
    headers.put(
        "Adrollup-Site-Watermarks",
        completeness.sites().stream()
            .map(site -> site.site() + "=" + site.watermark() + (site.delayed() ? ";delayed" : ""))
            .collect(Collectors.joining(", ")));
    headers.putAll(createDataLossHeaders(completeness.dataLoss()));
    return headers;
  }

  /** Returns the header that names the sites of dataLoss, or none if it is empty. */
  public static Map<String, String> createDataLossHeaders(List<Completeness.LostRanges> dataLoss) {
    String sites =
        dataLoss.stream()
            .map(Completeness.LostRanges::site)
            .distinct()
            .collect(Collectors.joining(", "));
    return dataLoss.isEmpty() ? Map.of() : Map.of("Adrollup-Data-Loss", sites);
  }
}
