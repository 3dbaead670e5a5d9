package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The detail of one table of a cube: a level on each of five axes. The first four axes are the
 * dimension groups, whose levels are sets of dimensions. The fifth is time, whose levels are the
 * {@link TimeCells}. Files store a cuboid's id, and are refused if their levels differ.
 */
public final class Cuboid {
  static final int TIME_AXIS = DimensionGroup.COUNT;
  static final int AXIS_COUNT = TIME_AXIS + 1;

  /** The dimensions of each group's levels, in sort order. The last level has all of them. */
  private static final List<List<List<Dimension>>> LEVELS =
      List.of(
          listPrefixes(DimensionGroup.AD, 1),
          listPrefixes(DimensionGroup.INVENTORY, 0),
          listPrefixes(DimensionGroup.GEO, 0),
          List.of(
              List.of(),
              List.of(Dimension.DEVICE),
              List.of(Dimension.AD_FORMAT),
              List.of(Dimension.DEVICE, Dimension.OS, Dimension.BROWSER),
              DimensionGroup.CLIENT.getDimensions()));

  /**
   * The {@link DimensionMask} of each level, by axis. A file records them, since they define its
   * ids.
   */
  static final List<List<Integer>> LEVEL_MASKS =
      LEVELS.stream()
          .map(levels -> levels.stream().map(DimensionMask::createMask).toList())
          .toList();

  /** All cuboids by id. Each precedes those that cover it. */
  static final List<Cuboid> ALL =
      IntStream.range(
              0,
              IntStream.range(0, AXIS_COUNT)
                  .map(Cuboid::countLevels)
                  .reduce(1, Math::multiplyExact))
          .mapToObj(Cuboid::new)
          .toList();

  /** All dimensions by quarter hour. */
  static final Cuboid BASE = ALL.getLast();

  private final int id;
  private final int[] levels = new int[AXIS_COUNT];
  private final List<Dimension> dimensions;
  private final int dimensionMask;

  private Cuboid(int id) {
    this.id = id;
    for (int axis = 0, digits = id; axis < AXIS_COUNT; digits /= countLevels(axis++)) {
      levels[axis] = digits % countLevels(axis);
    }
    dimensions =
        IntStream.range(0, TIME_AXIS)
            .boxed()
            .flatMap(axis -> listDimensions(axis, levels[axis]).stream())
            .filter(dimension -> dimension != Dimension.ADVERTISER)
            .toList();
    dimensionMask = DimensionMask.createMask(dimensions);
  }

  static int countLevels(int axis) {
    return axis == TIME_AXIS ? TimeCells.LEVEL_COUNT : LEVELS.get(axis).size();
  }

  static List<Dimension> listDimensions(int axis, int level) {
    return LEVELS.get(axis).get(level);
  }

  /** Returns whether a level has the first dimensions of its group, and so their order. */
  static boolean isPrefix(int axis, int level) {
    List<Dimension> dimensions = listDimensions(axis, level);
    return dimensions.equals(
        DimensionGroup.ALL.get(axis).getDimensions().subList(0, dimensions.size()));
  }

  int getId() {
    return id;
  }

  int getLevel(int axis) {
    return levels[axis];
  }

  List<Dimension> getDimensions() {
    return dimensions;
  }

  boolean hasDimensions(int requiredMask) {
    return DimensionMask.containsAll(dimensionMask, requiredMask);
  }

  /** Returns whether a table of other can be computed from one of this cuboid. */
  boolean coversCuboid(Cuboid other) {
    return hasDimensions(other.dimensionMask) && levels[TIME_AXIS] >= other.levels[TIME_AXIS];
  }

  @Override
  public String toString() {
    return dimensions + " by " + List.of("day", "hour", "quarter hour").get(levels[TIME_AXIS]);
  }

  private static List<List<Dimension>> listPrefixes(DimensionGroup group, int minLength) {
    return IntStream.rangeClosed(minLength, group.getDimensionCount())
        .mapToObj(length -> group.getDimensions().subList(0, length))
        .toList();
  }
}
