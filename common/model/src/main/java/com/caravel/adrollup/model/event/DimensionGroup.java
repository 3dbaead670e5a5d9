package com.caravel.adrollup.model.event;

import java.util.Arrays;
import java.util.List;

/**
 * Correlated dimensions that are dictionary-coded together, as one tuple. No hierarchy is assumed:
 * any combination of values is a valid tuple. {@link Tuples} defines the tuples' bytes.
 */
public enum DimensionGroup {
  /** Advertiser, campaign, ad group and creative. */
  AD(0, 4),
  /** Publisher and placement. */
  INVENTORY(1, 2),
  /** Country and region. */
  GEO(2, 2),
  /** Device, operating system, browser and ad format. */
  CLIENT(3, 4);

  /** All groups, ordered by {@link #getIndex}. */
  public static final List<DimensionGroup> ALL = List.of(values());

  public static final int COUNT = 4;

  private final int index;
  private final int dimensionCount;

  DimensionGroup(int index, int dimensionCount) {
    this.index = index;
    this.dimensionCount = dimensionCount;
  }

  /** Returns a number in [0, COUNT) that is stable across versions, for arrays and file formats. */
  public int getIndex() {
    return index;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  /** Returns the dimensions in tuple order. */
  public List<Dimension> getDimensions() {
    return Members.BY_GROUP_INDEX.get(index);
  }

  /** Returns true if values are non-negative longs, and false if they are strings. */
  public boolean isNumeric() {
    return this == AD;
  }

  /** Initialized lazily, because {@link Dimension}'s constants refer to this enum. */
  private static final class Members {
    static final List<List<Dimension>> BY_GROUP_INDEX =
        ALL.stream()
            .map(
                group ->
                    Arrays.stream(Dimension.values())
                        .filter(value -> value.getGroup() == group)
                        .toList())
            .toList();
  }
}
