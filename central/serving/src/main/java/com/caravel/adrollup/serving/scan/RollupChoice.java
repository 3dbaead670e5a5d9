package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.TableFile;
import java.util.Arrays;
import java.util.List;

/** Finds the rollups of one table that have a report's axes. Immutable. */
final class RollupChoice {
  /** An iceberg's bounds are multiplied by this many keys at most. */
  private static final int MAX_ICEBERG_FAN_OUT = 20;

  /** By axis of the report, the axis of the table, or -1. */
  final int[] storedAxes;

  private final TableFile table;

  /** By axis of the table, the depth that the report reads. */
  private final int[] requiredDepths;

  RollupChoice(TableFile table, List<Axis> axes) {
    this.table = table;
    List<Axis> stored = table.getMetadata().axes();
    storedAxes = new int[QueryAxes.FIRST_STORED + axes.size()];
    requiredDepths = new int[stored.size()];
    Arrays.fill(storedAxes, -1);
    for (int index = 0; index < axes.size(); index++) {
      int axis = 0;
      while (axis < stored.size() && !stored.get(axis).startsWith(axes.get(index))) {
        axis++;
      }
      if (axis == stored.size()) {
        // With this code, the coordinator turns to the shards.
        throw new ServiceException(
            ErrorCategory.TOO_LARGE,
            "query_memory_exceeded",
            "Table %s had too many values to keep dimensions=%s"
                .formatted(table.getPath(), axes.get(index).dimensions()));
      }
      storedAxes[QueryAxes.FIRST_STORED + index] = axis;
      requiredDepths[axis] = axes.get(index).getDepth();
    }
  }

  /** Returns the index of the cheapest of {@code rollups} that has the axes, types and runs. */
  int chooseRollup(List<Rollup> rollups, int[] typeIndexes, CellRuns runs, boolean allowsIcebergs) {
    int cheapest = 0;
    for (int index = 1; index < rollups.size(); index++) {
      Rollup rollup = rollups.get(index);
      boolean isBetter = rollup.estimateReadCost() <= rollups.get(cheapest).estimateReadCost();
      for (int axis = 0; isBetter && axis < requiredDepths.length; axis++) {
        isBetter = rollup.depths().get(axis) >= requiredDepths[axis];
      }
      for (int typeIndex : typeIndexes) {
        isBetter &= rollup.hasType(typeIndex);
      }
      if (isBetter
          && runs.fitGrid(table.getSpec(), rollup.grid())
          && (!rollup.isIceberg() || (allowsIcebergs && isUsable(rollup)))) {
        cheapest = index;
      }
    }
    return cheapest;
  }

  /** Returns false for an iceberg whose bounds would be too weak. */
  boolean isUsable(Rollup rollup) {
    return !rollup.isIceberg() || countFanOut(rollup) <= MAX_ICEBERG_FAN_OUT;
  }

  /**
   * Returns the most keys of {@code rollup} that can agree on all columns that the report reads.
   */
  double countFanOut(Rollup rollup) {
    double count = 1;
    for (int axis = 0; axis < requiredDepths.length; axis++) {
      for (int depth = requiredDepths[axis]; depth < rollup.depths().get(axis); depth++) {
        count *= table.getMetadata().dictionaries().get(axis).get(depth).maxFanOut();
      }
    }
    return count;
  }
}
