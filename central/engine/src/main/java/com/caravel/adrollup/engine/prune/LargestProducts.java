package com.caravel.adrollup.engine.prune;

import java.util.Arrays;
import java.util.List;

/**
 * Finds which factors take part in the largest products of one factor from each of several lists.
 */
final class LargestProducts {
  private static final double STEP_FACTOR = 0.8;
  private static final double MIN_SHARE = 1e-9;

  private LargestProducts() {}

  /**
   * Returns how many factors of each descending list occur in about the largest {@code
   * productCount}.
   */
  static int[] countFactors(List<double[]> lists, long productCount) {
    double share = 1;
    while (share > MIN_SHARE && countProducts(lists, share, productCount) < productCount) {
      share *= STEP_FACTOR;
    }
    double minShare = share;
    return lists.stream()
        .mapToInt(
            factors ->
                (int)
                    Arrays.stream(factors)
                        .filter(factor -> factor >= minShare * factors[0])
                        .count())
        .toArray();
  }

  /**
   * Counts, up to about {@code maxCount}, the products of at least {@code minShare} of the largest.
   */
  private static long countProducts(List<double[]> lists, double minShare, long maxCount) {
    if (lists.isEmpty()) {
      return 1;
    }
    double[] factors = lists.getFirst();
    long count = 0;
    for (int index = 0;
        index < factors.length
            && count < maxCount
            && factors[index] > 0
            && factors[index] >= minShare * factors[0];
        index++) {
      count +=
          countProducts(
              lists.subList(1, lists.size()),
              minShare * factors[0] / factors[index],
              maxCount - count);
    }
    return count;
  }
}
