package com.caravel.adrollup.serving.table;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The block with a row for each leaf of a rollup: the offset of its first block, the offset of its
 * keys, its key count, its entry count for each event type, and its lowest and highest code on each
 * axis. Not thread-safe.
 */
public final class LeafIndex {
  private static final int FIRST_TYPE_COLUMN = 3;

  private final Block block = new Block();
  private int firstAxisColumn;
  private long indexOffset;

  public static long[] createRow(
      long startOffset, long keysOffset, int keyCount, long[] entryCounts, long[] codeBounds) {
    return Stream.of(new long[] {startOffset, keysOffset, keyCount}, entryCounts, codeBounds)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  /** Changes and returns the row of a leaf whose blocks have moved by {@code distance}. */
  public static long[] moveRow(long[] row, long distance) {
    row[0] += distance;
    row[1] += distance;
    return row;
  }

  public LeafIndex loadIndex(TableFile table, Rollup rollup) {
    indexOffset = rollup.indexOffset();
    firstAxisColumn = FIRST_TYPE_COLUMN + table.getMetadata().types().size();
    table.loadBlock(block, indexOffset);
    return this;
  }

  public int getLeafCount() {
    return block.getRowCount();
  }

  public long getStartOffset(int leaf) {
    return block.getValue(0, leaf);
  }

  public long getEndOffset(int leaf) {
    return leaf + 1 < getLeafCount() ? getStartOffset(leaf + 1) : indexOffset;
  }

  public long getKeysOffset(int leaf) {
    return block.getValue(1, leaf);
  }

  public int getKeyCount(int leaf) {
    return (int) block.getValue(2, leaf);
  }

  public int getEntryCount(int leaf, int typeIndex) {
    return (int) block.getValue(FIRST_TYPE_COLUMN + typeIndex, leaf);
  }

  public int getMinCode(int leaf, int axis) {
    return (int) block.getValue(firstAxisColumn + 2 * axis, leaf);
  }

  public int getMaxCode(int leaf, int axis) {
    return (int) block.getValue(firstAxisColumn + 2 * axis + 1, leaf);
  }
}
