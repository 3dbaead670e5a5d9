package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The response headers that carry what a CSV, NDJSON or Parquet body cannot. */
public final class ReportHeaders {
  private ReportHeaders() {}

  /** Returns the headers for {@code report}. A missing watermark is the text {@code null}. */
  public static Map<String, String> createHeaders(Report report) throws IOException {
    Map<String, String> headers = createCompletenessHeaders(report.completeness());
    headers.put("Adrollup-Truncated", Boolean.toString(report.truncated()));
    if (report.totals() != null) {
      headers.put(
          "Adrollup-Totals", JsonReportWriter.formatTotals(report.query(), report.totals()));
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
