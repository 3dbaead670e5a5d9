package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.event.Event;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A field of the event schema. */
public enum EventField {
  EVENT_ID(Kind.STRING),
  EVENT_TIME(Kind.TIME),
  TYPE(Kind.TYPE),
  ADVERTISER(Kind.ID),
  CAMPAIGN(Kind.ID),
  AD_GROUP(Kind.ID),
  CREATIVE(Kind.ID),
  PUBLISHER(Kind.STRING),
  PLACEMENT(Kind.STRING),
  COUNTRY(Kind.STRING),
  REGION(Kind.STRING),
  DEVICE(Kind.STRING),
  OS(Kind.STRING),
  BROWSER(Kind.STRING),
  AD_FORMAT(Kind.STRING),
  COST_MICROS(Kind.AMOUNT),
  REVENUE_MICROS(Kind.AMOUNT),
  REVISION(Kind.REVISION),
  VOID(Kind.BOOLEAN),
  REASON(Kind.STRING);

  /** A field of raw event queries that only a site may set. Input ignores it. */
  static final String SAVED_AT_NAME = "saved_at";

  static final List<EventField> ALL = List.of(values());
  static final List<EventField> REQUIRED = List.of(EVENT_ID, EVENT_TIME, TYPE, ADVERTISER);

  /** A value type. The bounds apply to integers; a type that takes none has an empty range. */
  enum Kind {
    STRING("a string", 0, -1),
    TYPE("impression, click or conversion", 0, -1),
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

  @SuppressWarnings("EnumOrdinal") // Indexes arrays in memory only.
  final int index = ordinal();

  private final String fieldName = name().toLowerCase(Locale.ROOT);

  EventField(Kind kind) {
    this.kind = kind;
  }

  public static Optional<EventField> findByFieldName(String fieldName) {
    return ALL.stream().filter(field -> field.fieldName.equals(fieldName)).findFirst();
  }

  /** Returns the name in the public API, such as {@code cost_micros}. */
  public String getFieldName() {
    return fieldName;
  }
}
