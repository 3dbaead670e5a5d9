package com.caravel.adrollup.store.file;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Sorts {@link IntArray}s in a constant amount of heap besides that of their arena. */
public final class IntArraySorter {
  private static final int MAX_COPIED_COUNT = 1 << 16;

  private IntArraySorter() {}

  /** Sorts the elements [start, end) of values. */
  public static void sortRange(IntArray values, int start, int end) {
    if (end - start > MAX_COPIED_COUNT) {
      int middle = partitionRange(values, start, end);
      if (middle < end) {
        sortRange(values, start, middle);
        sortRange(values, middle, end);
      }
    } else if (end - start > 1) {
      int[] copy = values.copyRange(start, end);
      Arrays.sort(copy);
      values.setRange(start, copy);
    }
  }

  /**
   * Returns the indexes [0, count) in a stable order by their elements of keys, most significant
   * first. Keys are dense codes: the sort takes an int for each value up to the largest.
   */
  public static IntArray sortIndexes(SpillArena arena, int count, List<IntArray> keys)
      throws IOException {
    if (keys.isEmpty()) {
      IntArray indexes = arena.allocateArray(count);
      indexes.setAll(IntUnaryOperator.identity());
      return indexes;
    }
    IntArray order = sortByKey(arena, count, IntUnaryOperator.identity(), keys.getLast());
    for (IntArray key : keys.subList(0, keys.size() - 1).reversed()) {
      IntArray previous = order;
      order = sortByKey(arena, count, previous::get, key);
      arena.freeArray(previous);
    }
    return order;
  }

  private static IntArray sortByKey(
      SpillArena arena, int count, IntUnaryOperator order, IntArray key) throws IOException {
    int maxKey = 0;
    for (int index = 0; index < count; index++) {
      maxKey = Math.max(maxKey, key.get(index));
    }
    IntArray ends = arena.allocateArray(maxKey + 1);
    for (int index = 0; index < count; index++) {
      ends.addAndGet(key.get(index), 1);
    }
    ends.computePrefixSums();
    IntArray sorted = arena.allocateArray(count);
    for (int position = count - 1; position >= 0; position--) {
      int index = order.applyAsInt(position);
      sorted.set(ends.addAndGet(key.get(index), -1), index);
    }
    arena.freeArray(ends);
    return sorted;
  }

  /**
   * Moves the elements above the midpoint of their extremes to the end, and returns where they
   * start. That pivot limits the recursion to 32 levels.
   */
  private static int partitionRange(IntArray values, int start, int end) {
    int min = Integer.MAX_VALUE;
    int max = Integer.MIN_VALUE;
    for (int index = start; index < end; index++) {
      min = Math.min(min, values.get(index));
      max = Math.max(max, values.get(index));
    }
    long pivot = ((long) min + max) >> 1;
    int middle = start;
    for (int index = start; index < end; index++) {
      int value = values.get(index);
      if (value <= pivot) {
        values.set(index, values.get(middle));
        values.set(middle++, value);
      }
    }
    return middle;
  }
}
