package com.caravel.adrollup.engine.aggregate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Reuses large arrays of sums. A query on 32 threads can need hundreds of megabytes of them, which
 * would otherwise trigger a garbage collection. Thread-safe.
 */
final class ArrayPool {
  private static final int MIN_POOLED_LENGTH = 1 << 15;

  private final long maxIdleBytes;

  /** The length that was released longest ago is first. */
  private final SequencedMap<Integer, ArrayDeque<long[]>> idleArraysByLength =
      new LinkedHashMap<>();

  private long idleBytes;

  ArrayPool(long maxIdleBytes) {
    this.maxIdleBytes = maxIdleBytes;
  }

  /** Returns the length of the arrays that serve requests for {@code minLength}. */
  static int roundLength(int minLength) {
    int step = minLength < MIN_POOLED_LENGTH ? 1 : Integer.highestOneBit(minLength) / 2;
    return Math.ceilDiv(minLength, step) * step;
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

  /** Keeps {@code array}, and drops arrays of lengths that are no longer in use to make room. */
  void releaseArray(long[] array) {
    if (array.length >= MIN_POOLED_LENGTH) {
      addIdleArray(array);
    }
  }

  private synchronized void addIdleArray(long[] array) {
    ArrayDeque<long[]> idleArrays =
        idleArraysByLength.computeIfAbsent(array.length, _ -> new ArrayDeque<>());
    idleArrays.addLast(array);
    idleArraysByLength.putLast(array.length, idleArrays);
    idleBytes += (long) array.length * Long.BYTES;
    for (int length : idleArraysByLength.keySet()) {
      boolean hasArray = true;
      while (hasArray && idleBytes > maxIdleBytes) {
        hasArray = pollIdleArray(length) != null;
      }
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
