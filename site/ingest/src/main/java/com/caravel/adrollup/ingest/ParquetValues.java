package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.format.DateTimeFormatter;

/** Converts Parquet values to the text forms that {@link EventRecord} validates. */
final class ParquetValues {
  private static final float FLOAT_EXACT_LIMIT = 0x1p24f;

  private ParquetValues() {}

  /** Sets field from the current row's non-null value at index, whose schema is column. */
  static void copyValue(
      RowReader row, int index, PrimitiveNode column, EventField field, EventRecord event) {
    String text = formatValue(row, index, column);
    if (column.type() == PhysicalType.FLOAT && Math.abs(row.getFloat(index)) >= FLOAT_EXACT_LIMIT) {
      event.reject(
          new InvalidValueException("invalid_value", "a 32-bit float of that size has lost digits")
              .toRejection(field, text));
    } else if (column.type() == PhysicalType.FLOAT || column.type() == PhysicalType.DOUBLE) {
      event.setNumber(field, text);
    } else {
      event.setText(field, text);
    }
  }

  /** Returns the text of the current row's non-null value at index, whose schema is column. */
  static String formatValue(RowReader row, int index, PrimitiveNode column) {
    return switch (column.logicalType()) {
      case LogicalType.TimestampType time when time.isAdjustedToUTC() ->
          Long.toString(row.getTimestamp(index).toEpochMilli());
      case LogicalType.TimestampType _ ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(row.getLocalTimestamp(index));
      case LogicalType.DateType _ -> row.getDate(index).toString();
      case LogicalType.TimeType _ -> row.getTime(index).toString();
      case LogicalType.DecimalType _ -> row.getDecimal(index).stripTrailingZeros().toPlainString();
      case LogicalType.UuidType _ -> row.getUuid(index).toString();
      case LogicalType.IntType integer when !integer.isSigned() ->
          column.type() == PhysicalType.INT32
              ? Integer.toUnsignedString(row.getInt(index))
              : Long.toUnsignedString(row.getLong(index));
      case null, default -> formatPhysicalValue(row, index, column.type());
    };
  }

  private static String formatPhysicalValue(RowReader row, int index, PhysicalType type) {
    return switch (type) {
      case BOOLEAN -> Boolean.toString(row.getBoolean(index));
      case INT32 -> Integer.toString(row.getInt(index));
      case INT64 -> Long.toString(row.getLong(index));
      case INT96 -> Long.toString(row.getTimestamp(index).toEpochMilli());
      case FLOAT -> Float.toString(row.getFloat(index));
      case DOUBLE -> formatDouble(row.getDouble(index));
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> decodeText(row.getBinary(index));
    };
  }

  /** Returns the form that data frames write to CSV and JSON, such as 1340.0. */
  private static String formatDouble(double value) {
    if (!Double.isFinite(value) || Math.abs(value) >= 1e16) {
      return Double.toString(value);
    }
    BigDecimal decimal = BigDecimal.valueOf(value);
    return decimal.setScale(Math.max(1, decimal.scale())).toPlainString();
  }

  private static String decodeText(byte[] bytes) {
    try {
      return EventReader.createDecoder(UTF_8).decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
