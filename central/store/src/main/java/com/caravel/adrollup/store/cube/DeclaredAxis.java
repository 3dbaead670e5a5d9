package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.Collection;
import java.util.List;

/**
 * The tables of a cube by one declared dimension. They have a directory of their own, and the
 * dimension takes the inventory axis, at the level of the publisher.
 *
 * @param tuples that level, in which each code is the dictionary's tuple code
 */
record DeclaredAxis(DimensionGroup group, TableLocation directory, TableLocation tuples) {
  static final Dimension REPLACED_DIMENSION = Dimension.PUBLISHER;
  static final int AXIS = DimensionGroup.INVENTORY.getIndex();

  /** Returns the cuboid by campaign and the declared dimension. */
  static Cuboid getCuboid(int timeLevel) {
    return Cuboid.ALL.stream()
        .filter(
            cuboid ->
                cuboid.getLevel(Cuboid.TIME_AXIS) == timeLevel
                    && cuboid
                        .getDimensions()
                        .equals(List.of(Dimension.CAMPAIGN, REPLACED_DIMENSION)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the mask of dimensions among the tables of their declared one, if they have one. */
  static int createMask(Collection<Dimension> dimensions) {
    return DimensionMask.createMask(
        dimensions.stream()
            .map(dimension -> dimension.isDeclared() ? REPLACED_DIMENSION : dimension)
            .toList());
  }
}
