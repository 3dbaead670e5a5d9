package com.caravel.adrollup.testing.history.record;

import java.util.stream.IntStream;

/**
 * Maps 20 random bits to a rank in [1, bound) whose probability is about proportional to 1/rank.
 */
final class ZipfSampler {
  private static final int TABLE_BITS = 10;
  private static final int TABLE_SIZE = 1 << TABLE_BITS;

  // The power is a product of two entries, because one table of all quantiles misses the CPU cache.
  private final double[] highFactors;
  private final double[] lowFactors;

  ZipfSampler(int bound) {
    highFactors = computePowers(bound, 1.0 / TABLE_SIZE);
    lowFactors = computePowers(bound, 1.0 / TABLE_SIZE / TABLE_SIZE);
  }

  int sampleRank(long bits) {
    return (int)
        (highFactors[(int) (bits >> TABLE_BITS) & (TABLE_SIZE - 1)]
            * lowFactors[(int) bits & (TABLE_SIZE - 1)]);
  }

  private static double[] computePowers(int base, double exponentStep) {
    return IntStream.range(0, TABLE_SIZE)
        .mapToDouble(index -> StrictMath.pow(base, index * exponentStep))
        .toArray();
  }
}
