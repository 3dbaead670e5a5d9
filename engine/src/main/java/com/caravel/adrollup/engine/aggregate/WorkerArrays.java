package com.caravel.adrollup.engine.aggregate;

import java.util.Arrays;

/**
 * One array of sums per worker, allocated on first use, which are finally added element by element.
 */
final class WorkerArrays {
  private static final long[] UNALLOCATED = new long[0];

  private final ArrayPool pool;
  private final long[][] arrays;
  private final int length;

  WorkerArrays(ArrayPool pool, int workerCount, int length) {
    this.pool = pool;
    this.length = length;
    arrays = new long[workerCount][];
    Arrays.fill(arrays, UNALLOCATED);
  }

  long getMaxBytes() {
    return (long) arrays.length * ArrayPool.roundLength(length) * Long.BYTES;
  }

  void releaseArrays() {
    for (long[] array : arrays) {
      pool.releaseArray(array);
    }
    Arrays.fill(arrays, UNALLOCATED);
  }

  long[] getArray(int workerIndex) {
    if (arrays[workerIndex].length == 0) {
      arrays[workerIndex] = pool.acquireArray(length);
    }
    return arrays[workerIndex];
  }

  /** Adds the elements [start, end) of all other arrays to worker 0's, which must be allocated. */
  void addToFirst(int start, int end) {
    long[] totals = arrays[0];
    for (int workerIndex = 1; workerIndex < arrays.length; workerIndex++) {
      long[] sums = arrays[workerIndex];
      int limit = Math.min(end, sums.length);
      for (int index = start; index < limit; index++) {
        totals[index] += sums[index];
      }
    }
  }
}
