package com.caravel.adrollup.store.row;

import java.util.Arrays;

/** Sorts keys together with their row references. */
public final class KeySorter {
  private KeySorter() {}

  /**
   * Sorts [start, end) of both arrays by key. Each key is packed with its position into one long,
   * so that the JDK's SIMD sort applies; a key range too wide for that is halved first.
   */
  public static void sortRows(long[] keys, int[] references, int start, int end) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      minKey = Math.min(minKey, keys[index]);
      maxKey = Math.max(maxKey, keys[index]);
    }
    if (minKey >= maxKey) {
      return;
    }
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(end - start - 1);
    if (Long.numberOfLeadingZeros(maxKey - minKey) <= positionBits) {
      int middle = partitionRows(keys, references, start, end, minKey + ((maxKey - minKey) >>> 1));
      sortRows(keys, references, start, middle);
      sortRows(keys, references, middle, end);
      return;
    }
    for (int index = start; index < end; index++) {
      keys[index] = ((keys[index] - minKey) << positionBits) | (index - start);
    }
    Arrays.sort(keys, start, end);
    int[] unsortedReferences = Arrays.copyOfRange(references, start, end);
    for (int index = start; index < end; index++) {
      references[index] = unsortedReferences[(int) (keys[index] & ((1L << positionBits) - 1))];
      keys[index] = (keys[index] >>> positionBits) + minKey;
    }
  }

  /**
   * Moves the rows with keys up to pivot before the others, and returns the first of the others.
   */
  private static int partitionRows(long[] keys, int[] references, int start, int end, long pivot) {
    int middle = start;
    for (int index = start; index < end; index++) {
      long key = keys[index];
      int reference = references[index];
      keys[index] = keys[middle];
      references[index] = references[middle];
      keys[middle] = key;
      references[middle] = reference;
      middle += key <= pivot ? 1 : 0;
    }
    return middle;
  }
}
