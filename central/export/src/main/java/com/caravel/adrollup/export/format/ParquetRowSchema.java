package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.query.output.ReportColumn;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.result.ReportRow;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
 * bits. The file's metadata has the report's completeness, range, totals and comparison as JSON.
 */
final class ParquetRowSchema extends WriteSupport<ReportRow> {
  private static final String METADATA_PREFIX = "adrollup.";
  static final int DECIMAL_BYTES = 16;
  static final int DECIMAL_DIGITS = 38;

  private final List<ReportColumn> columns;
  private final WriteContext context;
  private @Nullable RecordConsumer recordConsumer;

  ParquetRowSchema(ReportMetadata metadata) {
    columns = ReportColumn.listColumns(metadata);
    Map<String, String> properties = new TreeMap<>();
    metadata
        .summary()
        .forEachEntry((name, value) -> properties.put(METADATA_PREFIX + name, value.toString()));
    properties.put(
        METADATA_PREFIX + "completeness",
        new String(Json.toBytes(metadata.completeness()), StandardCharsets.UTF_8));
    properties.put(
        ArrowSchema.METADATA_KEY,
        ArrowSchema.encodeSchema(columns, metadata.query().timeZone(), properties));
    context =
        new WriteContext(
            new MessageType("report", columns.stream().map(ParquetRowSchema::createType).toList()),
            properties);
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
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      ReportColumn column = columns.get(columnIndex);
      Object value = column.reader().readValue(row);
      if (value != null) {
        consumer.startField(column.name(), columnIndex);
        switch (column.type()) {
          case ID, INTEGER, INSTANT -> consumer.addLong((Long) value);
          case TEXT, NAME -> consumer.addBinary(Binary.fromString((String) value));
          case AMOUNT -> consumer.addBinary(encodeDecimal((Number) value));
          case RATIO -> consumer.addDouble((Double) value);
        }
        consumer.endField(column.name(), columnIndex);
      }
    }
    consumer.endMessage();
  }

  private static Binary encodeDecimal(Number amount) {
    long highBits =
        amount instanceof BigInteger wide
            ? wide.shiftRight(Long.SIZE).longValue()
            : amount.longValue() >> (Long.SIZE - 1);
    return Binary.fromConstantByteArray(
        ByteBuffer.allocate(DECIMAL_BYTES).putLong(highBits).putLong(amount.longValue()).array());
  }

  private static Type createType(ReportColumn column) {
    Type.Repetition repetition =
        column.isOptional() ? Type.Repetition.OPTIONAL : Type.Repetition.REQUIRED;
    var builder =
        switch (column.type()) {
          case ID, INTEGER -> Types.primitive(PrimitiveTypeName.INT64, repetition);
          case INSTANT ->
              Types.primitive(PrimitiveTypeName.INT64, repetition)
                  .as(
                      LogicalTypeAnnotation.timestampType(
                          true, LogicalTypeAnnotation.TimeUnit.MILLIS));
          case TEXT, NAME ->
              Types.primitive(PrimitiveTypeName.BINARY, repetition)
                  .as(LogicalTypeAnnotation.stringType());
          case AMOUNT ->
              Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, repetition)
                  .length(DECIMAL_BYTES)
                  .as(LogicalTypeAnnotation.decimalType(0, DECIMAL_DIGITS));
          case RATIO -> Types.primitive(PrimitiveTypeName.DOUBLE, repetition);
        };
    return builder.named(column.name());
  }
}
