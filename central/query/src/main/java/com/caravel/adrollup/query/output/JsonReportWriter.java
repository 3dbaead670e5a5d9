package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Streams the JSON documents of the report API. The output stream stays open. */
public final class JsonReportWriter {
  private JsonReportWriter() {}

  public static void writeReport(Report report, OutputStream output) throws IOException {
    writeReport(report, Map.of(), output);
  }

  /** Writes {@code report} with the JSON-mapped {@code extraFields} at the top level. */
  public static void writeReport(
      Report report, Map<String, ? extends @Nullable Object> extraFields, OutputStream output)
      throws IOException {
    try (JsonGenerator generator = JsonRowEncoder.createGenerator(output)) {
      JsonRowEncoder encoder = new JsonRowEncoder(report.query(), generator);
      generator.writeStartObject();
      generator.writeArrayFieldStart("rows");
      for (ReportRow row : report.rows()) {
        encoder.writeRow(row);
      }
      generator.writeEndArray();
      if (report.totals() != null) {
        generator.writeFieldName("totals");
        encoder.writeTotals(report.totals());
      }
      writeComparisonRange(report.query(), generator);
      for (Map.Entry<String, ?> field : extraFields.entrySet()) {
        generator.writeObjectField(field.getKey(), field.getValue());
      }
      finishDocument(report, generator);
    }
  }

  /** Writes the first key of each row as the array {@code values}. */
  public static void writeValues(Report report, OutputStream output) throws IOException {
    try (JsonGenerator generator = JsonRowEncoder.createGenerator(output)) {
      JsonRowEncoder encoder = new JsonRowEncoder(report.query(), generator);
      generator.writeStartObject();
      generator.writeArrayFieldStart("values");
      for (ReportRow row : report.rows()) {
        encoder.writeKey(row, 0);
      }
      generator.writeEndArray();
      finishDocument(report, generator);
    }
  }

  /** Returns the JSON object of a report's totals. */
  static String formatTotals(ReportQuery query, ReportRow totals) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JsonRowEncoder.createGenerator(output)) {
      new JsonRowEncoder(query, generator).writeTotals(totals);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  private static void writeComparisonRange(ReportQuery query, JsonGenerator generator)
      throws IOException {
    TimeRange range = query.options().comparisonRange();
    if (range != null) {
      TimeKeyFormatter formatter = new TimeKeyFormatter(query.timeZone());
      generator.writeObjectFieldStart("comparison");
      generator.writeStringField("from", formatter.formatTime(range.fromMs()));
      generator.writeStringField("to", formatter.formatTime(range.toMs()));
      generator.writeEndObject();
    }
  }

  private static void finishDocument(Report report, JsonGenerator generator) throws IOException {
    generator.writeBooleanField("truncated", report.truncated());
    generator.writeObjectField("completeness", report.completeness());
    generator.writeObjectField("stats", report.stats());
    generator.writeEndObject();
  }
}
