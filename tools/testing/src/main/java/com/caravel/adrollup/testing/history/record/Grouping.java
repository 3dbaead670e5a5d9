package com.caravel.adrollup.testing.history.record;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** The keys by which the check's reports are grouped. */
public enum Grouping {
  CREATIVE,
  ADVERTISER,
  HOUR,
  PUBLISHER,
  COUNTRY,
  DEVICE;

  public String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the number that identifies an event's group. */
  public long getKey(Block block, int eventIndex, Variant variant) {
    return switch (this) {
      case CREATIVE -> block.id();
      case ADVERTISER -> block.getAdvertiser();
      case HOUR -> block.getSliceTimeMs(eventIndex / block.sliceSize()) / 3_600_000;
      case PUBLISHER -> block.getPublisher(eventIndex);
      case COUNTRY -> block.getCountry(eventIndex);
      case DEVICE -> block.getDevice(eventIndex, variant);
    };
  }

  /** Returns key as a report prints it. */
  public String formatKey(long key) {
    return switch (this) {
      case CREATIVE, ADVERTISER -> Long.toString(key);
      case HOUR -> Instant.EPOCH.plus(key, ChronoUnit.HOURS).toString();
      case PUBLISHER, COUNTRY, DEVICE -> getFieldName() + "-" + key;
    };
  }
}
