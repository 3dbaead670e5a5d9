package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.Rollup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Chooses a section's rollups within a byte budget, where a report reads the cheapest rollup that
 * covers it. It repeatedly takes the one that saves reports the most for its size. That favors
 * narrow rollups which later ones make redundant, so it also exceeds the budget and drops the least
 * useful.
 */
final class RollupSelection {
  /** Filters skip more of a larger rollup, so a report's cost grows more slowly than its size. */
  private static final double COST_EXPONENT = 0.85;

  /**
   * Dashboards read publishers or placements by campaign only with a filter on that. They skip most
   * of such a rollup, whose leaves are ranges of ads, but little of a wider one.
   */
  private static final double FILTERED_COST_SHARE = 0.3;

  /** What a rollup costs a report besides its values, in values. */
  private static final double FIXED_READ_COST = 1000;

  private static final double FIXED_BYTES = 250;
  private static final double BYTES_PER_KEY_AND_AXIS = 0.6;
  private static final double MIN_BYTES_PER_ENTRY = 3.3;
  private static final double MAX_BYTES_PER_ENTRY = 6.8;

  /** Sums widen, and checkpoints are added, as more of the base's entries share one. */
  private static final double ENTRY_BYTES_PER_LOG_RATIO = 0.8;

  /** Each rollup takes time to build and verify, which counts as this share of the budget. */
  private static final double BUILD_COST_SHARE = 0.002;

  /** A rollup must cost at most this share of the one that its reports would otherwise read. */
  private static final double MAX_COST_SHARE = 0.6;

  /**
   * The multiples of the budget that successive attempts fill. Each starts from the best so far.
   */
  private static final List<Double> OVERSHOOT_FACTORS = List.of(1.0, 1.3, 2.0);

  /** Reports that rank by a sum rarely group by all columns of a rollup with more axes. */
  private static final int MAX_ICEBERG_AXIS_COUNT = 3;

  /**
   * An iceberg takes at most this share of the budget, and usually about this share of its rollup.
   */
  private static final double MAX_ICEBERG_BUDGET_SHARE = 0.05;

  private static final double ICEBERG_SIZE_SHARE = 0.25;

  private static final int MIN_RANKING_KEY_COUNT = Leaf.MAX_KEY_COUNT;
  private static final double MAX_RANKING_BUDGET_SHARE = 0.6;

  private final RollupLattice lattice;
  private final double budgetBytes;
  private final double[] keyCounts;
  private final double[] byteCounts;
  private final double[] readCosts;
  private final List<Integer> chosen = new ArrayList<>();

  /** By id, the costs of the cheapest chosen rollup that covers it, and of the second cheapest. */
  private final double[] reportCosts;

  private final double[] nextReportCosts;

  /** {@code budgetBytes} is for the rollups other than the base. */
  RollupSelection(RollupLattice lattice, RollupSizes sizes, double budgetBytes) {
    this.lattice = lattice;
    this.budgetBytes = budgetBytes;
    keyCounts = sizes.keyCounts;
    byteCounts = new double[lattice.size];
    readCosts = new double[lattice.size];
    reportCosts = new double[lattice.size];
    nextReportCosts = new double[lattice.size];
    for (int id = 0; id < lattice.size; id++) {
      int axisCount = lattice.countAxes(id);
      double logRatio =
          StrictMath.log(sizes.entryCounts[lattice.getBaseId()] / sizes.entryCounts[id]);
      byteCounts[id] =
          FIXED_BYTES
              + sizes.entryCounts[id]
                  * Math.min(
                      MAX_BYTES_PER_ENTRY,
                      MIN_BYTES_PER_ENTRY + ENTRY_BYTES_PER_LOG_RATIO * logRatio)
              + BYTES_PER_KEY_AND_AXIS * axisCount * sizes.keyCounts[id];
      byteCounts[id] +=
          Math.min(
              ICEBERG_SIZE_SHARE * byteCounts[id],
              MAX_BYTES_PER_ENTRY * getMaxIcebergEntryCount(id));
      readCosts[id] =
          StrictMath.pow(
                  FIXED_READ_COST
                      + Rollup.estimateReadCost(sizes.keyCounts[id], sizes.entryCounts[id]),
                  COST_EXPONENT)
              * (lattice.isInventoryByCampaign(id) ? FILTERED_COST_SHARE : 1);
    }
  }

  /** Returns the most entries of a rollup's iceberg, which is 0 if it gets none. */
  long getMaxIcebergEntryCount(int id) {
    return lattice.countAxes(id) > MAX_ICEBERG_AXIS_COUNT
        ? 0
        : (long) (MAX_ICEBERG_BUDGET_SHARE * budgetBytes / MAX_BYTES_PER_ENTRY);
  }

