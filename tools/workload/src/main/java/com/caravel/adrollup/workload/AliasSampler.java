package com.caravel.adrollup.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Samples a discrete distribution in constant time, by Vose's alias method. Immutable. */
final class AliasSampler {
  private static final long LOW_BITS = 0xffffffffL;

  /** Each entry has the acceptance threshold in its high half and the alias in its low half. */
  private final long[] entries;

  AliasSampler(double... weights) {
    int size = weights.length;
    double scale = size / Arrays.stream(weights).sum();
    double[] scaled = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    entries = new long[size];
    int[] small = new int[size];
    int[] large = new int[size];
    int smallCount = 0;
    int largeCount = 0;
    for (int index = 0; index < size; index++) {
      entries[index] = index;
      if (scaled[index] < 1) {
        small[smallCount++] = index;
      } else {
        large[largeCount++] = index;
      }
    }
    while (smallCount > 0 && largeCount > 0) {
      int index = small[--smallCount];
      int alias = large[largeCount - 1];
      entries[index] = ((long) (scaled[index] * LOW_BITS) << 32) | alias;
      scaled[alias] -= 1 - scaled[index];
      if (scaled[alias] < 1) {
        small[smallCount++] = large[--largeCount];
      }
    }
  }

  /** Returns the sampler in which index i has a weight of 1 / (i + 1)^exponent. */
  static AliasSampler createZipf(int size, double exponent) {
    return new AliasSampler(
        IntStream.rangeClosed(1, size)
            .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
            .toArray());
  }

  /** Maps 64 uniformly random bits to an index. */
  int sampleIndex(long randomBits) {
    int index = (int) (((randomBits >>> 32) * entries.length) >>> 32);
    long entry = entries[index];
    return (randomBits & LOW_BITS) < (entry >>> 32) ? index : (int) entry;
  }
}
