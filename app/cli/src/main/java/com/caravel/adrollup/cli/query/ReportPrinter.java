package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.net.http.HttpHeaders;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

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
    printRows(report.path("rows").valueStream(), output);
    for (String name : List.of("others", "subtotals")) {
      Map<List<String>, List<JsonNode>> rowsByColumns = new LinkedHashMap<>();
      for (JsonNode row : report.path(name)) {
        rowsByColumns
            .computeIfAbsent(
                row.propertyStream().map(Map.Entry::getKey).toList(), _ -> new ArrayList<>())
            .add(row);
      }
      for (List<JsonNode> rows : rowsByColumns.values()) {
        output.printf("%n%s:%n", name);
        printRows(rows.stream(), output);
      }
    }
    printSummary(report, output);
    output.printf(
        "%nrows: %d%s%s, in %s ms%n",
        report.path("rows").size(),
        report.has("row_count") ? " of " + report.get("row_count") : "",
        report.path("truncated").asBoolean() ? " (truncated by the limit)" : "",
        report.at("/stats/elapsed_ms"));
    printCompleteness(report.path("completeness"), output);
  }

  /** Prints the totals and the comparison of {@code report}, if it has them. */
  public static void printSummary(JsonNode report, PrintWriter output) {
    if (report.has("totals")) {
      output.printf("%ntotals:%n");
      printRows(Stream.of(report.get("totals")), output);
    }
    if (report.has("comparison")) {
      output.printf(
          "%nprevious: from %s to %s%n",
          report.at("/comparison/from").asText(), report.at("/comparison/to").asText());
    }
    if (!report.at("/comparison/unmatched").isEmpty()) {
      output.println("previous times without a counterpart, which are in no row:");
      TextTable.printRows(report.at("/comparison/unmatched"), output);
    }
  }

  /** Prints {@code rows} with a column for each previous value, as in CSV. */
  private static void printRows(Stream<JsonNode> rows, PrintWriter output) {
    ArrayNode flatRows = Json.MAPPER.createArrayNode();
    rows.forEach(
        row -> {
          if (!row.has("previous")) {
            flatRows.add(row);
            return;
          }
          ObjectNode flatRow = flatRows.addObject().setAll((ObjectNode) row);
          flatRow.remove("previous");
          row.path("previous")
              .forEachEntry((metric, value) -> flatRow.set("previous_" + metric, value));
        });
    TextTable.printRows(flatRows, output);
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
