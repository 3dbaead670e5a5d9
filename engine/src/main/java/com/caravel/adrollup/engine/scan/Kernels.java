package com.caravel.adrollup.engine.scan;

/** Branch-free loops over the first {@code count} elements of arrays. */
public final class Kernels {
  private Kernels() {}

  /** Sets {@code target[i] = source[indexes[i]]}. With ascending indexes, target may be source. */
  public static void gatherInts(int[] source, int[] indexes, int count, int[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = source[indexes[row]];
    }
  }

  /** Like {@link #gatherInts}. */
  public static void gatherLongs(long[] source, int[] indexes, int count, long[] target) {
    for (int row = 0; row < count; row++) {
      target[row] = source[indexes[row]];
    }
  }

  /**
   * Writes each i for which {@code table[codes[i]]} is odd to {@code positions}; returns their
   * number.
   */
  public static int selectByTable(byte[] table, int[] codes, int count, int[] positions) {
    int selectedCount = 0;
    for (int row = 0; row < count; row++) {
      positions[selectedCount] = row;
      selectedCount += table[codes[row]] & 1;
    }
    return selectedCount;
  }
}