  /** Returns the ids of the rollups besides the base. */
  List<Integer> chooseRollups() {
    int rankingCount = addRankingRollups();
    List<Integer> best = List.copyOf(chosen);
    double bestCost = Double.MAX_VALUE;
    for (double factor : OVERSHOOT_FACTORS) {
      chosen.clear();
      chosen.addAll(best);
      resetCosts();
      addRollups(factor * budgetBytes);
      dropRollups(rankingCount);
      addRollups(budgetBytes);
      double cost =
          IntStream.range(0, lattice.size)
              .mapToDouble(id -> lattice.reportShares[id] * reportCosts[id])
              .sum();
      if (cost < bestCost) {
        bestCost = cost;
        best = List.copyOf(chosen);
      }
    }
    return best;
  }

  /** Drops the least useful rollups after the first {@code keptCount}, until the others fit. */
  private void dropRollups(int keptCount) {
    while (countChosenBytes() > budgetBytes) {
      Integer leastUseful =
          Collections.min(
              chosen.subList(keptCount, chosen.size()),
              Comparator.comparingDouble(id -> computeLoss(id) / getPrice(id)));
      chosen.removeIf(leastUseful::equals);
      resetCosts();
    }
  }

  /**
   * Chooses the rollups of one axis with many values, whose icebergs answer the dashboards' top-N
   * reports. The read costs do not show that gain. Returns their number.
   */
  private int addRankingRollups() {
    for (int axis = 0; axis < lattice.steps.length; axis++) {
      for (int depth = 1; depth <= lattice.maxDepths[axis]; depth++) {
        int id = depth * lattice.steps[axis];
        if (id != lattice.getBaseId()
            && lattice.reportShares[id] > 0
            && keyCounts[id] >= MIN_RANKING_KEY_COUNT
            && countChosenBytes() + byteCounts[id] <= MAX_RANKING_BUDGET_SHARE * budgetBytes) {
          chosen.add(id);
        }
      }
    }
    return chosen.size();
  }

  private void addRollups(double maxBytes) {
    // A score only falls as others are chosen, so only the leading one is computed again.
    double[] scores = new double[lattice.size];
    Arrays.fill(scores, Double.MAX_VALUE);
    Queue<Integer> candidates =
        new PriorityQueue<>(
            (left, right) ->
                scores[left] == scores[right]
                    ? left - right
                    : Double.compare(scores[right], scores[left]));
    double freeBytes = maxBytes - countChosenBytes();
    for (int id = 0; id < lattice.getBaseId(); id++) {
      if (lattice.reportShares[id] > 0 && byteCounts[id] <= Math.min(freeBytes, budgetBytes)) {
        candidates.add(id);
      }
    }
    while (!candidates.isEmpty()) {
      int id = candidates.remove();
      if (byteCounts[id] > freeBytes || readCosts[id] > MAX_COST_SHARE * reportCosts[id]) {
        continue;
      }
      scores[id] = computeSaving(id) / getPrice(id);
      if (!candidates.isEmpty() && scores[id] < scores[candidates.element()]) {
        candidates.add(id);
        continue;
      }
      chosen.add(id);
      freeBytes -= byteCounts[id];
      lowerCosts(id);
    }
  }

  private double countChosenBytes() {
    return chosen.stream().mapToDouble(id -> byteCounts[id]).sum();
  }

  private double getPrice(int id) {
    return byteCounts[id] + BUILD_COST_SHARE * budgetBytes;
  }

  private void resetCosts() {
    Arrays.fill(reportCosts, readCosts[lattice.getBaseId()]);
    Arrays.fill(nextReportCosts, readCosts[lattice.getBaseId()]);
    chosen.forEach(this::lowerCosts);
  }

  private void lowerCosts(int id) {
    for (int coveredId : lattice.coveredIds[id]) {
      nextReportCosts[coveredId] =
          Math.min(nextReportCosts[coveredId], Math.max(reportCosts[coveredId], readCosts[id]));
      reportCosts[coveredId] = Math.min(reportCosts[coveredId], readCosts[id]);
    }
  }

  private double computeSaving(int id) {
    double saving = 0;
    for (int coveredId : lattice.coveredIds[id]) {
      saving +=
          lattice.reportShares[coveredId] * Math.max(0, reportCosts[coveredId] - readCosts[id]);
    }
    return saving;
  }

  /** Returns what reports would pay without a chosen rollup. */
  private double computeLoss(int id) {
    double loss = 0;
    for (int coveredId : lattice.coveredIds[id]) {
      loss +=
          lattice.reportShares[coveredId] * Math.max(0, nextReportCosts[coveredId] - readCosts[id]);
    }
    return loss;
  }
}
