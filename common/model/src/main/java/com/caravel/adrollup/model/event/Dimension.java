package com.caravel.adrollup.model.event;

import static com.caravel.adrollup.model.event.DimensionGroup.AD;
import static com.caravel.adrollup.model.event.DimensionGroup.CLIENT;
import static com.caravel.adrollup.model.event.DimensionGroup.GEO;
import static com.caravel.adrollup.model.event.DimensionGroup.INVENTORY;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A field that reports group and filter by: built in, or declared in a schema. There is one
 * instance for each definition. Dimensions sort in the order of the schema.
 */
public final class Dimension implements Comparable<Dimension> {
  public static final Dimension ADVERTISER = new Dimension(0, "advertiser", AD, 0, true);
  public static final Dimension CAMPAIGN = new Dimension(1, "campaign", AD, 1, true);
  public static final Dimension AD_GROUP = new Dimension(2, "ad_group", AD, 2, true);
  public static final Dimension CREATIVE = new Dimension(3, "creative", AD, 3, true);
  public static final Dimension PUBLISHER = new Dimension(4, "publisher", INVENTORY, 0, false);
  public static final Dimension PLACEMENT = new Dimension(5, "placement", INVENTORY, 1, false);
  public static final Dimension COUNTRY = new Dimension(6, "country", GEO, 0, false);
  public static final Dimension REGION = new Dimension(7, "region", GEO, 1, false);
  public static final Dimension DEVICE = new Dimension(8, "device", CLIENT, 0, false);
  public static final Dimension OS = new Dimension(9, "os", CLIENT, 1, false);
  public static final Dimension BROWSER = new Dimension(10, "browser", CLIENT, 2, false);
  public static final Dimension AD_FORMAT = new Dimension(11, "ad_format", CLIENT, 3, false);

  public static final List<Dimension> BUILT_IN =
      List.of(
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
          AD_FORMAT);

  /** The exclusive upper bound of {@link #getNumber}. */
  public static final int MAX_COUNT = BUILT_IN.size() + DimensionGroup.MAX_DECLARED_COUNT;

  /** The maximum UTF-8 length of a string dimension's value. */
  public static final int MAX_VALUE_BYTES = 1024;

  private static final Map<Definition, Dimension> DECLARED = new ConcurrentHashMap<>();

  /** The JSON form of a declared dimension. */
  private record Definition(String name, DimensionGroup group, boolean numeric) {}

  private final int number;
  private final String fieldName;
  private final DimensionGroup group;
  private final int indexInGroup;
  private final boolean numeric;

  private Dimension(
      int number, String fieldName, DimensionGroup group, int indexInGroup, boolean numeric) {
    this.number = number;
    this.fieldName = fieldName;
    this.group = group;
    this.indexInGroup = indexInGroup;
    this.numeric = numeric;
  }

  /** Returns the only dimension of a declared group. */
  public static Dimension ofDeclared(String fieldName, DimensionGroup group, boolean numeric) {
    if (!group.isDeclared()) {
      throw new IllegalArgumentException("group=%s is built in".formatted(group));
    }
    return DECLARED.computeIfAbsent(
        new Definition(fieldName, group, numeric),
        _ ->
            new Dimension(
                BUILT_IN.size() + group.getDeclaredIndex(), fieldName, group, 0, numeric));
  }

  /** Finds a built-in dimension. */
  public static Optional<Dimension> findByFieldName(String fieldName) {
    return BUILT_IN.stream().filter(value -> value.fieldName.equals(fieldName)).findFirst();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static Dimension fromJson(Object json) {
    if (json instanceof String name) {
      return findByFieldName(name)
          .orElseThrow(() -> new IllegalArgumentException("Unknown dimension '" + name + "'"));
    }
    Definition definition = Json.MAPPER.convertValue(json, Definition.class);
    return ofDeclared(definition.name(), definition.group(), definition.numeric());
  }

  @JsonValue
  Object toJson() {
    return isDeclared() ? new Definition(fieldName, group, numeric) : fieldName;
  }

  /** Returns the position in the schema. The built-in dimensions come first. */
  public int getNumber() {
    return number;
  }

  /** Returns the name in the public API, such as {@code ad_group}. */
  public String getFieldName() {
    return fieldName;
  }

  public DimensionGroup getGroup() {
    return group;
  }

  /** Returns this dimension's position in its group's tuples. */
  public int getIndexInGroup() {
    return indexInGroup;
  }

  /** Returns the dimensions of this one's group, in tuple order. */
  public List<Dimension> getGroupMembers() {
    return isDeclared() ? List.of(this) : group.getDimensions();
  }

  /** Returns true if values are non-negative longs, and false if they are strings. */
  public boolean isNumeric() {
    return numeric;
  }

  public boolean isDeclared() {
    return group.isDeclared();
  }

  /** Returns whether the catalog can name the values, which holds for the built-in ids. */
  public boolean hasCatalogNames() {
    return isNumeric() && !isDeclared();
  }

  @Override
  public int compareTo(Dimension other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return fieldName;
  }
}
