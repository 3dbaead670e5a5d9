package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.TableSpec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds the selected keys of one leaf and event type to their groups. Sparse entries go straight to
 * their groups. Dense ones are first summed by key for each run, and whole chunks are then replaced
 * by the difference of two checkpoints. Not thread-safe.
 */
final class SeriesScanner {
  /** Below this share of a block's rows, reading single values is faster than unpacking all. */
  private static final int SPARSE_READ_DIVISOR = 6;

  final GroupBatch batch = new GroupBatch();

  /** By key index, and by time code of each cell, the sum of the terms of the {@link GroupHash}. */
  final int[] keyHashes = new int[Leaf.MAX_KEY_COUNT];

  final int[] cellHashes = new int[TableSpec.MAX_CELL_COUNT];

  /** By cell, what its time adds to a group key, or -1 if the cell is not selected. */
  final int[] cellTimes = new int[TableSpec.MAX_CELL_COUNT];

  /** Tests the rows' groups, unless the selected keys already pass. */
  @Nullable HashPredicate hashPredicate;

  /** Whether all keys are selected, and whether a cell between the selected ones is not. */
  boolean hasAllKeys;

  boolean hasCellGaps;

  long readRowCount;

  private final Leaf leaf;
  private final KeySelection selection;
  private final Block entries = new Block();
  private final Block checkpoint = new Block();
  private final int[] positions = new int[Leaf.MAX_CHUNK_ENTRY_COUNT];
  private final long[] values = new long[Leaf.MAX_CHUNK_ENTRY_COUNT];
  private final long[] pendingValues = new long[Leaf.MAX_CHUNK_ENTRY_COUNT];

  /** By stored sum, each key's total in the current run. All are 0 between runs. */
  private long[][] keySums = new long[0][];

  private int loadedChunk;
  private int keyBits;
  private int startCell;
  private int endCell;

  /** The chunks of the current type, and the group's column of each stored sum, or -1. */
  private int startChunk;

  private int endChunk;
  private int[] targets = new int[0];

  /** Has the bit of each of {@link #keySums} that may not be 0. */
  private long usedSumMask;

  SeriesScanner(Leaf leaf, KeySelection selection) {
    this.leaf = leaf;
    this.selection = selection;
  }

  long getReadByteCount() {
    return entries.getReadByteCount() + checkpoint.getReadByteCount();
  }

  /** Starts on the loaded leaf. */
  void startLeaf() {
    loadedChunk = -1;
    keyBits = Leaf.getKeyBits(leaf.getKeyCount());
  }

  /** Returns about how many entries of a type lie between the first selected cell and the last. */
  int estimateEntryCount(int typeIndex) {
    CellRuns runs = selection.getSource().runs;
    startCell = runs.startCells[selection.runs[0]];
    endCell = runs.endCells[selection.runs[selection.runCount - 1]];
    startChunk = 0;
    while (startChunk < leaf.getChunkCount() && leaf.getTypeIndex(startChunk) != typeIndex) {
      startChunk++;
    }
    int count = 0;
    for (endChunk = startChunk;
        endChunk < leaf.getChunkCount() && leaf.getTypeIndex(endChunk) == typeIndex;
        endChunk++) {
      int first = leaf.getStartCell(endChunk);
      int end = leaf.getEndCell(endChunk);
      int cellCount = Math.max(0, Math.min(end, endCell) - Math.max(first, startCell));
      count += Math.ceilDiv(leaf.getEntryCount(endChunk) * cellCount, end - first);
    }
    return count;
  }

