package com.caravel.adrollup.workload;

import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.util.HexFormat;
import java.util.UUID;

/** An event as references into the catalog, from which its object and NDJSON forms are derived. */
record GeneratedEvent(
    long idHighBits,
    long idLowBits,
    IdFormat idFormat,
    long eventTimeMs,
    EventType type,
    Catalog.Ad ad,
    Catalog.Placement placement,
    Catalog.Region region,
    Catalog.Client client,
    long costMicros,
    long revenueMicros,
    boolean isWide) {
  enum IdFormat {
    UUID_TEXT,
    HEX,
    FREE_TEXT
  }

  String formatId() {
    return switch (idFormat) {
      case UUID_TEXT -> new UUID(idHighBits, idLowBits).toString();
      case HEX -> HexFormat.of().toHexDigits(idHighBits) + HexFormat.of().toHexDigits(idLowBits);
      case FREE_TEXT -> "Req_" + Long.toUnsignedString(idLowBits, 32);
    };
  }

  Event toEvent() {
    return toEvent(formatId());
  }

  Event toEvent(String eventId) {
    return new Event(
        eventId,
        eventTimeMs,
        type,
        ad.advertiser(),
        ad.campaign(),
        ad.adGroup(),
        ad.creative(),
        placement.publisher(),
        placement.placement(),
        region.country(),
        region.region(),
        client.device(),
        client.os(),
        client.browser(),
        ad.adFormat(),
        costMicros,
        revenueMicros,
        0,
        false,
        "",
        Event.UNKNOWN_SAVE_TIME,
        isWide ? WideSchema.sampleValues(this) : DeclaredValues.NONE);
  }
}
