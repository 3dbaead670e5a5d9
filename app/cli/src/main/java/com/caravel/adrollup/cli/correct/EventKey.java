package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.schema.Schema;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an identity that a row of a correction's file gives. A null field matches every
 * event.
 */
record EventKey(
    String eventId,
    @Nullable Long advertiser,
    @Nullable EventType type,
    @Nullable Long eventTimeMs) {
  static EventKey of(EventRecord row) {
    return new EventKey(
        row.getString(EventField.EVENT_ID),
        findLong(row, EventField.ADVERTISER),
        row.hasValue(EventField.TYPE)
            ? EventType.fromCode((int) row.getLong(EventField.TYPE))
            : null,
        findLong(row, EventField.EVENT_TIME));
  }

  static EventKey of(EventIdentity event) {
    return new EventKey(event.eventId(), event.advertiser(), event.type(), event.eventTimeMs());
  }

  static @Nullable Long findLong(EventRecord row, EventField field) {
    return row.hasValue(field) ? row.getLong(field) : null;
  }

  EventKey withoutTime() {
    return new EventKey(eventId, advertiser, type, null);
  }

  /** Returns all keys without a time that match this complete one. */
  List<EventKey> listGeneralizations() {
    return List.of(
        withoutTime(),
        new EventKey(eventId, advertiser, null, null),
        new EventKey(eventId, null, type, null),
        new EventKey(eventId, null, null, null));
  }

  /** Throws IllegalArgumentException if a field is null. */
  EventIdentity toIdentity() {
    if (advertiser == null || type == null || eventTimeMs == null) {
      throw new IllegalArgumentException(
          "%s is absent, empty or null. Only void-file with --from and --to finds events by event_id alone"
              .formatted(advertiser == null ? "advertiser" : type == null ? "type" : "event_time"));
    }
    return new EventIdentity(advertiser, type, eventTimeMs, eventId);
  }

  String formatKey(Schema schema) {
    return (advertiser == null ? "" : "advertiser=%d ".formatted(advertiser))
        + (type == null ? "" : "type=%s ".formatted(schema.getTypeName(type)))
        + (eventTimeMs == null ? "" : "event_time=%s ".formatted(Instant.ofEpochMilli(eventTimeMs)))
        + "event_id="
        + Json.MAPPER.getNodeFactory().textNode(eventId);
  }
}
