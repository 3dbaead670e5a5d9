package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.LeafIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the blocks of one {@link Leaf} after another. Not thread-safe. */
final class LeafWriter {
  /** A chunk ends, with a checkpoint, at the first cell after this many entries for each key. */
  private static final int ENTRIES_PER_CHECKPOINT_KEY = 4;

  /** Below this size, the fixed cost of reading a block outweighs a checkpoint's gain. */
  private static final int MIN_CHUNK_ENTRY_COUNT = 192;

  private final BlockWriter writer;
  private final int sumCount;

  /** The columns of the current chunk. */
  private final long[][] entries;

  /** Each key's sums so far, in the current type. */
  private final long[][] totals;

  private final long[] entryCounts;
  private final List<long[]> chunks = new ArrayList<>();
  private long startOffset;
  private int keyCount;
  private int keyBits;
  private int chunkSize;
  private int startCell;
  private int lastPosition;

  LeafWriter(BlockWriter writer, int typeCount, int sumCount) {
    this.writer = writer;
    this.sumCount = sumCount;
    entries = new long[Leaf.FIRST_SUM_COLUMN + sumCount][Leaf.MAX_CHUNK_ENTRY_COUNT];
    totals = new long[sumCount][Leaf.MAX_KEY_COUNT];
    entryCounts = new long[typeCount];
  }

  void startLeaf(int newKeyCount) {
    keyCount = newKeyCount;
    keyBits = Leaf.getKeyBits(keyCount);
    startOffset = writer.getPosition();
    chunks.clear();
    Arrays.fill(entryCounts, 0);
  }

  /** Adds an entry with the sums from {@code sums[offset]}, in order of type, cell and key. */
  void addEntry(int typeIndex, int cell, int key, long[] sums, int offset) throws IOException {
    if (chunkSize >= Math.max(MIN_CHUNK_ENTRY_COUNT, ENTRIES_PER_CHECKPOINT_KEY * keyCount)
        && cell != lastPosition >>> keyBits) {
      finishChunk(typeIndex);
    }
    if (chunkSize == 0) {
      startCell = cell;
      lastPosition = cell << keyBits;
    }
    int position = (cell << keyBits) | key;
    entries[0][chunkSize] = (long) position - lastPosition;
    lastPosition = position;
    for (int sum = 0; sum < sumCount; sum++) {
      entries[Leaf.FIRST_SUM_COLUMN + sum][chunkSize] = sums[offset + sum];
      totals[sum][key] += sums[offset + sum];
    }
    chunkSize++;
  }

  /** Ends the entries of a type. */
  void finishSeries(int typeIndex) throws IOException {
    if (chunkSize > 0) {
      finishChunk(typeIndex);
      for (long[] column : totals) {
        Arrays.fill(column, 0, keyCount, 0);
      }
    }
  }

  /** Writes the keys, given each axis's codes, and returns the row of the {@link LeafIndex}. */
  long[] finishLeaf(long[][] codes) throws IOException {
    long keysOffset = writer.writeBlock(codes, keyCount);
    for (long[] chunk : chunks) {
      for (int column = chunk.length - 2; column < chunk.length; column++) {
        chunk[column] = chunk[column] < 0 ? 0 : keysOffset - chunk[column];
      }
    }
    writer.writeRows(chunks);
    long[] bounds = new long[2 * codes.length];
    for (int axis = 0; axis < codes.length; axis++) {
      long minimum = Long.MAX_VALUE;
      long maximum = 0;
      for (int key = 0; key < keyCount; key++) {
        minimum = Math.min(minimum, codes[axis][key]);
        maximum = Math.max(maximum, codes[axis][key]);
      }
      bounds[2 * axis] = minimum;
      bounds[2 * axis + 1] = maximum;
    }
    return LeafIndex.createRow(startOffset, keysOffset, keyCount, entryCounts, bounds);
  }

  private void finishChunk(int typeIndex) throws IOException {
    entryCounts[typeIndex] += chunkSize;
    long entriesOffset = writer.writeSkewedBlock(entries, chunkSize, 0);
    long checkpointOffset =
        entryCounts[typeIndex] >= 2L * keyCount ? writer.writeSkewedBlock(totals, keyCount, 0) : -1;
    int endCell = (lastPosition >>> keyBits) + 1;
    chunks.add(
        new long[] {typeIndex, startCell, endCell, chunkSize, entriesOffset, checkpointOffset});
    chunkSize = 0;
  }
}
