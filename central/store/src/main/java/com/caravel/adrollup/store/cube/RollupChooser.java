package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Chooses the rollups of one section and event type under a budget. It repeatedly takes the cuboid
 * that saves queries the most rows for its own size, where a query reads the smallest table that
 * covers it.
 */
final class RollupChooser {
  /**
   * Filters skip more of a larger tree, so the cost of a query grows more slowly than its table.
   */
  private static final double COST_EXPONENT = 0.85;

  /** A rollup must be half the size of every table that covers it. */
  private static final double MIN_COST_RATIO = StrictMath.pow(2, COST_EXPONENT);

  private static final int MAX_ROLLUP_COUNT = 128;
  private static final double SECOND_ROUND_SHARE = 0.02;

  /** The ids of the cuboids that each cuboid covers. */
  private static final int[][] COVERED_IDS =
      Cuboid.ALL.stream()
          .map(
              cuboid ->
                  Cuboid.ALL.stream()
                      .filter(cuboid::coversCuboid)
                      .mapToInt(Cuboid::getId)
                      .toArray())
          .toArray(int[][]::new);

  /** How often a query needs exactly each cuboid: mostly few dimensions, and sometimes many. */
  private static final double[] QUERY_WEIGHTS = computeQueryWeights();

  private final double[] rowCounts;
  private final double[] tableCosts;

  /** The fixed cost of reading a table, in rows. */
  private final double minRowCount;

  private final List<Cuboid> chosen = new ArrayList<>();

  private RollupChooser(double[] rowCounts, double minRowCount) {
    this.rowCounts = rowCounts;
    this.minRowCount = minRowCount;
    tableCosts =
        Arrays.stream(rowCounts)
            .map(rowCount -> StrictMath.pow(rowCount + minRowCount, COST_EXPONENT))
            .toArray();
  }

  /**
   * Returns the rollups, each after those that cover it.
   *
   * @param rowCounts the estimated size of each cuboid
   * @param sourceRowCount the rows that a query reads if no rollup covers it
   * @param minParentRows the size below which a table is cheap enough for every query
   */
  static List<Cuboid> chooseRollups(
      double[] rowCounts, long sourceRowCount, double budgetRows, long minParentRows) {
    RollupChooser chooser = new RollupChooser(rowCounts, minParentRows / 16.0);
    // A table also costs time to build, plan and verify, so a few wider ones beat many tiny ones.
    chooser.addRollups(
        sourceRowCount,
        (1 - SECOND_ROUND_SHARE) * budgetRows,
        budgetRows / (16 * MAX_ROLLUP_COUNT),
        true);
    // Replacing tables has left some narrow queries with much wider ones.
    chooser.addRollups(sourceRowCount, budgetRows, 0, false);
    return chooser.chosen.stream()
        .sorted(Comparator.comparingInt(Cuboid::getId).reversed())
        .toList();
  }

  /**
   * Adds rollups until all have budgetRows.
   *
   * @param replaces whether a rollup replaces those that it covers and that are not much smaller
   */
  private void addRollups(
      long sourceRowCount, double budgetRows, double overheadRows, boolean replaces) {
    double[] queryCosts = new double[rowCounts.length];
    Arrays.fill(queryCosts, StrictMath.pow(sourceRowCount + minRowCount, COST_EXPONENT));
    chosen.forEach(cuboid -> lowerCosts(cuboid.getId(), queryCosts));
    // A score only falls as others are chosen, so it is computed again only when it leads.
    double[] scores = new double[rowCounts.length];
    Arrays.fill(scores, Double.MAX_VALUE);
    PriorityQueue<Integer> candidates =
        new PriorityQueue<>(
            (left, right) ->
                scores[left] == scores[right]
                    ? right - left
                    : Double.compare(scores[right], scores[left]));
    double remainingRows = budgetRows - countChosenRows();
    IntStream.range(0, Cuboid.BASE.getId())
        .filter(id -> rowCounts[id] <= budgetRows)
        .forEach(candidates::add);
    int maxCount = chosen.size() + MAX_ROLLUP_COUNT / (replaces ? 1 : 4);
    while (!candidates.isEmpty() && chosen.size() < maxCount) {
      int id = candidates.remove();
      if (rowCounts[id] > remainingRows || MIN_COST_RATIO * tableCosts[id] > queryCosts[id]) {
        continue;
      }
      double saving = 0;
      for (int queryId : COVERED_IDS[id]) {
        saving += QUERY_WEIGHTS[queryId] * Math.max(0, queryCosts[queryId] - tableCosts[id]);
      }
      scores[id] = saving / (rowCounts[id] + minRowCount + overheadRows);
      if (!candidates.isEmpty() && scores[id] < scores[candidates.element()]) {
        candidates.add(id);
        continue;
      }
      Cuboid cuboid = Cuboid.ALL.get(id);
      chosen.removeIf(
          other ->
              replaces
                  && cuboid.coversCuboid(other)
                  && MIN_COST_RATIO * tableCosts[other.getId()] > tableCosts[id]);
      chosen.add(cuboid);
      remainingRows = budgetRows - countChosenRows();
      lowerCosts(id, queryCosts);
    }
  }

  private double countChosenRows() {
    return chosen.stream().mapToDouble(cuboid -> rowCounts[cuboid.getId()]).sum();
  }

  private void lowerCosts(int id, double[] queryCosts) {
    for (int queryId : COVERED_IDS[id]) {
      queryCosts[queryId] = Math.min(queryCosts[queryId], tableCosts[id]);
    }
  }

  private static double[] computeQueryWeights() {
    double[] narrowTimeShares = {0.65, 0.32, 0.03};
    double[] wideTimeShares = {0.7, 0.18, 0.12};
    return Cuboid.ALL.stream()
        .mapToDouble(
            cuboid ->
                2
                        * computeProbability(cuboid, 0.12)
                        * narrowTimeShares[cuboid.getLevel(Cuboid.TIME_AXIS)]
                    + computeProbability(cuboid, 0.35)
                        * wideTimeShares[cuboid.getLevel(Cuboid.TIME_AXIS)])
        .toArray();
  }

  /**
   * Returns how likely a query that has each dimension with dimensionShare needs just these levels.
   */
  private static double computeProbability(Cuboid cuboid, double dimensionShare) {
    double probability = 1;
    for (DimensionGroup group : DimensionGroup.ALL) {
      int axis = group.getIndex();
      int[] levelMasks =
          IntStream.range(0, Cuboid.countLevels(axis))
              .map(level -> DimensionMask.createMask(Cuboid.listDimensions(axis, level)))
              .toArray();
      int groupMask = levelMasks[levelMasks.length - 1];
      double levelProbability = 0;
      for (int subset = 0; subset <= groupMask; subset += Integer.lowestOneBit(groupMask)) {
        int level = 0;
        while (!DimensionMask.containsAll(levelMasks[level], subset)) {
          level++;
        }
        if (level == cuboid.getLevel(axis)) {
          levelProbability +=
              StrictMath.pow(dimensionShare, Integer.bitCount(subset))
                  * StrictMath.pow(1 - dimensionShare, Integer.bitCount(groupMask ^ subset));
        }
      }
      probability *= levelProbability;
    }
    return probability;
  }
}
