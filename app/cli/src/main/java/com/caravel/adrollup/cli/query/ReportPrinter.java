package com.caravel.adrollup.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.net.http.HttpHeaders;
import java.util.Locale;

/** Prints a report and its completeness for a person. */
public final class ReportPrinter {
  private static final String COMPLETENESS_HEADER_PREFIX = "adrollup-";

  private ReportPrinter() {}

  /** Prints to standard error the completeness that a CSV body cannot hold. */
  public static void printCompletenessHeaders(HttpHeaders headers) {
    headers
        .map()
        .forEach(
            (name, values) -> {
              if (name.toLowerCase(Locale.ROOT).startsWith(COMPLETENESS_HEADER_PREFIX)) {
                System.err.println(
                    name.substring(COMPLETENESS_HEADER_PREFIX.length())
                        + ": "
                        + String.join(", ", values));
              }
            });
  }

  public static void printReport(JsonNode report, PrintWriter output) {
    TextTable.printRows(report.path("rows"), output);
    output.printf(
        "%nrows: %d%s, in %s ms%n",
        report.path("rows").size(),
        report.path("truncated").asBoolean() ? " (truncated by the limit)" : "",
        report.at("/stats/elapsed_ms"));
    printCompleteness(report.path("completeness"), output);
  }

  public static void printCompleteness(JsonNode completeness, PrintWriter output) {
    output.printf(
        "status: %s, watermark: %s, closed before: %s%n",
        completeness.path("status").asText(),
        completeness.path("watermark").asText("none"),
        completeness.path("closed_before").asText("none"));
    for (JsonNode site : completeness.path("sites")) {
      output.printf(
          "  %-14s %s%s%n",
          site.path("site").asText(),
          site.path("watermark").asText("never reached"),
          site.path("delayed").asBoolean() ? "  delayed" : "");
    }
    if (completeness.has("data_loss")) {
      output.println("declared data loss: " + completeness.get("data_loss"));
    }
    output.flush();
  }
}
