package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.serving.dictionary.Translation;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.TableSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys and runs of cells of one leaf that a report still needs. Not thread-safe. */
final class KeySelection {
  private static final int[] ALL_INDEXES = IntStream.range(0, Leaf.MAX_KEY_COUNT).toArray();

  /** The first {@link #count} elements are the indexes of the selected keys, in any order. */
  final int[] indexes = new int[Leaf.MAX_KEY_COUNT];

  int count;

  /** The first {@link #runCount} elements are the selected runs of the source, ascending. */
  final int[] runs = new int[TableSpec.MAX_CELL_COUNT];

  int runCount;

  private final Leaf leaf;
  private final Deque<int[]> idleArrays = new ArrayDeque<>();
  private int[][] codes = new int[0][];
  private boolean[] hasCodes = new boolean[0];
  private @Nullable Source source;

  KeySelection(Leaf leaf) {
    this.leaf = leaf;
  }

  /** Selects all runs of the next leaf, and none of its keys. */
  void startLeaf(Source newSource) {
    source = newSource;
    if (codes.length < newSource.storedAxes.length) {
      codes = new int[newSource.storedAxes.length][Leaf.MAX_KEY_COUNT];
      hasCodes = new boolean[codes.length];
    }
    Arrays.fill(hasCodes, false);
    count = 0;
    runCount = newSource.runs.getRunCount();
    for (int run = 0; run < runCount; run++) {
      runs[run] = run;
    }
  }

  Source getSource() {
    return Objects.requireNonNull(source);
  }

  void selectAllKeys() {
    count = leaf.getKeyCount();
    System.arraycopy(ALL_INDEXES, 0, indexes, 0, count);
  }

  /** Returns whether a loop over all keys of the leaf is faster than one over the selected ones. */
  boolean hasMostKeys() {
    return 2 * count > leaf.getKeyCount();
  }

  /**
   * Returns, by key index, the report's codes on {@code axis}. Only the selected keys have one,
   * unless this selection {@link #hasMostKeys}.
   */
  int[] getCodes(int axis) {
    int[] target = codes[axis];
    if (!hasCodes[axis]) {
      hasCodes[axis] = true;
      Translation translation = getSource().translations[axis];
      int storedAxis = getSource().storedAxes[axis];
      if (storedAxis < 0) {
        Arrays.fill(target, 0, leaf.getKeyCount(), translation.translateCode(0));
        return target;
      }
      leaf.getKeys().readInts(storedAxis, target);
      if (hasMostKeys()) {
        translation.translateCodes(target, leaf.getKeyCount());
      } else {
        translation.translateCodes(target, indexes, count);
      }
    }
    return target;
  }

  /** Keeps the i-th selected key if {@code matches[i]} is 1, and drops it if that is 0. */
  void retainKeys(int[] matches) {
    int keptCount = 0;
    for (int position = 0, end = count; position < end; position++) {
      indexes[keptCount] = indexes[position];
      keptCount += matches[position];
    }
    count = keptCount;
  }

  /** Returns the time code of the i-th selected run. */
  int getTimeCode(int position) {
    return getSource().runs.timeCodes[runs[position]];
  }

  void retainRuns(IntPredicate timeCodes) {
    int keptCount = 0;
    for (int position = 0; position < runCount; position++) {
      if (timeCodes.test(getTimeCode(position))) {
        runs[keptCount++] = runs[position];
      }
    }
    runCount = keptCount;
  }

  /** Returns an array with an element for each key, which the caller releases. */
  int[] acquireArray() {
    return idleArrays.isEmpty() ? new int[Leaf.MAX_KEY_COUNT] : idleArrays.pop();
  }

  void releaseArray(int[] array) {
    idleArrays.push(array);
  }
}
