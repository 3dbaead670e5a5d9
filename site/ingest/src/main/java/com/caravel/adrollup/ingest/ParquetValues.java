package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.format.DateTimeFormatter;

/** Converts Parquet values to the text forms that {@link EventRecord} validates. */
final class ParquetValues {
  private ParquetValues() {}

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
      case FLOAT -> formatFloatingPoint(row.getFloat(index), 0x1p24);
      case DOUBLE -> formatFloatingPoint(row.getDouble(index), 0x1p53);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> decodeText(row.getBinary(index));
    };
  }

  /**
   * Data frames store nullable integers as floating point. A value at or above exactLimit may have
   * been rounded, so it keeps a form that integer fields reject.
   */
  private static String formatFloatingPoint(double value, double exactLimit) {
    return value == Math.rint(value) && Math.abs(value) < exactLimit
        ? Long.toString((long) value)
        : Double.toString(value);
  }

  private static String decodeText(byte[] bytes) {
    try {
      return EventReader.createDecoder(UTF_8).decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