  /** Sets the element of {@code flags} of each key that has such an entry to 1. */
  void markKeys(int typeIndex, int[] flags) {
    var _ = estimateEntryCount(typeIndex);
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      if (overlapsCells(chunk, startCell, endCell)) {
        int end = findEntry(chunk, endCell);
        for (int entry = findEntry(chunk, startCell); entry < end; entry++) {
          flags[positions[entry] & ((1 << keyBits) - 1)] = 1;
        }
      }
    }
  }

  /** Adds each stored sum of a type to its column of {@code newTargets}, unless that is -1. */
  void addSeries(int typeIndex, int[] newTargets, GroupTable groups) {
    targets = newTargets;
    long entryCount = estimateEntryCount(typeIndex);
    long runKeyCount = (long) selection.runCount * leaf.getKeyCount();
    if (4 * entryCount < (groups.isDense() ? 8 : 5) * runKeyCount) {
      for (int chunk = startChunk; chunk < endChunk; chunk++) {
        if (overlapsCells(chunk, startCell, endCell)) {
          addEntries(findEntry(chunk, startCell), findEntry(chunk, endCell), groups);
        }
      }
      return;
    }
    if (keySums.length < targets.length) {
      keySums = new long[targets.length][Leaf.MAX_KEY_COUNT];
    }
    CellRuns runs = selection.getSource().runs;
    for (int position = 0; position < selection.runCount; position++) {
      int run = selection.runs[position];
      sumCells(runs.startCells[run], runs.endCells[run]);
      addKeySums(runs.startCells[run], groups);
    }
  }

  private boolean overlapsCells(int chunk, int start, int end) {
    return leaf.getStartCell(chunk) < end && leaf.getEndCell(chunk) > start;
  }

  /** Loads {@code chunk}, and returns the number of its entries before {@code cell}. */
  private int findEntry(int chunk, int cell) {
    if (loadedChunk != chunk) {
      leaf.loadEntries(chunk, entries, positions);
      loadedChunk = chunk;
    }
    if (cell <= leaf.getStartCell(chunk)) {
      return 0;
    }
    if (cell >= leaf.getEndCell(chunk)) {
      return entries.getRowCount();
    }
    int index = Arrays.binarySearch(positions, 0, entries.getRowCount(), cell << keyBits);
    return index >= 0 ? index : -1 - index;
  }

  private void addEntries(int start, int end, GroupTable groups) {
    int bits = keyBits;
    int keyMask = (1 << bits) - 1;
    long[] keysByIndex = batch.keysByIndex;
    long[] groupKeys = batch.groupKeys;
    int[] valueIndexes = batch.valueIndexes;
    int count = 0;
    if (hasAllKeys && !hasCellGaps) {
      count = end - start;
      for (int row = 0; row < count; row++) {
        int position = positions[start + row];
        groupKeys[row] = keysByIndex[position & keyMask] + cellTimes[position >>> bits];
      }
      batch.selectAllValues(count);
    } else {
      for (int entry = start; entry < end; entry++) {
        int position = positions[entry];
        long key = keysByIndex[position & keyMask];
        int time = cellTimes[position >>> bits];
        groupKeys[count] = key + time;
        valueIndexes[count] = entry - start;
        count += (int) (~(key | time) >>> (Long.SIZE - 1));
      }
    }
    readRowCount += end - start;
    for (int row = 0; hashPredicate != null && row < count; row++) {
      int position = positions[start + valueIndexes[row]];
      batch.hashes[row] = keyHashes[position & keyMask] + cellHashes[position >>> bits];
    }
    count = batch.findGroups(groups, count, hashPredicate);
    // The column of the groups to which the pending values belong, or -1.
    int pendingTarget = -1;
    for (int sum = 0; sum < targets.length && count > 0; sum++) {
      int column = Leaf.FIRST_SUM_COLUMN + sum;
      if (targets[sum] < 0 || entries.isZero(column)) {
        continue;
      }
      if (count * SPARSE_READ_DIVISOR < end - start && !entries.hasExceptions(column)) {
        batch.addValues(groups, targets[sum], entries, column, start);
      } else if (pendingTarget < 0) {
        entries.readLongs(column, start, end - start, pendingValues);
        pendingTarget = targets[sum];
      } else {
        entries.readLongs(column, start, end - start, values);
        batch.addValuePairs(groups, pendingTarget, pendingValues, targets[sum], values);
        pendingTarget = -1;
      }
    }
    if (pendingTarget >= 0) {
      batch.addValues(groups, pendingTarget, pendingValues);
    }
  }

  /** Adds the cells [start, end) to {@link #keySums}. */
  private void sumCells(int start, int end) {
    int firstWholeChunk = -1;
    int lastWholeChunk = -1;
    for (int chunk = startChunk; chunk < endChunk && leaf.getStartCell(chunk) < end; chunk++) {
      if (leaf.getStartCell(chunk) >= start
          && leaf.getEndCell(chunk) <= end
          && leaf.hasCheckpoint(chunk)) {
        firstWholeChunk = firstWholeChunk < 0 ? chunk : firstWholeChunk;
        lastWholeChunk = chunk;
      } else if (leaf.getEndCell(chunk) > start) {
        sumEntries(findEntry(chunk, start), findEntry(chunk, end));
      }
    }
    if (lastWholeChunk >= 0) {
      sumCheckpoint(lastWholeChunk, 1);
      if (firstWholeChunk > startChunk) {
        sumCheckpoint(firstWholeChunk - 1, -1);
      }
    }
  }

  private void sumEntries(int start, int end) {
    int keyMask = (1 << keyBits) - 1;
    readRowCount += end - start;
    for (int sum = 0; sum < targets.length && end > start; sum++) {
      if (targets[sum] >= 0 && !entries.isZero(Leaf.FIRST_SUM_COLUMN + sum)) {
        entries.readLongs(Leaf.FIRST_SUM_COLUMN + sum, start, end - start, values);
        long[] totals = keySums[sum];
        usedSumMask |= 1L << sum;
        for (int entry = start; entry < end; entry++) {
          totals[positions[entry] & keyMask] += values[entry - start];
        }
      }
    }
  }

  private void sumCheckpoint(int chunk, long sign) {
    leaf.loadCheckpoint(chunk, checkpoint);
    int keyCount = leaf.getKeyCount();
    readRowCount += keyCount;
    for (int sum = 0; sum < targets.length; sum++) {
      if (targets[sum] >= 0 && !checkpoint.isZero(sum)) {
        checkpoint.readLongs(sum, 0, keyCount, values);
        long[] totals = keySums[sum];
        usedSumMask |= 1L << sum;
        for (int key = 0; key < keyCount; key++) {
          totals[key] += sign * values[key];
        }
      }
    }
  }

  /** Moves {@link #keySums} to the groups of the time of {@code cell}. */
  private void addKeySums(int cell, GroupTable groups) {
    long[] counts = keySums[0];
    int[] indexes = selection.indexes;
    int time = cellTimes[cell];
    int count = 0;
    for (int position = 0; position < selection.count; position++) {
      int key = indexes[position];
      batch.groupKeys[count] = batch.keysByIndex[key] + time;
      batch.valueIndexes[count] = key;
      count += (int) (-counts[key] >>> (Long.SIZE - 1));
    }
    for (int row = 0; hashPredicate != null && row < count; row++) {
      batch.hashes[row] = keyHashes[batch.valueIndexes[row]] + cellHashes[cell];
    }
    var _ = batch.findGroups(groups, count, hashPredicate);
    for (; usedSumMask != 0; usedSumMask &= usedSumMask - 1) {
      int sum = Long.numberOfTrailingZeros(usedSumMask);
      batch.addValues(groups, targets[sum], keySums[sum]);
      Arrays.fill(keySums[sum], 0, leaf.getKeyCount(), 0);
    }
  }
}
