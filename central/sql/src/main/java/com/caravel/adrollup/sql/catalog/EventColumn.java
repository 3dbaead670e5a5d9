package com.caravel.adrollup.sql.catalog;

import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.sql.type.SqlType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A column of the table {@code events}.
 *
 * @param field the dimension of a {@link Kind#NAME}, or the event type of a {@link Kind#COUNT}. For
 *     {@link Kind#TYPE} it is empty if some type, such as a retired one, has no count column.
 * @param reader reads the value of a raw event; for a name, its id
 */
public record EventColumn(
    String name,
    SqlType type,
    Kind kind,
    String field,
    boolean isMoney,
    Function<Event, Object> reader) {
  public static final String ADVERTISER = "advertiser";
  public static final String CURRENCY = "currency";
  public static final String TYPE = "type";

  /** How reports represent a column. */
  public enum Kind {
    TIME,
    ID,
    TYPE,
    DIMENSION,
    NAME,
    CURRENCY,
    AMOUNT,
    COUNT,
    STATUS,
    WATERMARK
  }

  /** Returns the columns of {@code events}, in order. */
  public static List<EventColumn> listColumns(Schema schema) {
    List<EventColumn> columns = new ArrayList<>();
    columns.add(
        create(
            "event_time",
            SqlType.TIMESTAMPTZ,
            Kind.TIME,
            event -> Instant.ofEpochMilli(event.eventTimeMs())));
    columns.add(create("event_id", SqlType.TEXT, Kind.ID, Event::eventId));
    boolean listsAllTypes =
        schema.fields().stream()
            .allMatch(field -> field.kind() != FieldKind.EVENT_TYPE || field.isActive());
    columns.add(
        new EventColumn(
            TYPE,
            SqlType.TEXT,
            Kind.TYPE,
            listsAllTypes ? TYPE : "",
            false,
            event -> schema.getTypeName(event.type())));
    for (Dimension dimension : schema.listDimensions()) {
      String name = dimension.getFieldName();
      columns.add(
          create(
              name,
              dimension.isNumeric() ? SqlType.INT8 : SqlType.TEXT,
              Kind.DIMENSION,
              event -> event.getValue(dimension)));
      if (dimension.hasCatalogNames()) {
        columns.add(
            new EventColumn(
                name + "_name",
                SqlType.TEXT,
                Kind.NAME,
                name,
                false,
                event -> event.getValue(dimension)));
      }
    }
    columns.add(create(CURRENCY, SqlType.TEXT, Kind.CURRENCY, Event::advertiser));
    for (Amount amount : schema.listAmounts()) {
      columns.add(
          new EventColumn(
              amount.name(),
              SqlType.INT8,
              Kind.AMOUNT,
              "",
              amount.isMoney(),
              event -> event.getMeasure(amount.measure())));
    }
    for (EventType type : schema.listEventTypes()) {
      columns.add(
          new EventColumn(
              FieldNames.of(schema).getCountMetric(type).getFieldName(),
              SqlType.INT4,
              Kind.COUNT,
              schema.getTypeName(type),
              false,
              event -> event.type() == type ? 1L : 0L));
    }
    columns.add(create("_status", SqlType.TEXT, Kind.STATUS, Event::advertiser));
    columns.add(create("_watermark", SqlType.TIMESTAMPTZ, Kind.WATERMARK, Event::advertiser));
    return columns;
  }

  /** Returns whether the column describes the answer instead of the event, so that * omits it. */
  public boolean isHidden() {
    return kind == Kind.STATUS || kind == Kind.WATERMARK;
  }

  public boolean isNeverNull() {
    return kind != Kind.NAME && kind != Kind.WATERMARK;
  }

  private static EventColumn create(
      String name, SqlType type, Kind kind, Function<Event, Object> reader) {
    return new EventColumn(name, type, kind, name, false, reader);
  }
}
