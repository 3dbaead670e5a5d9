package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.Leaf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums rows by key, type and cell, and writes them as the leaves of a rollup. Not thread-safe. */
final class RollupWriter {
  private final RowLayout layout;
  private final BuildLimits limits;

  private final LeafWriter leafWriter;
  private final TileKeys keys;
  private final TileCutter.Buffers cutBuffers;
  private final List<long[]> indexRows = new ArrayList<>();

  /** The sums of one leaf and slot, key by key, and the keys that have some. */
  private final long[] sums;

  private final long[] usedKeys = new long[Leaf.MAX_KEY_COUNT / Long.SIZE];
  private final long[][] leafCodes;

  /** For {@link #heavyKeys}, the sums and the entry count of each key of the current leaf. */
  private final long[] keyTotals;

  private final int[] keyEntryCounts = new int[Leaf.MAX_KEY_COUNT];
  private @Nullable HeavyKeys heavyKeys;
  private long keyCount;
  private long entryCount;

  RollupWriter(RowLayout layout, BuildLimits limits, BlockWriter writer) {
    this.layout = layout;
    this.limits = limits;

    leafWriter = new LeafWriter(writer, layout.typeCount, layout.sumCount);
    keys = new TileKeys(layout.keyWordCount);
    cutBuffers = new TileCutter.Buffers(layout);
    sums = new long[Leaf.MAX_KEY_COUNT * layout.sumCount];
    keyTotals = new long[sums.length];
    leafCodes = new long[layout.axes.size()][Leaf.MAX_KEY_COUNT];
  }

  /** Some leaves of a rollup, each with its row of the {@link LeafIndex}. */
  record Leaves(List<long[]> indexRows, long keyCount, long entryCount) {}

  /**
   * Writes the leaves of {@code rows}, which it divides by the cuts from {@code firstLevel} on.
   * Afterwards the first rows are their entries. {@code spare} has the same length, and is
   * overwritten.
   *
   * @param newHeavyKeys is offered all keys
   */
  Leaves writeLeaves(
      TileCutter cutter, int firstLevel, Rows rows, Rows spare, @Nullable HeavyKeys newHeavyKeys)
      throws IOException {
    heavyKeys = newHeavyKeys;
    indexRows.clear();
    keyCount = 0;
    entryCount = 0;
    cutter.cutRows(
        rows,
        spare,
        firstLevel,
        cutBuffers,
        (tile, tileSpare) -> writeTile(cutter, tile, tileSpare, rows));
    return new Leaves(List.copyOf(indexRows), keyCount, entryCount);
  }

  /** An entry replaces at least one row, so {@code output} never overtakes the unread rows. */
  private void writeTile(TileCutter cutter, Rows tile, Rows spare, Rows output) throws IOException {
    int slotWord = layout.keyWordCount;
    keys.clearKeys((int) Math.min(tile.count(), limits.tileKeyCount()));
    for (long row = 0; row < tile.count(); row++) {
      long id = keys.internKey(tile, row);
      tile.setWord(row, slotWord, (id << Integer.SIZE) | (int) tile.getWord(row, slotWord));
    }
    int[] sortedIds = cutter.sortKeys(keys);
    int leafSize = Math.ceilDiv(keys.size(), Math.ceilDiv(keys.size(), limits.leafKeyCount()));
    long[] slotEnds = sortRows(tile, spare, sortedIds, leafSize);
    long start = 0;
    int bucket = 0;
    for (int firstRank = 0; firstRank < sortedIds.length; firstRank += leafSize) {
      int[] ids =
          Arrays.copyOfRange(
              sortedIds, firstRank, Math.min(sortedIds.length, firstRank + leafSize));
      leafWriter.startLeaf(ids.length);
      for (int typeIndex = 0; typeIndex < layout.typeCount; typeIndex++) {
        for (int cell = 0; cell < layout.cellCount; cell++) {
          long end = slotEnds[bucket++];
          if (end > start) {
            addRows(spare, start, end);
            writeEntries(typeIndex, cell, ids, output);
          }
          start = end;
        }
        leafWriter.finishSeries(typeIndex);
      }
      finishLeaf(ids);
    }
  }

