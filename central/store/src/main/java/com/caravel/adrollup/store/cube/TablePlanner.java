package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.column.PackedColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the tables of one section's eventCount events of one type.
 *
 * @param sample some of the events, with the codes of {@link Cuboid#BASE}
 */
record TablePlanner(
    CubeLimits limits,
    Translations translations,
    CubeRows sample,
    long eventCount,
    boolean hasBase) {
  /** What all tables may take, in a partition that spans most of its day. */
  private static final double MAX_BYTES_PER_EVENT = 11.25;

  /** The budget of rollups in other partitions, and in sections without {@link Cuboid#BASE}. */
  private static final double MIN_ROLLUP_ROWS_PER_EVENT = 0.2;

  /**
   * The dashboard's breakdowns, which a section without {@link Cuboid#BASE} gets beyond its budget.
   */
  private static final List<Cuboid> STANDARD_CUBOIDS =
      List.of(
          findCuboid(Dimension.CREATIVE),
          findCuboid(Dimension.PUBLISHER),
          findCuboid(Dimension.REGION),
          findCuboid(Dimension.CAMPAIGN, Dimension.COUNTRY));

  /** A standard rollup must be this many times smaller than the raw rows. */
  private static final int MIN_STANDARD_REDUCTION = 5;

  /** What rollups save per row, over all tables, by having fewer columns. */
  private static final double OMITTED_COLUMN_BYTES = 0.3;

  private static final Cuboid BILLING_CUBOID = findCuboid(Dimension.CAMPAIGN);

  /** A summed table may read this share of the events from earlier cubes, as a divisor. */
  private static final int SOURCE_SHARE_DIVISOR = 3;

  /** Returns whether the plan has more tables than that of {@link #planBilling}. */
  boolean hasRollups() {
    return eventCount >= limits.getMinParentRows() && sample.size() > 0;
  }

  BuildPlan planBilling() {
    BuildPlan root = new BuildPlan(Cuboid.BASE, (double) eventCount);
    if (eventCount >= limits.minSectionRows() || !hasBase) {
      root.children().add(new BuildPlan(BILLING_CUBOID, 1));
    }
    return root;
  }

  /** Plans tables that are computed from all events. */
  BuildPlan planTables(boolean hasDayBudget) {
    double[] rowCounts = estimateRowCounts();
    double baseRowCount = getBaseRowCount(rowCounts);
    double budgetRows = MIN_ROLLUP_ROWS_PER_EVENT * eventCount;
    if (hasDayBudget) {
      budgetRows =
          Math.max(
              budgetRows,
              MAX_BYTES_PER_EVENT * eventCount / estimateRowBytes(baseRowCount) - baseRowCount);
    }
    BuildPlan root = planRollups(rowCounts, _ -> true, budgetRows);
    root.insertTemporaryTables(rowCounts);
    return root;
  }

  /**
   * Plans rollups that earlier cubes make cheap, and the standard ones.
   *
   * @param sourceRowCounts by cuboid id, the rows from which a table would be summed
   */
  BuildPlan planSums(long[] sourceRowCounts) {
    double[] rowCounts = estimateRowCounts();
    Arrays.setAll(
        rowCounts, id -> Math.min(rowCounts[id], (double) Math.max(sourceRowCounts[id], 1)));
    return planRollups(
        rowCounts,
        id -> sourceRowCounts[id] * SOURCE_SHARE_DIVISOR <= eventCount,
        MIN_ROLLUP_ROWS_PER_EVENT * eventCount);
  }

  private double[] estimateRowCounts() {
    return SizeModel.estimateRowCounts(
        sample.selectEvenly(Math.clamp(eventCount / 8, 4096, CubeBuilder.MAX_SAMPLE_ROWS)),
        eventCount,
        translations);
  }

  private double getBaseRowCount(double[] rowCounts) {
    return hasBase ? rowCounts[Cuboid.BASE.getId()] : eventCount;
  }

  private BuildPlan planRollups(double[] rowCounts, IntPredicate isCandidate, double budgetRows) {
    BuildPlan root = new BuildPlan(Cuboid.BASE, getBaseRowCount(rowCounts));
    double[] candidateRowCounts = new double[rowCounts.length];
    Arrays.setAll(
        candidateRowCounts, id -> isCandidate.test(id) ? rowCounts[id] : Double.POSITIVE_INFINITY);
    List<Cuboid> rollups =
        new ArrayList<>(
            RollupChooser.chooseRollups(
                candidateRowCounts, (long) root.rowCount(), budgetRows, limits.getMinParentRows()));
    for (Cuboid standard : STANDARD_CUBOIDS) {
      if (!hasBase && rollups.stream().noneMatch(rollup -> rollup.coversCuboid(standard))) {
        Cuboid.ALL.reversed().stream()
            .filter(
                cuboid ->
                    cuboid.getDimensions().equals(standard.getDimensions())
                        && cuboid.getLevel(Cuboid.TIME_AXIS) < TimeCells.QUARTER_LEVEL
                        && MIN_STANDARD_REDUCTION * rowCounts[cuboid.getId()] <= eventCount)
            .findFirst()
            .ifPresent(rollups::add);
      }
    }
    root.addRollups(rollups, rowCounts);
    return root;
  }

  /** Returns the coarsest cuboid that has dimensions. */
  private static Cuboid findCuboid(Dimension... dimensions) {
    return Cuboid.ALL.stream()
        .filter(cuboid -> cuboid.getDimensions().containsAll(List.of(dimensions)))
        .findFirst()
        .orElseThrow();
  }

  /** Each halving of a leaf's share of the table saves about a bit of the codes. */
  private double estimateRowBytes(double baseRowCount) {
    CubeRows leaf = sample.selectEvenly(PackedColumn.MAX_VALUE_COUNT);
    double savedBits = PackedColumn.getWidth((long) baseRowCount / leaf.size());
    return Math.max(
        4,
        (double) TreeWriter.measureLeaf(leaf) / leaf.size()
            - savedBits / Byte.SIZE
            - OMITTED_COLUMN_BYTES);
  }
}
