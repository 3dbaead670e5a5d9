package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportField;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Sums;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Encodes report rows as JSON objects. Not thread-safe. */
final class JsonRowEncoder {
  private final JsonGenerator generator;
  private final List<GroupKey> keys;
  private final List<KeyType> keyTypes;
  private final List<SerializedString> keyNames;
  private final List<Optional<ReportColumn>> nameColumns;
  private final List<Metric> metrics;
  private final List<SerializedString> metricNames;
  private final boolean integersAsStrings;
  private final TimeKeyFormatter timeFormatter;

  JsonRowEncoder(ReportQuery query, ReportNames names, JsonGenerator generator) {
    this.generator = generator;
    keys = query.groupBy();
    keyTypes = KeyType.listTypes(query);
    keyNames = encodeNames(query.groupBy());
    nameColumns =
        IntStream.range(0, keyTypes.size())
            .mapToObj(keyIndex -> names.findColumn(query, keyIndex))
            .toList();
    metrics = query.metrics();
    metricNames = encodeNames(metrics);
    integersAsStrings = query.options().integersAsStrings();
    timeFormatter = new TimeKeyFormatter(query.timeZone());
  }

  /**
   * Creates a generator whose {@code close} neither closes {@code output} nor completes a document.
   */
  static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return Json.MAPPER
        .createGenerator(output)
        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
        .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)
        .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER.mappedFeature());
  }

  /** Writes the keys and metrics of {@code row} into the current object. */
  void writeFields(ReportRow row) throws IOException {
    for (int keyIndex = 0; keyIndex < keyTypes.size(); keyIndex++) {
      if (!row.hasKey(keys.get(keyIndex))) {
        continue;
      }
      generator.writeFieldName(keyNames.get(keyIndex));
      writeKey(row, keyIndex);
      ReportColumn nameColumn = nameColumns.get(keyIndex).orElse(null);
      if (nameColumn != null) {
        generator.writeStringField(nameColumn.name(), (String) nameColumn.reader().readValue(row));
      }
    }
    writeMetricFields(row);
  }

  void writeKey(ReportRow row, int keyIndex) throws IOException {
    switch (keyTypes.get(keyIndex)) {
      case ID -> writeInteger(row.getLongKey(keyIndex));
      case ORDINAL -> generator.writeNumber(row.getLongKey(keyIndex));
      case INSTANT -> generator.writeString(timeFormatter.formatTime(row.getLongKey(keyIndex)));
      case TEXT -> {
        byte[] text = row.getTextKey(keyIndex);
        generator.writeUTF8String(text, 0, text.length);
      }
    }
  }

  /** Writes the metrics of {@code row} and their previous values into the current object. */
  void writeMetricFields(ReportRow row) throws IOException {
    writeMetrics(row);
    Sums previousSums = row.getPreviousSums();
    if (previousSums != null) {
      generator.writeObjectFieldStart("previous");
      writeMetrics(previousSums);
      generator.writeEndObject();
    }
  }

  private void writeMetrics(Sums sums) throws IOException {
    for (int index = 0; index < metrics.size(); index++) {
      Metric metric = metrics.get(index);
      generator.writeFieldName(metricNames.get(index));
      if (metric.isRatio()) {
        writeRatio(sums.getRatio(metric));
      } else if (sums.fitsInLong(metric)) {
        writeInteger(sums.getLowBits(metric));
      } else if (integersAsStrings) {
        generator.writeString(sums.getExactSum(metric).toString());
      } else {
        generator.writeNumber(sums.getExactSum(metric));
      }
    }
  }

  private void writeRatio(double ratio) throws IOException {
    if (Double.isNaN(ratio)) {
      generator.writeNull();
    } else {
      generator.writeNumber(ratio);
    }
  }

  private void writeInteger(long value) throws IOException {
    if (integersAsStrings) {
      generator.writeString(Long.toString(value));
    } else {
      generator.writeNumber(value);
    }
  }

  private static List<SerializedString> encodeNames(List<? extends ReportField> fields) {
    return fields.stream().map(field -> new SerializedString(field.getFieldName())).toList();
  }
}
