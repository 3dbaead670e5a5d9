package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.Leaf;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds rows of one leaf to their groups. A row has a key of the leaf and a time. Not thread-safe.
 */
final class GroupBatch {
  private static final int CAPACITY = Leaf.MAX_CHUNK_ENTRY_COUNT + 1;
  private static final int[] ALL_INDEXES = IntStream.range(0, CAPACITY).toArray();

  /** By key index, the group key with the unit's first time, or -1 if the key is not selected. */
  final long[] keysByIndex = new long[Leaf.MAX_KEY_COUNT];

  /** For each row, the index of its values, and its group key. */
  final int[] valueIndexes = new int[CAPACITY];

  final long[] groupKeys = new long[CAPACITY];

  /** For each row, the sum of its group's hash terms, if a predicate needs them. */
  final int[] hashes = new int[CAPACITY];

  private final int[] offsets = new int[CAPACITY];
  private int count;

  /** Gives each of the first {@code rowCount} rows the values at its own index. */
  void selectAllValues(int rowCount) {
    System.arraycopy(ALL_INDEXES, 0, valueIndexes, 0, rowCount);
  }

  /**
   * Finds the groups of the first {@code rowCount} rows, and returns how many rows remain.
   *
   * @param predicate tests the rows' {@link #hashes}
   */
  int findGroups(GroupTable groups, int rowCount, @Nullable HashPredicate predicate) {
    int keptCount = rowCount;
    if (predicate != null) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = GroupHash.finishHash(hashes[row]);
      }
      predicate.matchHashesLoosely(hashes, rowCount, offsets);
      keptCount = 0;
      for (int row = 0; row < rowCount; row++) {
        valueIndexes[keptCount] = valueIndexes[row];
        groupKeys[keptCount] = groupKeys[row];
        keptCount += offsets[row];
      }
    }
    count = keptCount;
    groups.findOffsets(groupKeys, count, offsets);
    return count;
  }

  /** Adds each row's element of {@code values} to {@code column} of its group. */
  void addValues(GroupTable groups, int column, long[] values) {
    long[] sums = groups.getSums();
    for (int row = 0; row < count; row++) {
      sums[offsets[row] + column] += values[valueIndexes[row]];
    }
  }

  /** Adds to two columns, with one visit of each group. */
  void addValuePairs(
      GroupTable groups,
      int firstColumn,
      long[] firstValues,
      int secondColumn,
      long[] secondValues) {
    long[] sums = groups.getSums();
    for (int row = 0; row < count; row++) {
      int offset = offsets[row];
      int index = valueIndexes[row];
      sums[offset + firstColumn] += firstValues[index];
      sums[offset + secondColumn] += secondValues[index];
    }
  }

  /**
   * Works like {@link #addValues(GroupTable, int, long[])}, for the values of a block's column from
   * row {@code start}.
   */
  void addValues(GroupTable groups, int column, Block block, int blockColumn, int start) {
    long[] sums = groups.getSums();
    for (int row = 0; row < count; row++) {
      sums[offsets[row] + column] += block.getValue(blockColumn, start + valueIndexes[row]);
    }
  }
}
