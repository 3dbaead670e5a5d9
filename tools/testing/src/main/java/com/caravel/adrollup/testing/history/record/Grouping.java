package com.caravel.adrollup.testing.history.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The keys by which the check's reports are grouped. */
public enum Grouping {
  CREATIVE,
  ADVERTISER,
  HOUR,
  PUBLISHER,
  COUNTRY,
  DEVICE,
  ADVERTISER_HOUR,
  /** Has millions of groups, so that the shards' nodes merge them. */
  PUBLISHER_COUNTRY,

  /** A declared dimension. The cost of its groups includes the declared fee. */
  DEAL;

  public static final List<Grouping> BUILT_IN =
      Stream.of(values()).filter(grouping -> grouping != DEAL).toList();

  public static final List<Grouping> SINGLE_FIELD =
      List.of(CREATIVE, ADVERTISER, HOUR, PUBLISHER, COUNTRY, DEVICE);

  /** Identifies a group by one number for each field; second is 0 if there is only one. */
  public record Key(long first, long second) {
    @Override
    public int hashCode() {
      return Long.hashCode(first * 1_000_003 + second);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && first == key.first && second == key.second;
    }
  }

  public List<String> getFieldNames() {
    return List.of(name().toLowerCase(Locale.ROOT).split("_", -1));
  }

  public boolean startsWithInteger() {
    return this == CREATIVE || this == ADVERTISER || this == ADVERTISER_HOUR;
  }

  public Key getKey(Block block, int eventIndex, Variant variant) {
    long hour = block.getSliceTimeMs(eventIndex / block.sliceSize()) / 3_600_000;
    return switch (this) {
      case CREATIVE -> new Key(block.id(), 0);
      case ADVERTISER -> new Key(block.getAdvertiser(), 0);
      case HOUR -> new Key(hour, 0);
      case PUBLISHER -> new Key(block.getPublisher(eventIndex), 0);
      case COUNTRY -> new Key(block.getCountry(eventIndex), 0);
      case DEVICE -> new Key(block.getDevice(eventIndex, variant), 0);
      case DEAL -> new Key(block.getDeal(eventIndex, variant), 0);
      case ADVERTISER_HOUR -> new Key(block.getAdvertiser(), hour);
      case PUBLISHER_COUNTRY ->
          new Key(block.getPublisher(eventIndex), block.getCountry(eventIndex));
    };
  }

  /** Returns the values of key as a report prints them, separated by a space. */
  public String formatKey(Key key) {
    return switch (this) {
      case CREATIVE, ADVERTISER -> Long.toString(key.first);
      case HOUR -> formatHour(key.first);
      case PUBLISHER, COUNTRY, DEVICE -> getFieldNames().getFirst() + "-" + key.first;
      case DEAL -> key.first == 0 ? "" : "deal-" + key.first;
      case ADVERTISER_HOUR -> key.first + " " + formatHour(key.second);
      case PUBLISHER_COUNTRY -> "publisher-" + key.first + " country-" + key.second;
    };
  }

  /** Returns the key of a report's row, in the form of {@link #formatKey}. */
  public String parseKey(JsonNode row) {
    return getFieldNames().stream()
        .map(field -> row.required(field).asText())
        .collect(Collectors.joining(" "));
  }

  private static String formatHour(long epochHour) {
    return Instant.EPOCH.plus(epochHour, ChronoUnit.HOURS).toString();
  }
}
