package com.caravel.adrollup.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** A SplitMix64 sequence that is a pure function of a seed and an index. Not thread-safe. */
final class IndexedRandom implements RandomGenerator {
  private static final long GAMMA = 0x9e3779b97f4a7c15L;

  private long state;

  IndexedRandom(long seed, long index) {
    state = mixBits(mixBits(seed) + index * GAMMA);
  }

  /** Returns a bijective 64-bit hash of value. */
  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  @Override
  public long nextLong() {
    state += GAMMA;
    return mixBits(state);
  }

  @Override
  public int nextInt(int bound) {
    return (int) Math.unsignedMultiplyHigh(nextLong(), bound);
  }

  /** Returns true with a probability of percent / 100. */
  boolean nextBoolean(int percent) {
    return nextInt(100) < percent;
  }

  <T> T nextElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
