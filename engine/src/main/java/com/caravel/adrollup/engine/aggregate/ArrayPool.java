package com.caravel.adrollup.engine.aggregate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reuses large arrays of sums. A query on 32 threads can need hundreds of megabytes of them, which
 * would otherwise trigger a garbage collection. Thread-safe.
 */
final class ArrayPool {
  private static final int MIN_POOLED_LENGTH = 1 << 15;

  private final long maxIdleBytes;
  private final Map<Integer, ArrayDeque<long[]>> idleArraysByLength = new HashMap<>();
  private long idleBytes;

  ArrayPool(long maxIdleBytes) {
    this.maxIdleBytes = maxIdleBytes;
  }

  /** Returns the length of the arrays that serve requests for {@code minLength}. */
  static int roundLength(int minLength) {
    return minLength < MIN_POOLED_LENGTH ? minLength : 2 * Integer.highestOneBit(minLength - 1);
  }

  /** Returns an array whose first {@code minLength} elements are zero. */
  long[] acquireArray(int minLength) {
    long[] array = minLength < MIN_POOLED_LENGTH ? null : pollIdleArray(roundLength(minLength));
    if (array == null) {
      return new long[roundLength(minLength)];
    }
    Arrays.fill(array, 0, minLength, 0);
    return array;
  }

  synchronized void releaseArray(long[] array) {
    long bytes = (long) array.length * Long.BYTES;
    if (array.length >= MIN_POOLED_LENGTH && idleBytes + bytes <= maxIdleBytes) {
      idleArraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).addLast(array);
      idleBytes += bytes;
    }
  }

  private synchronized long @Nullable [] pollIdleArray(int length) {
    ArrayDeque<long[]> idleArrays = idleArraysByLength.get(length);
    if (idleArrays == null || idleArrays.isEmpty()) {
      return null;
    }
    idleBytes -= (long) length * Long.BYTES;
    return idleArrays.removeLast();
  }
}
