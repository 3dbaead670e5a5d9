package com.caravel.adrollup.model;

import java.util.function.IntPredicate;

/** Binary search over indexes. */
public final class BinarySearch {
  private BinarySearch() {}

  /**
   * Returns the first index in [0, count) that meets condition, or else count. All indexes after
   * one that meets it must meet it too.
   */
  public static int findFirst(int count, IntPredicate condition) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
