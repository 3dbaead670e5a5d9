package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** A field that reports group and filter by, in the order of the event schema. */
public enum Dimension {
  ADVERTISER(DimensionGroup.AD, 0),
  CAMPAIGN(DimensionGroup.AD, 1),
  AD_GROUP(DimensionGroup.AD, 2),
  CREATIVE(DimensionGroup.AD, 3),
  PUBLISHER(DimensionGroup.INVENTORY, 0),
  PLACEMENT(DimensionGroup.INVENTORY, 1),
  COUNTRY(DimensionGroup.GEO, 0),
  REGION(DimensionGroup.GEO, 1),
  DEVICE(DimensionGroup.CLIENT, 0),
  OS(DimensionGroup.CLIENT, 1),
  BROWSER(DimensionGroup.CLIENT, 2),
  AD_FORMAT(DimensionGroup.CLIENT, 3);

  /** The maximum UTF-8 length of a string dimension's value. */
  public static final int MAX_VALUE_BYTES = 1024;

  private final DimensionGroup group;
  private final int indexInGroup;
  private final String fieldName = name().toLowerCase(Locale.ROOT);

  Dimension(DimensionGroup group, int indexInGroup) {
    this.group = group;
    this.indexInGroup = indexInGroup;
  }

  public static Optional<Dimension> findByFieldName(String fieldName) {
    return Arrays.stream(values()).filter(value -> value.fieldName.equals(fieldName)).findFirst();
  }

  /** Returns the name in the public API, such as {@code ad_group}. */
  @JsonValue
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

  /** Returns true if values are non-negative longs, and false if they are strings. */
  public boolean isNumeric() {
    return group.isNumeric();
  }
}
