package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** The Parquet columns of raw events. They have the names of the ingest API. */
final class EventColumns {
  private static final LogicalTypeAnnotation INSTANT =
      LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS);
  private final Schema schema;
  private final List<Binary> typeNames;
  private final List<Column> columns;
  private final MessageType messageType;

  interface ValueWriter {
    void writeValue(EventBatch batch, int row, ColumnWriter target);
  }

  record Column(Type type, ValueWriter writer) {}

  /** Creates the built-in columns, and after them those of the active fields of schema. */
  EventColumns(Schema schema) {
    this.schema = schema;
    typeNames =
        FieldNames.of(schema).getEventTypes().values().stream()
            .sorted()
            .map(type -> toBinary(schema.getTypeName(type)))
            .toList();
    columns = listColumns();
    messageType = new MessageType("event", columns.stream().map(Column::type).toList());
  }

  List<Column> getColumns() {
    return columns;
  }

  MessageType getMessageType() {
    return messageType;
  }

  /** Throws {@code schema_outdated} if the file would lose a value of batch that is not retired. */
  void checkBatch(EventBatch batch) {
    var _ =
        schema.getTypeName(
            EventType.fromCode(
                Integer.SIZE - 1 - Integer.numberOfLeadingZeros(batch.computeTypeMask() | 1)));
    batch.getDeclaredColumns().listGroups().stream()
        .filter(group -> Arrays.stream(batch.getCodes(group)).anyMatch(code -> code != 0))
        .forEach(schema::checkUsable);
    batch.getDeclaredColumns().listAmounts().stream()
        .filter(amount -> Arrays.stream(batch.getAmounts(amount)).anyMatch(value -> value != 0))
        .forEach(schema::checkUsable);
  }

  private List<Column> listColumns() {
    List<Column> columns = new ArrayList<>();
    columns.add(
        new Column(
            createTextType("event_id"),
            (batch, row, target) -> target.write(toBinary(batch.getEventId(row)), 0, 0)));
    columns.add(
        new Column(
            Types.required(PrimitiveTypeName.INT64).as(INSTANT).named("event_time"),
            (batch, row, target) -> target.write(batch.getEventTimesMs()[row], 0, 0)));
    columns.add(
        new Column(
            createTextType("type"),
            (batch, row, target) -> target.write(typeNames.get(batch.getTypeCodes()[row]), 0, 0)));
    Dimension.BUILT_IN.stream().map(EventColumns::createDimensionColumn).forEach(columns::add);
    columns.add(
        new Column(
            createLongType("cost_micros"),
            (batch, row, target) -> target.write(batch.getCostMicros()[row], 0, 0)));
    columns.add(
        new Column(
            createLongType("revenue_micros"),
            (batch, row, target) -> target.write(batch.getRevenueMicros()[row], 0, 0)));
    columns.add(
        new Column(
            Types.required(PrimitiveTypeName.INT32).named("revision"),
            (batch, row, target) -> target.write(batch.getRevisions()[row], 0, 0)));
    columns.add(
        new Column(
            Types.required(PrimitiveTypeName.BOOLEAN).named("void"),
            (batch, row, target) -> target.write(batch.getVoidFlags()[row], 0, 0)));
    columns.add(
        new Column(
            Types.optional(PrimitiveTypeName.BINARY)
                .as(LogicalTypeAnnotation.stringType())
                .named("reason"),
            EventColumns::writeReason));
    columns.add(
        new Column(
            Types.optional(PrimitiveTypeName.INT64).as(INSTANT).named("saved_at"),
            EventColumns::writeSavedTime));
    schema.listDimensions().stream()
        .filter(Dimension::isDeclared)
        .map(EventColumns::createDimensionColumn)
        .forEach(columns::add);
    schema.listAmounts().stream()
        .filter(amount -> amount.measure().isDeclared())
        .map(EventColumns::createAmountColumn)
        .forEach(columns::add);
    return List.copyOf(columns);
  }

  private static Column createAmountColumn(Amount amount) {
    Measure measure = amount.measure();
    return new Column(
        createLongType(amount.name()),
        (batch, row, target) -> target.write(batch.getAmount(row, measure), 0, 0));
  }

  private static Column createDimensionColumn(Dimension dimension) {
    return dimension.isNumeric()
        ? new Column(
            createLongType(dimension.getFieldName()),
            (batch, row, target) -> target.write(batch.getLong(row, dimension), 0, 0))
        : new Column(
            createTextType(dimension.getFieldName()),
            (batch, row, target) -> target.write(sliceText(batch, row, dimension), 0, 0));
  }

  /**
   * A "reused" value is copied by whatever keeps it, so statistics do not retain the whole batch.
   */
  private static Binary sliceText(EventBatch batch, int row, Dimension dimension) {
    TupleTable tuples = batch.getTuples(dimension.getGroup());
    byte[] bytes = tuples.getBytes();
    int code = batch.getCode(row, dimension);
    if (dimension.isDeclared()) {
      return Binary.fromReusedByteArray(
          bytes, tuples.getStart(code), tuples.getEnd(code) - tuples.getStart(code));
    }
    int start = Tuples.findStringStart(bytes, tuples.getStart(code), dimension.getIndexInGroup());
    return Binary.fromReusedByteArray(bytes, start, Tuples.getStringLength(bytes, start));
  }

  private static void writeReason(EventBatch batch, int row, ColumnWriter target) {
    if (batch.getReason(row).isEmpty()) {
      target.writeNull(0, 0);
    } else {
      target.write(toBinary(batch.getReason(row)), 0, 1);
    }
  }

  private static void writeSavedTime(EventBatch batch, int row, ColumnWriter target) {
    if (batch.getSavedTimesMs()[row] == Event.UNKNOWN_SAVE_TIME) {
      target.writeNull(0, 0);
    } else {
      target.write(batch.getSavedTimesMs()[row], 0, 1);
    }
  }

  private static Type createTextType(String name) {
    return Types.required(PrimitiveTypeName.BINARY)
        .as(LogicalTypeAnnotation.stringType())
        .named(name);
  }

  private static Type createLongType(String name) {
    return Types.required(PrimitiveTypeName.INT64).named(name);
  }

  private static Binary toBinary(String text) {
    return Binary.fromConstantByteArray(text.getBytes(StandardCharsets.UTF_8));
  }
}
