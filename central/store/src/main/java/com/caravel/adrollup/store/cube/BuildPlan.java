package com.caravel.adrollup.store.cube;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A table to build, and those that are computed from it.
 *
 * @param rowCount the estimated size
 * @param isTemporary whether the table only saves its children from reading a larger one
 */
record BuildPlan(Cuboid cuboid, double rowCount, boolean isTemporary, List<BuildPlan> children) {
  /** Arranging and writing a row costs as much as reading and summing this many. */
  private static final double WRITE_COST = 3;

  BuildPlan(Cuboid cuboid, double rowCount) {
    this(cuboid, rowCount, false, new ArrayList<>());
  }

  /**
   * Adds rollups, each of which follows those that cover it, under its smallest parent.
   *
   * @param rowCounts the estimated size of each cuboid
   */
  void addRollups(List<Cuboid> rollups, double[] rowCounts) {
    List<BuildPlan> plans = new ArrayList<>(List.of(this));
    for (Cuboid rollup : rollups) {
      BuildPlan plan = new BuildPlan(rollup, rowCounts[rollup.getId()]);
      plans.stream()
          .filter(parent -> parent.cuboid.coversCuboid(rollup))
          .min(Comparator.comparingDouble(BuildPlan::rowCount))
          .orElseThrow()
          .children
          .add(plan);
      plans.add(plan);
    }
  }

  /** Returns a copy in which all tables have factor times the rows. */
  BuildPlan scaleRowCounts(double factor) {
    return new BuildPlan(
        cuboid,
        factor * rowCount,
        isTemporary,
        children.stream().map(child -> child.scaleRowCounts(factor)).toList());
  }

  /** Adds tables whose children then read fewer rows than they cost. */
  void insertTemporaryTables(double[] rowCounts) {
    while (children.size() > 1) {
      ToDoubleFunction<Cuboid> saving =
          candidate -> {
            double candidateRows = rowCounts[candidate.getId()];
            double savedRows = -rowCount - WRITE_COST * candidateRows;
            for (BuildPlan child : children) {
              savedRows += candidate.coversCuboid(child.cuboid) ? rowCount - candidateRows : 0;
            }
            return savedRows;
          };
      Cuboid best =
          Cuboid.ALL.stream()
              .filter(cuboid::coversCuboid)
              .max(Comparator.comparingDouble(saving))
              .orElseThrow();
      if (saving.applyAsDouble(best) <= 0) {
        break;
      }
      BuildPlan temporary =
          new BuildPlan(best, rowCounts[best.getId()], true, new ArrayList<>(children));
      temporary.children.removeIf(child -> !best.coversCuboid(child.cuboid));
      children.removeIf(child -> best.coversCuboid(child.cuboid));
      children.add(temporary);
    }
    children.forEach(child -> child.insertTemporaryTables(rowCounts));
  }
}
