package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.LongIndex;
import java.util.Arrays;

/**
 * A growable hash table of groups, whose sums are stored in order of insertion. Not thread-safe.
 */
final class GroupTable {
  private final LongIndex index = new LongIndex();
  private final ArrayPool pool;
  private final int stride;
  private long[] sums = new long[0];

  GroupTable(SumLayout layout, ArrayPool pool) {
    this.pool = pool;
    stride = layout.stride;
  }

  /** Writes the group of each key to {@code groups}, and returns the array of sums. */
  long[] findGroups(long[] keys, int count, int[] groups) {
    index.internKeys(keys, count, groups);
    ensureSumCapacity();
    return sums;
  }

  void addTable(GroupTable other) {
    for (int otherGroup = 0; otherGroup < other.size(); otherGroup++) {
      int group = index.internKey(other.getKey(otherGroup));
      ensureSumCapacity();
      for (int column = 0; column < stride; column++) {
        sums[group * stride + column] += other.sums[otherGroup * stride + column];
      }
    }
  }

  int size() {
    return index.size();
  }

  long getKey(int group) {
    return index.getKey(group);
  }

  long[] getSums() {
    return sums;
  }

  void clear() {
    Arrays.fill(sums, 0, size() * stride, 0);
    index.clear();
  }

  /** Returns the array of sums to the pool. */
  void releaseMemory() {
    pool.releaseArray(sums);
  }

  private void ensureSumCapacity() {
    if (size() * stride > sums.length) {
      long[] grown =
          pool.acquireArray(ArrayPool.roundLength(Math.max(size() * stride, 2 * sums.length)));
      System.arraycopy(sums, 0, grown, 0, sums.length);
      releaseMemory();
      sums = grown;
    }
  }
}
