package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.model.time.ZoneDatabase;
import com.caravel.adrollup.query.output.ReportColumn;
import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/**
 * Encodes a report's columns as an Arrow schema. Parquet's own types have no time zone; pandas,
 * Polars and other readers that are built on Arrow take it from this metadata.
 */
final class ArrowSchema {
  static final String METADATA_KEY = "ARROW:schema";
  private static final int CONTINUATION_MARKER = -1;

  private final FlatBufferBuilder builder = new FlatBufferBuilder();
  private final String zoneName;

  private ArrowSchema(Zone zone) {
    // Arrow knows IANA names and +HH:MM, but not forms such as GMT+8.
    boolean isNamed =
        ZoneDatabase.getInstalled().listIds().contains(zone.id()) || !zone.rules().isFixedOffset();
    zoneName =
        isNamed ? zone.id() : DateTimeFormatter.ofPattern("xxx").format(zone.toOffsetTime(0));
  }

  /**
   * Returns the Base64 form of the IPC message that holds the schema and its {@code properties}.
   */
  static String encodeSchema(
      List<ReportColumn> columns, Zone zone, Map<String, String> properties) {
    byte[] message = new ArrowSchema(zone).buildMessage(columns, properties);
    int paddedLength = Math.ceilDiv(message.length, Long.BYTES) * Long.BYTES;
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(2 * Integer.BYTES + paddedLength)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(CONTINUATION_MARKER)
                .putInt(paddedLength)
                .put(message)
                .array());
  }

  private byte[] buildMessage(List<ReportColumn> columns, Map<String, String> properties) {
    int fields =
        Schema.createFieldsVector(builder, columns.stream().mapToInt(this::addField).toArray());
    int metadata =
        Schema.createCustomMetadataVector(
            builder, properties.entrySet().stream().mapToInt(this::addProperty).toArray());
    Schema.startSchema(builder);
    Schema.addFields(builder, fields);
    Schema.addCustomMetadata(builder, metadata);
    builder.finish(
        Message.createMessage(
            builder, MetadataVersion.V5, MessageHeader.Schema, Schema.endSchema(builder), 0, 0));
    return builder.sizedByteArray();
  }

  private int addProperty(Map.Entry<String, String> property) {
    return KeyValue.createKeyValue(
        builder,
        builder.createString(property.getKey()),
        builder.createString(property.getValue()));
  }

  private int addField(ReportColumn column) {
    return switch (column.type()) {
      case ID, INTEGER -> addField(column, Type.Int, Int.createInt(builder, Long.SIZE, true));
      case INSTANT ->
          addField(
              column,
              Type.Timestamp,
              Timestamp.createTimestamp(
                  builder, TimeUnit.MILLISECOND, builder.createString(zoneName)));
      case TEXT, NAME -> {
        Utf8.startUtf8(builder);
        yield addField(column, Type.Utf8, Utf8.endUtf8(builder));
      }
      case AMOUNT ->
          addField(
              column,
              Type.Decimal,
              Decimal.createDecimal(
                  builder,
                  ParquetRowSchema.DECIMAL_DIGITS,
                  0,
                  ParquetRowSchema.DECIMAL_BYTES * Byte.SIZE));
      case RATIO ->
          addField(
              column,
              Type.FloatingPoint,
              FloatingPoint.createFloatingPoint(builder, Precision.DOUBLE));
    };
  }

  private int addField(ReportColumn column, byte typeTag, int typeOffset) {
    return Field.createField(
        builder,
        builder.createString(column.name()),
        column.isOptional(),
        typeTag,
        typeOffset,
        0,
        Field.createChildrenVector(builder, new int[0]),
        0);
  }
}
