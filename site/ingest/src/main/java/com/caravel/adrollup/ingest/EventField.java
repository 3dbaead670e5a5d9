package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field of an input event. A declared one belongs to one {@link InputSchema}. */
public final class EventField {
  public static final EventField EVENT_ID = new EventField(0, "event_id", Kind.STRING);
  public static final EventField EVENT_TIME = new EventField(1, "event_time", Kind.TIME);
  public static final EventField TYPE = new EventField(2, "type", Kind.TYPE);
  public static final EventField ADVERTISER = new EventField(3, "advertiser", Kind.ID);
  public static final EventField CAMPAIGN = new EventField(4, "campaign", Kind.ID);
  public static final EventField AD_GROUP = new EventField(5, "ad_group", Kind.ID);
  public static final EventField CREATIVE = new EventField(6, "creative", Kind.ID);
  public static final EventField PUBLISHER = new EventField(7, "publisher", Kind.STRING);
  public static final EventField PLACEMENT = new EventField(8, "placement", Kind.STRING);
  public static final EventField COUNTRY = new EventField(9, "country", Kind.STRING);
  public static final EventField REGION = new EventField(10, "region", Kind.STRING);
  public static final EventField DEVICE = new EventField(11, "device", Kind.STRING);
  public static final EventField OS = new EventField(12, "os", Kind.STRING);
  public static final EventField BROWSER = new EventField(13, "browser", Kind.STRING);
  public static final EventField AD_FORMAT = new EventField(14, "ad_format", Kind.STRING);
  public static final EventField COST_MICROS = new EventField(15, "cost_micros", Kind.AMOUNT);
  public static final EventField REVENUE_MICROS = new EventField(16, "revenue_micros", Kind.AMOUNT);
  public static final EventField REVISION = new EventField(17, "revision", Kind.REVISION);
  public static final EventField VOID = new EventField(18, "void", Kind.BOOLEAN);
  public static final EventField REASON = new EventField(19, "reason", Kind.STRING);

  /** A field of raw event queries that only a site may set. Input ignores it. */
  static final String SAVED_AT_NAME = "saved_at";

  /** In the order of their indexes. */
  static final List<EventField> BUILT_IN =
      List.of(
          EVENT_ID,
          EVENT_TIME,
          TYPE,
          ADVERTISER,
          CAMPAIGN,
          AD_GROUP,
          CREATIVE,
          PUBLISHER,
          PLACEMENT,
          COUNTRY,
          REGION,
          DEVICE,
          OS,
          BROWSER,
          AD_FORMAT,
          COST_MICROS,
          REVENUE_MICROS,
          REVISION,
          VOID,
          REASON);

  static final List<EventField> REQUIRED = List.of(EVENT_ID, EVENT_TIME, TYPE, ADVERTISER);

  /** A value type. The bounds apply to integers; a type that takes none has an empty range. */
  enum Kind {
    STRING("a string", 0, -1),
    TYPE("the name of a type, such as impression, click or conversion", 0, -1),
    BOOLEAN("true or false", 0, -1),
    TIME(
        "epoch milliseconds or an RFC 3339 time such as 2027-01-31T09:30:00Z",
        Long.MIN_VALUE,
        Long.MAX_VALUE),
    ID("an integer from 0 to 9223372036854775807", 0, Long.MAX_VALUE),
    AMOUNT("a signed 64-bit integer", Long.MIN_VALUE, Long.MAX_VALUE),
    REVISION("an integer from 0 to 65535", 0, Event.MAX_REVISION);

    final String description;
    final long minValue;
    final long maxValue;

    Kind(String description, long minValue, long maxValue) {
      this.description = description;
      this.minValue = minValue;
      this.maxValue = maxValue;
    }
  }

  final Kind kind;

  /** Indexes arrays in memory only. */
  final int index;

  /** The group of a declared dimension, or null. */
  final @Nullable DimensionGroup group;

  /** The sum of a declared amount, or null. */
  final @Nullable Measure amount;

  private final String fieldName;

  private EventField(int index, String fieldName, Kind kind) {
    this.index = index;
    this.fieldName = fieldName;
    this.kind = kind;
    group = null;
    amount = null;
  }

  /** Creates the field of a declared dimension or amount. */
  EventField(int index, DeclaredField declaration) {
    this.index = index;
    fieldName = declaration.name();
    boolean isAmount = declaration.kind().isAmount();
    kind = isAmount ? Kind.AMOUNT : declaration.kind() == FieldKind.INTEGER ? Kind.ID : Kind.STRING;
    group = isAmount ? null : DimensionGroup.ofIndex(declaration.number());
    amount = isAmount ? Measure.ofAmount(declaration.number()) : null;
  }

  /** Returns the name in the public API, such as {@code cost_micros}. */
  public String getFieldName() {
    return fieldName;
  }

  /** Returns the sum of a declared amount, or null. */
  public @Nullable Measure getAmount() {
    return amount;
  }

  /** Returns whether values are text. */
  public boolean isString() {
    return kind == Kind.STRING;
  }

  /** Returns whether this is a declared string, which also takes JSON's true and false. */
  boolean takesBooleanText() {
    return group != null && kind == Kind.STRING;
  }

  /** Returns whether a value such as 10.0 is more probably a version than a converted integer. */
  boolean holdsVersions() {
    return this == OS || this == BROWSER || (group != null && fieldName.contains("version"));
  }

  @Override
  public String toString() {
    return fieldName;
  }
}
