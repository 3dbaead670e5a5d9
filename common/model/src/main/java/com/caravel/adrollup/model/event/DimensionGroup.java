package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Dimensions that are dictionary-coded together, as one tuple. No hierarchy is assumed: any
 * combination of values is a valid tuple. {@link Tuples} defines the tuples' bytes.
 *
 * <p>A built-in group has several correlated dimensions. A declared dimension may be independent of
 * all others, so it has a group of its own. There is one instance for each index.
 */
public final class DimensionGroup implements Comparable<DimensionGroup> {
  /** The number of built-in groups, and the index of the first declared one. */
  public static final int COUNT = 4;

  public static final int MAX_DECLARED_COUNT = 64;
  public static final int MAX_COUNT = COUNT + MAX_DECLARED_COUNT;

  /** Advertiser, campaign, ad group and creative. */
  public static final DimensionGroup AD = new DimensionGroup(0, "AD", 4);

  /** Publisher and placement. */
  public static final DimensionGroup INVENTORY = new DimensionGroup(1, "INVENTORY", 2);

  /** Country and region. */
  public static final DimensionGroup GEO = new DimensionGroup(2, "GEO", 2);

  /** Device, operating system, browser and ad format. */
  public static final DimensionGroup CLIENT = new DimensionGroup(3, "CLIENT", 4);

  /** The built-in groups, which every event has, ordered by {@link #getIndex}. */
  public static final List<DimensionGroup> ALL = List.of(AD, INVENTORY, GEO, CLIENT);

  private static final List<DimensionGroup> BY_INDEX =
      IntStream.range(0, MAX_COUNT)
          .mapToObj(
              index -> index < COUNT ? ALL.get(index) : new DimensionGroup(index, "#" + index, 1))
          .toList();

  private final int index;
  private final String name;
  private final int dimensionCount;

  private DimensionGroup(int index, String name, int dimensionCount) {
    this.index = index;
    this.name = name;
    this.dimensionCount = dimensionCount;
  }

  @JsonCreator
  public static DimensionGroup ofIndex(int index) {
    return BY_INDEX.get(index);
  }

  /** Returns the first count declared groups. */
  public static List<DimensionGroup> listDeclared(int count) {
    return BY_INDEX.subList(COUNT, COUNT + count);
  }

  /** Returns the built-in groups and the first declaredCount declared ones. */
  public static List<DimensionGroup> listWithDeclared(int declaredCount) {
    return declaredCount == 0 ? ALL : BY_INDEX.subList(0, COUNT + declaredCount);
  }

  /** Returns the number in [0, MAX_COUNT) that stands for this group in arrays and files. */
  @JsonValue
  public int getIndex() {
    return index;
  }

  public boolean isDeclared() {
    return index >= COUNT;
  }

  /** Returns this declared group's position among the declared ones. */
  public int getDeclaredIndex() {
    return index - COUNT;
  }

  public int getDimensionCount() {
    return dimensionCount;
  }

  /** Returns a built-in group's dimensions in tuple order. Only a schema knows a declared one's. */
  public List<Dimension> getDimensions() {
    if (isDeclared()) {
      throw new IllegalStateException("group=%s is declared".formatted(this));
    }
    return Members.BY_GROUP_INDEX.get(index);
  }

  /** Returns whether tuples consist of 64-bit integers. */
  public boolean isNumeric() {
    return this == AD;
  }

  @Override
  public int compareTo(DimensionGroup other) {
    return Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Initialized lazily, because {@link Dimension}'s constants refer to this class. */
  private static final class Members {
    static final List<List<Dimension>> BY_GROUP_INDEX =
        ALL.stream()
            .map(
                group ->
                    Dimension.BUILT_IN.stream().filter(value -> value.getGroup() == group).toList())
            .toList();
  }
}
