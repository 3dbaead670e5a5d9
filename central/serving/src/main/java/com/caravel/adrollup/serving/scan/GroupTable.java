package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.LongIndex;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The running sums of one {@link Unit}'s groups. A group's key is the mixed-radix number of its
 * classes. It indexes the sums directly in a <i>dense</i> table, and is otherwise hashed. Where a
 * key would overflow, its prefix is replaced by a number. Not thread-safe.
 */
final class GroupTable {
  /** Clearing a larger index would cost a unit with fewer rows more than a new one. */
  private static final int MAX_REUSED_GROUP_COUNT = 1 << 16;

  private static final int MERGE_BATCH_SIZE = 1024;

  final int stride;

  /** The groups for which the caller has reserved memory. */
  int reservedGroupCount;

  /** The size at which the caller next derives a cutoff from these groups. */
  int nextGuessSize;

  private final long maxKeySpace;
  private final int[] minClasses;
  private final int[] classCounts;

  /** By component, the numbering of the keys of the components before it, where that is needed. */
  private final @Nullable LongIndex[] prefixes;

  private LongIndex index = new LongIndex();
  private long[] sums = new long[0];
  private int[] prefixNumbers = new int[0];
  private int denseSize;

  /** The most keys that {@link #index} has had. */
  private int indexCapacity;

  private boolean numbersPrefixes;

  GroupTable(int componentCount, int stride, long maxKeySpace) {
    this.stride = stride;
    this.maxKeySpace = maxKeySpace;
    minClasses = new int[componentCount];
    classCounts = new int[componentCount];
    prefixes = new LongIndex[componentCount];
  }

  /** Removes all groups, and prepares for those of {@code unit}. */
  void startUnit(Unit unit, boolean isDense) {
    Arrays.fill(sums, 0, size() * stride, 0);
    indexCapacity = Math.max(indexCapacity, index.size());
    if (indexCapacity > Math.max(MAX_REUSED_GROUP_COUNT, unit.rowCount)) {
      index = new LongIndex();
      indexCapacity = 0;
    }
    index.clear();
    long keySpace = 1;
    numbersPrefixes = false;
    for (int component = 0; component < minClasses.length; component++) {
      minClasses[component] = unit.minClasses[component];
      classCounts[component] = unit.countClasses(component);
      boolean overflows = !isDense && keySpace > maxKeySpace / classCounts[component];
      numbersPrefixes |= overflows;
      prefixes[component] = overflows ? new LongIndex() : null;
      keySpace = (overflows ? Integer.MAX_VALUE : keySpace) * classCounts[component];
    }
    denseSize = isDense ? (int) keySpace : 0;
    nextGuessSize = 0;
    ensureCapacity();
  }

  boolean isDense() {
    return denseSize > 0;
  }

  /** Returns the number of groups. In a dense table, those without rows have sums of 0. */
  int size() {
    return isDense() ? denseSize : index.size();
  }

  /** Returns the size of the largest of this table's indexes. */
  int countKeys() {
    int count = size();
    for (LongIndex prefix : prefixes) {
      count = Math.max(count, prefix == null ? 0 : prefix.size());
    }
    return count;
  }

  long[] getSums() {
    return sums;
  }

  int getMinClass(int component) {
    return minClasses[component];
  }

  /** Returns whether appending {@code component} would leave every key as it is. */
  boolean hasOneClass(int component) {
    return classCounts[component] == 1 && prefixes[component] == null;
  }

  /** Returns whether {@link #appendComponent} remembers the keys that it gets. */
  boolean numbersPrefixes() {
    return numbersPrefixes;
  }

  /** Extends {@code keys}, which have the earlier components, by {@code classes} of the next. */
  void appendComponent(int component, int[] classes, int count, long[] keys) {
    LongIndex prefix = prefixes[component];
    if (prefix != null) {
      if (prefixNumbers.length < count) {
        prefixNumbers = new int[count];
      }
      prefix.internKeys(keys, count, prefixNumbers);
      for (int row = 0; row < count; row++) {
        keys[row] = prefixNumbers[row];
      }
    }
    long radix = classCounts[component];
    int minClass = minClasses[component];
    for (int row = 0; row < count; row++) {
      keys[row] = keys[row] * radix + (classes[row] - minClass);
    }
  }

  /** Writes the offset in {@link #getSums} of each key's group, which it adds if necessary. */
  void findOffsets(long[] keys, int count, int[] offsets) {
    if (isDense()) {
      for (int row = 0; row < count; row++) {
        offsets[row] = (int) keys[row] * stride;
      }
      return;
    }
    index.internKeys(keys, count, offsets);
    ensureCapacity();
    for (int row = 0; row < count; row++) {
      offsets[row] *= stride;
    }
  }

  /** Writes the class of each component of {@code group} to {@code classes}. */
  void decodeGroup(int group, int[] classes) {
    long key = isDense() ? group : index.getKey(group);
    for (int component = classes.length - 1; component >= 0; component--) {
      long quotient = key / classCounts[component];
      classes[component] = minClasses[component] + (int) (key - quotient * classCounts[component]);
      LongIndex prefix = prefixes[component];
      key = prefix == null ? quotient : prefix.getKey((int) quotient);
    }
  }

  /** Adds {@code rows} of the sums {@code rowSums}, whose classes are by component and row. */
  void addRows(int[][] classes, long[] rowSums, int[] rows) {
    long[] keys = new long[rows.length];
    int[] values = new int[rows.length];
    for (int component = 0; component < classes.length; component++) {
      int[] classesByRow = classes[component];
      Arrays.setAll(values, position -> classesByRow[rows[position]]);
      appendComponent(component, values, rows.length, keys);
    }
    findOffsets(keys, rows.length, values);
    for (int position = 0; position < rows.length; position++) {
      for (int column = 0; column < stride; column++) {
        sums[values[position] + column] += rowSums[rows[position] * stride + column];
      }
    }
  }

  /** Adds another table of the same unit. */
  void addTable(GroupTable other) {
    if (numbersPrefixes || other.numbersPrefixes) {
      addDecodedGroups(other);
      return;
    }
    long[] keys = new long[MERGE_BATCH_SIZE];
    int[] offsets = new int[MERGE_BATCH_SIZE];
    for (int start = 0; start < other.size(); start += MERGE_BATCH_SIZE) {
      int count = Math.min(MERGE_BATCH_SIZE, other.size() - start);
      for (int row = 0; row < count; row++) {
        keys[row] = other.isDense() ? start + row : other.index.getKey(start + row);
      }
      findOffsets(keys, count, offsets);
      // The first column's cache misses overlap, and bring in the others.
      for (int column = 0; column < stride; column++) {
        for (int row = 0; row < count; row++) {
          sums[offsets[row] + column] += other.sums[(start + row) * stride + column];
        }
      }
    }
  }

  /** Each table numbers the prefixes of its keys in its own order. */
  private void addDecodedGroups(GroupTable other) {
    int[][] classes = new int[minClasses.length][other.size()];
    int[] groupClasses = new int[minClasses.length];
    for (int group = 0; group < other.size(); group++) {
      other.decodeGroup(group, groupClasses);
      for (int component = 0; component < classes.length; component++) {
        classes[component][group] = groupClasses[component];
      }
    }
    addRows(classes, other.sums, IntStream.range(0, other.size()).toArray());
  }

  private void ensureCapacity() {
    if (size() * stride > sums.length) {
      sums = Arrays.copyOf(sums, Math.max(size() * stride, 2 * sums.length));
    }
  }
}