  /**
   * Copies the rows to {@code target} in order of leaf and slot, with the key's index within its
   * leaf in place of the slot. Returns the end of each leaf's each slot.
   */
  private long[] sortRows(Rows tile, Rows target, int[] sortedIds, int leafSize) {
    int slotWord = layout.keyWordCount;
    int slotCount = layout.typeCount * layout.cellCount;
    int[] firstBuckets = new int[sortedIds.length];
    int[] keyIndexes = new int[sortedIds.length];
    for (int rank = 0; rank < sortedIds.length; rank++) {
      firstBuckets[sortedIds[rank]] = rank / leafSize * slotCount;
      keyIndexes[sortedIds[rank]] = rank % leafSize;
    }
    long[] cursors = new long[Math.ceilDiv(sortedIds.length, leafSize) * slotCount + 1];
    for (long row = 0; row < tile.count(); row++) {
      long word = tile.getWord(row, slotWord);
      cursors[1 + firstBuckets[(int) (word >>> Integer.SIZE)] + (int) word]++;
    }
    for (int bucket = 1; bucket < cursors.length; bucket++) {
      cursors[bucket] += cursors[bucket - 1];
    }
    for (long row = 0; row < tile.count(); row++) {
      long word = tile.getWord(row, slotWord);
      int id = (int) (word >>> Integer.SIZE);
      long targetRow = cursors[firstBuckets[id] + (int) word]++;
      target.setWord(targetRow, slotWord, keyIndexes[id]);
      tile.copySums(row, slotWord + 1, target, targetRow);
    }
    return cursors;
  }

  private void addRows(Rows rows, long start, long end) {
    for (long row = start; row < end; row++) {
      int key = (int) rows.getWord(row, layout.keyWordCount);
      usedKeys[key / Long.SIZE] |= 1L << key;
      for (int sum = 0; sum < layout.sumCount; sum++) {
        sums[key * layout.sumCount + sum] += rows.getWord(row, layout.keyWordCount + 1 + sum);
      }
    }
  }

  private void writeEntries(int typeIndex, int cell, int[] ids, Rows output) throws IOException {
    for (int index = 0; index < usedKeys.length; index++) {
      for (; usedKeys[index] != 0; usedKeys[index] &= usedKeys[index] - 1) {
        int key = index * Long.SIZE + Long.numberOfTrailingZeros(usedKeys[index]);
        int offset = key * layout.sumCount;
        leafWriter.addEntry(typeIndex, cell, key, sums, offset);
        for (int word = 0; word < layout.keyWordCount; word++) {
          output.setWord(entryCount, word, keys.getWord(ids[key], word));
        }
        output.setWord(entryCount, layout.keyWordCount, (long) typeIndex * layout.cellCount + cell);
        for (int sum = 0; sum < layout.sumCount; sum++) {
          output.setWord(entryCount, layout.keyWordCount + 1 + sum, sums[offset + sum]);
          keyTotals[offset + sum] += sums[offset + sum];
          sums[offset + sum] = 0;
        }
        keyEntryCounts[key]++;
        entryCount++;
      }
    }
  }

  private void finishLeaf(int[] ids) throws IOException {
    for (int axis = 0; axis < leafCodes.length; axis++) {
      for (int key = 0; key < ids.length; key++) {
        leafCodes[axis][key] = layout.getCode(keys.getWord(ids[key], layout.getWord(axis)), axis);
      }
    }
    indexRows.add(leafWriter.finishLeaf(leafCodes));
    keyCount += ids.length;
    if (heavyKeys != null) {
      heavyKeys.offerKeys(keys, ids, keyTotals, layout.sumCount, keyEntryCounts);
    }
    Arrays.fill(keyTotals, 0, ids.length * layout.sumCount, 0);
    Arrays.fill(keyEntryCounts, 0, ids.length, 0);
  }
}
