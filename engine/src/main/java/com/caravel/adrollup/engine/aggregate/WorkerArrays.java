package com.caravel.adrollup.engine.aggregate;

import java.util.Arrays;

/**
 * One array of sums per worker, allocated on first use, which are finally added element by element.
 */
final class WorkerArrays {
  private static final long[] UNALLOCATED = new long[0];

  private final long[][] arrays;
  private final int length;

  WorkerArrays(int workerCount, int length) {
    this.length = length;
    arrays = new long[workerCount][];
    Arrays.fill(arrays, UNALLOCATED);
  }

  long getMaxBytes() {
    return (long) arrays.length * length * Long.BYTES;
  }

  long[] getArray(int workerIndex) {
    if (arrays[workerIndex].length == 0) {
      arrays[workerIndex] = new long[length];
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
