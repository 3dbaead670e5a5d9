package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.result.ReportRow;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * Maps report rows to Parquet columns. Amounts are DECIMAL(38, 0), because their sums may exceed 64
 * bits. The file's metadata has the report's completeness as JSON.
 */
final class ParquetRowSchema extends WriteSupport<ReportRow> {
  private static final String COMPLETENESS_KEY = "adrollup.completeness";
  private static final int DECIMAL_BYTES = 16;
  private static final int DECIMAL_DIGITS = 38;

  private final List<KeyType> keyTypes;
  private final List<Metric> metrics;
  private final List<Type> columns = new ArrayList<>();
  private final WriteContext context;
  private @Nullable RecordConsumer recordConsumer;

  ParquetRowSchema(ReportQuery query, Completeness completeness) {
    keyTypes = KeyType.listTypes(query);
    metrics = query.metrics();
    query.groupBy().forEach(key -> columns.add(createKeyColumn(key)));
    metrics.forEach(metric -> columns.add(createMetricColumn(metric)));
    context =
        new WriteContext(
            new MessageType("report", columns),
            Map.of(
                COMPLETENESS_KEY, new String(Json.toBytes(completeness), StandardCharsets.UTF_8)));
  }

  @Override
  @SuppressWarnings("deprecation") // The method is abstract.
  public WriteContext init(Configuration configuration) {
    return context;
  }

  @Override
  public WriteContext init(ParquetConfiguration configuration) {
    return context;
  }

  @Override
  public void prepareForWrite(RecordConsumer consumer) {
    recordConsumer = consumer;
  }

  @Override
  public void write(ReportRow row) {
    RecordConsumer consumer = Objects.requireNonNull(recordConsumer);
    consumer.startMessage();
    for (int keyIndex = 0; keyIndex < keyTypes.size(); keyIndex++) {
      String name = columns.get(keyIndex).getName();
      consumer.startField(name, keyIndex);
      if (keyTypes.get(keyIndex) == KeyType.TEXT) {
        consumer.addBinary(Binary.fromConstantByteArray(row.getTextKey(keyIndex)));
      } else {
        consumer.addLong(row.getLongKey(keyIndex));
      }
      consumer.endField(name, keyIndex);
    }
    for (int metricIndex = 0; metricIndex < metrics.size(); metricIndex++) {
      writeMetric(consumer, row, metrics.get(metricIndex), keyTypes.size() + metricIndex);
    }
    consumer.endMessage();
  }

  private static void writeMetric(
      RecordConsumer consumer, ReportRow row, Metric metric, int columnIndex) {
    if (metric.isRatio() && Double.isNaN(row.getRatio(metric))) {
      return;
    }
    consumer.startField(metric.getFieldName(), columnIndex);
    if (metric.isRatio()) {
      consumer.addDouble(row.getRatio(metric));
    } else if (isAmount(metric)) {
      consumer.addBinary(
          Binary.fromConstantByteArray(
              ByteBuffer.allocate(DECIMAL_BYTES)
                  .putLong(row.getHighBits(metric))
                  .putLong(row.getLowBits(metric))
                  .array()));
    } else {
      consumer.addLong(row.getLowBits(metric));
    }
    consumer.endField(metric.getFieldName(), columnIndex);
  }

  private static Type createKeyColumn(GroupKey key) {
    String name = key.getFieldName();
    return switch (KeyType.of(key)) {
      case ID, ORDINAL -> Types.required(PrimitiveTypeName.INT64).named(name);
      case TEXT ->
          Types.required(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.stringType())
              .named(name);
      case INSTANT ->
          Types.required(PrimitiveTypeName.INT64)
              .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS))
              .named(name);
    };
  }

  private static Type createMetricColumn(Metric metric) {
    String name = metric.getFieldName();
    if (metric.isRatio()) {
      return Types.optional(PrimitiveTypeName.DOUBLE).named(name);
    }
    return isAmount(metric)
        ? Types.required(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
            .length(DECIMAL_BYTES)
            .as(LogicalTypeAnnotation.decimalType(0, DECIMAL_DIGITS))
            .named(name)
        : Types.required(PrimitiveTypeName.INT64).named(name);
  }

  private static boolean isAmount(Metric metric) {
    return metric == Metric.COST_MICROS || metric == Metric.REVENUE_MICROS;
  }
}
