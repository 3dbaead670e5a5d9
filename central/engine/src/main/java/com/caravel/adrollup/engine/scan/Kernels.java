package com.caravel.adrollup.engine.scan;

import java.util.Arrays;

/** Branch-free loops over the first {@code count} elements of arrays. */
public final class Kernels {
  private static final int SPARSE_ROWS_PER_MATCH = 32;
  private static final int[] ZEROS = new int[RowBatch.MAX_CAPACITY];

  private Kernels() {}

  /** Sets {@code target[i] = source[indexes[i]]}. With ascending indexes, target may be source. */
  public static void gatherInts(int[] source, int[] indexes, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = source[indexes[row]];
    }
  }

  /** Sets {@code target[i] = source[indexes[positions[i]]]}. */
  static void gatherSelectedInts(
      int[] source, int[] indexes, int[] positions, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = source[indexes[positions[row]]];
    }
  }

  /** Like {@link #gatherInts}. */
  public static void gatherLongs(long[] source, int[] indexes, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = source[indexes[row]];
    }
  }

  /** Sets {@code target[i] = table[codes[i]]}. */
  public static void gatherBytes(byte[] table, int[] codes, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = table[codes[row]];
    }
  }

  /** Returns the number of ones among {@code flags}, each 0 or 1. */
  public static int countMatches(int[] flags, int count) {
    int total = 0;
    for (int row = 0;
        row < count;
        row++) { // The compiler vectorizes a sum only if its loop has another operation.
      total += flags[row] & 1;
    }
    return total;
  }

  /**
   * Replaces {@code flags}, each 0 or 1, with the positions of the ones, and returns their number.
   */
  static int convertFlagsToPositions(int[] flags, int count) {
    int matchCount = countMatches(flags, count);
    if (matchCount * SPARSE_ROWS_PER_MATCH < count) {
      findSparsePositions(flags, count, matchCount);
    } else if (matchCount == count) {
      for (int row = 0; row < count; row++) {
        flags[row] = row;
      }
    } else {
      findDensePositions(flags, count);
    }
    return matchCount;
  }

  /** Skips runs of zeros with the vectorized {@link Arrays#mismatch}. */
  private static void findSparsePositions(int[] flags, int count, int matchCount) {
    int row = 0;
    for (int match = 0; match < matchCount; match++) {
      row += Arrays.mismatch(flags, row, count, ZEROS, row, count);
      flags[match] = row++;
    }
  }

  /** Loads four flags before storing, because a load after a store to a computed index is slow. */
  private static void findDensePositions(int[] flags, int count) {
    int position = 0;
    int row = 0;
    for (; row < count - 3; row += 4) {
      int second = position + flags[row];
      int third = second + flags[row + 1];
      int fourth = third + flags[row + 2];
      int next = fourth + flags[row + 3];
      flags[position] = row;
      flags[second] = row + 1;
      flags[third] = row + 2;
      flags[fourth] = row + 3;
      position = next;
    }
    for (; row < count; row++) {
      int flag = flags[row];
      flags[position] = row;
      position += flag;
    }
  }
}
