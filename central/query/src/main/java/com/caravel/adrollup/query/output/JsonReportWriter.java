package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportShape;
import com.caravel.adrollup.model.query.ReportShape.RowKind;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.query.TimeShift;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.query.report.ComparisonJoin;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.ReportSummary;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Streams the JSON documents of the report API. The output stream stays open. */
public final class JsonReportWriter {
  private JsonReportWriter() {}

  public static void writeReport(Report report, OutputStream output) throws IOException {
    RowWriter writer =
        createWriter(ReportMetadata.of(report, ReportNames.NONE, false), Map.of(), output);
    writer.writeRows(report.rows());
    writer.finishOutput();
  }

  /** Starts a report that has the JSON-mapped {@code extraFields} at the top level. */
  public static RowWriter createWriter(
      ReportMetadata metadata,
      Map<String, ? extends @Nullable Object> extraFields,
      OutputStream output)
      throws IOException {
    JsonGenerator generator = JsonRowEncoder.createGenerator(output);
    JsonRowEncoder encoder = new JsonRowEncoder(metadata.query(), metadata.names(), generator);
    generator.writeStartObject();
    generator.writeArrayFieldStart("rows");
    ReportQuery query = metadata.query();
    Iterator<RowKind> laterKinds =
        query.options().shape().listGroupings(query.groupBy()).stream()
            .map(ReportShape.Grouping::kind)
            .distinct()
            .skip(1)
            .iterator();
    return new RowWriter() {
      private RowKind openKind = RowKind.ROWS;

      @Override
      public void writeRow(ReportRow row) throws IOException {
        ReportShape.Grouping grouping = row.findGrouping();
        while (grouping != null && grouping.kind() != openKind) {
          startNextArray();
        }
        generator.writeStartObject();
        encoder.writeFields(row);
        generator.writeEndObject();
      }

      private void startNextArray() throws IOException {
        openKind = laterKinds.next();
        generator.writeEndArray();
        generator.writeArrayFieldStart(openKind.name().toLowerCase(Locale.ROOT));
      }

      @Override
      public void finishOutput() throws IOException {
        while (laterKinds.hasNext()) {
          startNextArray();
        }
        generator.writeEndArray();
        for (Map.Entry<String, ?> field : extraFields.entrySet()) {
          generator.writeObjectField(field.getKey(), field.getValue());
        }
        finishDocument(metadata, generator);
        generator.close();
      }
    };
  }

  /** Writes the first key of each row as the array {@code values}. */
  public static void writeValues(Report report, OutputStream output) throws IOException {
    try (JsonGenerator generator = JsonRowEncoder.createGenerator(output)) {
      JsonRowEncoder encoder = new JsonRowEncoder(report.query(), ReportNames.NONE, generator);
      generator.writeStartObject();
      generator.writeArrayFieldStart("values");
      for (ReportRow row : report.rows()) {
        encoder.writeKey(row, 0);
      }
      generator.writeEndArray();
      finishDocument(ReportMetadata.of(report, ReportNames.NONE, false), generator);
    }
  }

  /**
   * Returns the fields {@code range}, and as requested {@code totals}, {@code comparison} and
   * {@code row_count}, and {@code declared_after_start} if it applies.
   */
  public static ObjectNode createSummary(ReportQuery query, long rowCount, ReportSummary summary)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JsonRowEncoder.createGenerator(output)) {
      generator.writeStartObject();
      if (summary.totals() != null) {
        generator.writeObjectFieldStart("totals");
        new JsonRowEncoder(query, ReportNames.NONE, generator).writeMetricFields(summary.totals());
        generator.writeEndObject();
      }
      generator.writeObjectFieldStart("range");
      writeBounds(query, generator);
      generator.writeStringField("time_zone", query.timeZone().id());
      generator.writeStringField("zone_rules", query.timeZone().version());
      generator.writeEndObject();
      if (query.options().comparisonRange() != null) {
        writeComparison(ComparisonJoin.createPreviousQuery(query), summary, generator);
      }
      writeDeclarationTimes(query, generator);
      if (query.options().rowCount()) {
        generator.writeNumberField("row_count", rowCount);
      }
      generator.writeEndObject();
    }
    return Json.MAPPER.readValue(output.toByteArray(), ObjectNode.class);
  }

  /** Lists the fields of query that live events of one of its ranges cannot all have. */
  private static void writeDeclarationTimes(ReportQuery query, JsonGenerator generator)
      throws IOException {
    TimeRange previous = query.options().comparisonRange();
    long fromMs = Math.min(query.fromMs(), previous == null ? Long.MAX_VALUE : previous.fromMs());
    List<DeclaredField> fields =
        query.listUsedFields().stream()
            .filter(field -> field.kind() != FieldKind.METRIC && field.declaredAtMs() > fromMs)
            .toList();
    if (fields.isEmpty()) {
      return;
    }
    generator.writeArrayFieldStart("declared_after_start");
    for (DeclaredField field : fields) {
      generator.writeStartObject();
      generator.writeStringField("field", field.name());
      generator.writeStringField(
          "declared_at", Instant.ofEpochMilli(field.declaredAtMs()).toString());
      generator.writeEndObject();
    }
    generator.writeEndArray();
  }

  private static void writeComparison(
      ReportQuery previousQuery, ReportSummary summary, JsonGenerator generator)
      throws IOException {
    generator.writeObjectFieldStart("comparison");
    writeBounds(previousQuery, generator);
    TimeShift shift = previousQuery.shift();
    if (shift != null) {
      generator.writeObjectFieldStart("shift");
      generator.writeStringField(
          "unit",
          shift.unit() == ChronoUnit.MILLIS
              ? "milliseconds"
              : shift.unit().name().toLowerCase(Locale.ROOT));
      generator.writeNumberField("amount", shift.amount());
      generator.writeEndObject();
    }
    generator.writeArrayFieldStart("unmatched");
    for (ReportSummary.UnmatchedTime time : summary.unmatchedTimes()) {
      JsonRowEncoder encoder = new JsonRowEncoder(time.query(), ReportNames.NONE, generator);
      for (ReportRow row : time.rows()) {
        generator.writeStartObject();
        writeBounds(time.query(), generator);
        encoder.writeFields(row);
        generator.writeEndObject();
      }
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }

  private static void writeBounds(ReportQuery query, JsonGenerator generator) throws IOException {
    TimeKeyFormatter formatter = new TimeKeyFormatter(query.timeZone());
    generator.writeStringField("from", formatter.formatTime(query.fromMs()));
    generator.writeStringField("to", formatter.formatTime(query.toMs()));
  }

  private static void finishDocument(ReportMetadata metadata, JsonGenerator generator)
      throws IOException {
    for (Map.Entry<String, JsonNode> field : metadata.summary().properties()) {
      generator.writeObjectField(field.getKey(), field.getValue());
    }
    generator.writeBooleanField("truncated", metadata.truncated());
    generator.writeObjectField(ReportMetadata.COMPLETENESS_FIELD, metadata.completeness());
    generator.writeObjectField("stats", metadata.stats());
    generator.writeEndObject();
  }
}
