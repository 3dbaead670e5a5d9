package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.rollup.DimensionMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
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

  /** A rollup must be this many times smaller than every table that covers it. */
  private static final double MIN_REDUCTION = 2;

  private static final int MAX_ROLLUP_COUNT = 128;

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

  private RollupChooser() {}

  /**
   * Returns the rollups, each after those that cover it.
   *
   * @param rowCounts the estimated size of each cuboid
   * @param sourceRowCount the rows that a query reads if no rollup covers it
   * @param minParentRows the size below which a table is cheap enough for every query
   */
  static List<Cuboid> chooseRollups(
      double[] rowCounts, long sourceRowCount, double budgetRows, long minParentRows) {
    double minRowCount = minParentRows / 16.0;
    double[] tableCosts =
        Arrays.stream(rowCounts)
            .map(rowCount -> StrictMath.pow(rowCount + minRowCount, COST_EXPONENT))
            .toArray();
    double[] queryCosts = new double[rowCounts.length];
    Arrays.fill(queryCosts, StrictMath.pow(sourceRowCount + minRowCount, COST_EXPONENT));
    double minCostRatio = StrictMath.pow(MIN_REDUCTION, COST_EXPONENT);
    // A score only falls as others are chosen, so it is computed again only when it leads.
    double[] scores = new double[rowCounts.length];
    Arrays.fill(scores, Double.MAX_VALUE);
    PriorityQueue<Integer> candidates =
        new PriorityQueue<>(
            (left, right) ->
                scores[left] == scores[right]
                    ? right - left
                    : Double.compare(scores[right], scores[left]));
    IntStream.range(0, Cuboid.BASE.getId())
        .filter(id -> rowCounts[id] <= budgetRows)
        .forEach(candidates::add);
    List<Cuboid> chosen = new ArrayList<>();
    double remainingRows = budgetRows;
    while (!candidates.isEmpty() && chosen.size() < MAX_ROLLUP_COUNT) {
      int id = candidates.remove();
      if (rowCounts[id] > remainingRows || minCostRatio * tableCosts[id] > queryCosts[id]) {
        continue;
      }
      double saving = 0;
      for (int queryId : COVERED_IDS[id]) {
        saving += QUERY_WEIGHTS[queryId] * Math.max(0, queryCosts[queryId] - tableCosts[id]);
      }
      // A table also costs time to build, plan and verify, so a few wider ones beat many tiny ones.
      scores[id] = saving / (rowCounts[id] + minRowCount + budgetRows / (16 * MAX_ROLLUP_COUNT));
      if (!candidates.isEmpty() && scores[id] < scores[candidates.element()]) {
        candidates.add(id);
        continue;
      }
      Cuboid cuboid = Cuboid.ALL.get(id);
      for (Iterator<Cuboid> others = chosen.iterator(); others.hasNext(); ) {
        Cuboid other = others.next();
        if (cuboid.coversCuboid(other)
            && minCostRatio * tableCosts[other.getId()] > tableCosts[id]) {
          others.remove();
          remainingRows += rowCounts[other.getId()];
        }
      }
      chosen.add(cuboid);
      remainingRows -= rowCounts[id];
      for (int queryId : COVERED_IDS[id]) {
        queryCosts[queryId] = Math.min(queryCosts[queryId], tableCosts[id]);
      }
    }
    chosen.sort(Comparator.comparingInt(Cuboid::getId).reversed());
    return chosen;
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
