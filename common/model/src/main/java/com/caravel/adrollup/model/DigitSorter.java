package com.caravel.adrollup.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Sorts items lexicographically by 32-bit digits, most significant first. Each level is one
 * primitive sort of (digit, item) pairs, and only runs of equal digits go on to the next level, so
 * no comparator is called.
 */
public final class DigitSorter {
  private final List<IntUnaryOperator> digits;
  private final long[] entries;
  private final int limit;

  private DigitSorter(int itemCount, List<IntUnaryOperator> digits, int limit) {
    this.digits = digits;
    this.limit = Math.min(limit, itemCount);
    entries = new long[itemCount];
    for (int item = 0; item < itemCount; item++) {
      entries[item] = item;
    }
  }

  /**
   * Returns the first {@code limit} of the items [0, {@code itemCount}) in order.
   *
   * @param digits functions from an item to a signed digit
   */
  public static int[] sortItems(int itemCount, List<IntUnaryOperator> digits, int limit) {
    DigitSorter sorter = new DigitSorter(itemCount, digits, limit);
    sorter.sortRange(0, itemCount, 0);
    int[] items = new int[sorter.limit];
    for (int index = 0; index < items.length; index++) {
      items[index] = (int) sorter.entries[index];
    }
    return items;
  }

  public static int compareItems(List<IntUnaryOperator> digits, int left, int right) {
    int comparison = 0;
    for (int level = 0; level < digits.size() && comparison == 0; level++) {
      comparison =
          Integer.compare(digits.get(level).applyAsInt(left), digits.get(level).applyAsInt(right));
    }
    return comparison;
  }

  /** Returns the digits that order items by a signed long. */
  public static List<IntUnaryOperator> createLongDigits(IntToLongFunction values) {
    return List.of(
        item -> (int) (values.applyAsLong(item) >> Integer.SIZE),
        item -> (int) values.applyAsLong(item) ^ Integer.MIN_VALUE);
  }

  /** Returns the indexes of UTF-8 {@code values} in code point order. */
  public static int[] sortTexts(byte[][] values) {
    return TextSorter.sortTexts(values);
  }

  private void sortRange(int start, int end, int level) {
    if (end - start < 2 || level == digits.size()) {
      return;
    }
    IntUnaryOperator digit = digits.get(level);
    long differingBits = 0;
    for (int index = start; index < end; index++) {
      int item = (int) entries[index];
      entries[index] = ((long) digit.applyAsInt(item) << Integer.SIZE) | item;
      differingBits |= entries[index] ^ entries[start];
    }
    if (differingBits >>> Integer.SIZE != 0) {
      Arrays.sort(entries, start, end);
    }
    int runStart = start;
    while (runStart < Math.min(end, limit)) {
      int runEnd = runStart + 1;
      while (runEnd < end && (entries[runEnd] ^ entries[runStart]) >>> Integer.SIZE == 0) {
        runEnd++;
      }
      sortRange(runStart, runEnd, level + 1);
      runStart = runEnd;
    }
  }
}
