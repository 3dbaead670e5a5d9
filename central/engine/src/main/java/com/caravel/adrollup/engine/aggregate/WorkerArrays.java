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

  /**
   * Adds {@code count} elements from {@code start} of every array to {@code target} from {@code
   * targetStart}.
   */
  void addTo(int start, int count, long[] target, int targetStart) {
    for (long[] sums : arrays) {
      if (sums.length > 0) {
        for (int index = 0; index < count; index++) {
          target[targetStart + index] += sums[start + index];
        }
      }
    }
  }
}
