package com.caravel.adrollup.testing.history.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys by which a report is grouped.
 *
 * @param fields their names, separated by a space
 * @param declaredFields the schema of a declared dimension, whose metrics the report then has too
 */
public record Grouping(String fields, DeclaredFields declaredFields) {
  public static final Grouping CREATIVE = createBuiltIn("creative");
  public static final Grouping ADVERTISER = createBuiltIn("advertiser");
  public static final Grouping HOUR = createBuiltIn("hour");
  public static final Grouping PUBLISHER = createBuiltIn("publisher");
  public static final Grouping COUNTRY = createBuiltIn("country");
  public static final Grouping DEVICE = createBuiltIn("device");
  public static final Grouping ADVERTISER_HOUR = createBuiltIn("advertiser hour");

  /** Has millions of groups, so that the shards' nodes merge them. */
  public static final Grouping PUBLISHER_COUNTRY = createBuiltIn("publisher country");

  public static final List<Grouping> SINGLE_FIELD =
      List.of(CREATIVE, ADVERTISER, HOUR, PUBLISHER, COUNTRY, DEVICE);

  public static final List<Grouping> BUILT_IN =
      Stream.concat(SINGLE_FIELD.stream(), Stream.of(ADVERTISER_HOUR, PUBLISHER_COUNTRY)).toList();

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
    return List.of(fields.split(" ", -1));
  }

  public boolean startsWithInteger() {
    return declaredFields == DeclaredFields.NONE
        ? List.of(CREATIVE, ADVERTISER, ADVERTISER_HOUR).contains(this)
        : DeclaredFields.isInteger(DeclaredFields.parseDimensionIndex(fields));
  }

  /** Returns whether all events of a slice have the same key. */
  public boolean isConstantInSlice() {
    return List.of(CREATIVE, ADVERTISER, HOUR, ADVERTISER_HOUR).contains(this);
  }

  public Key getKey(Block block, int eventIndex, Variant variant) {
    long hour = block.getSliceTimeMs(eventIndex / block.sliceSize()) / 3_600_000;
    return switch (fields) {
      case "creative" -> new Key(block.id(), 0);
      case "advertiser" -> new Key(block.getAdvertiser(), 0);
      case "hour" -> new Key(hour, 0);
      case "publisher" -> new Key(block.getPublisher(eventIndex), 0);
      case "country" -> new Key(block.getCountry(eventIndex), 0);
      case "device" -> new Key(block.getDevice(eventIndex, variant), 0);
      case "advertiser hour" -> new Key(block.getAdvertiser(), hour);
      case "publisher country" ->
          new Key(block.getPublisher(eventIndex), block.getCountry(eventIndex));
      default ->
          new Key(
              block.getDeclaredValue(
                  DeclaredFields.parseDimensionIndex(fields), eventIndex, variant),
              0);
    };
  }

  /** Returns the values of key as a report prints them, separated by a space. */
  public String formatKey(Key key) {
    return switch (fields) {
      case "creative", "advertiser" -> Long.toString(key.first);
      case "hour" -> formatHour(key.first);
      case "publisher", "country", "device" -> fields + "-" + key.first;
      case "advertiser hour" -> key.first + " " + formatHour(key.second);
      case "publisher country" -> "publisher-" + key.first + " country-" + key.second;
      default -> DeclaredFields.formatValue(DeclaredFields.parseDimensionIndex(fields), key.first);
    };
  }

  /** Returns the key of a report's row, in the form of {@link #formatKey}. */
  public String parseKey(JsonNode row) {
    return getFieldNames().stream()
        .map(field -> row.required(field).asText())
        .collect(Collectors.joining(" "));
  }

  @Override
  public String toString() {
    return fields;
  }

  private static Grouping createBuiltIn(String fields) {
    return new Grouping(fields, DeclaredFields.NONE);
  }

  private static String formatHour(long epochHour) {
    return Instant.EPOCH.plus(epochHour, ChronoUnit.HOURS).toString();
  }
}
