package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TimeGrid;
import java.util.Arrays;

/** Sums the entries of a leaf by key, and checks them against its checkpoints. Not thread-safe. */
final class LeafTotals {
  final Leaf leaf = new Leaf();

  /** By type index and key, the total of each sum times {@link Fingerprints#hashSlot}. */
  final long[][] fingerprints;

  /** By key, the same over all types, with the cells of {@link #dailyCells}. */
  final long[] dailyFingerprints = new long[Leaf.MAX_KEY_COUNT];

  /** By sum and key, the total over all types. */
  final long[][] totals;

  private final TableFile table;

  /** By cell, that of its daily entry. It is empty without a daily grid. */
  private int[] dailyCells = {};

  private final Block block = new Block();
  private final int[] positions = new int[Leaf.MAX_CHUNK_ENTRY_COUNT];
  private final long[] values = new long[Leaf.MAX_CHUNK_ENTRY_COUNT];

  /** By sum and key, the total of the current type so far. */
  private final long[][] cumulativeSums;

  LeafTotals(TableFile table) {
    this.table = table;
    fingerprints = new long[table.getMetadata().types().size()][Leaf.MAX_KEY_COUNT];
    totals = new long[table.getMetadata().sums().size()][Leaf.MAX_KEY_COUNT];
    cumulativeSums = new long[totals.length][Leaf.MAX_KEY_COUNT];
  }

  /** Makes later leaves also compute their {@link #dailyFingerprints}, if grid is daily. */
  void setDailyGrid(TimeGrid grid) {
    dailyCells = new int[grid.isDaily() ? table.getSpec().countCells() : 0];
    Arrays.setAll(dailyCells, cell -> grid.findEntryCell(table.getSpec(), cell));
  }

  /** Reads a leaf, and returns false if its chunks contradict each other. */
  boolean sumLeaf(long keysOffset) {
    leaf.loadLeaf(table, keysOffset);
    clearColumns(fingerprints);
    Arrays.fill(dailyFingerprints, 0, leaf.getKeyCount(), 0);
    clearColumns(totals);
    boolean isConsistent = true;
    for (int chunk = 0; chunk < leaf.getChunkCount(); chunk++) {
      if (chunk == 0 || leaf.getTypeIndex(chunk - 1) != leaf.getTypeIndex(chunk)) {
        clearColumns(cumulativeSums);
      }
      isConsistent &= addChunk(chunk) && (!leaf.hasCheckpoint(chunk) || matchesCheckpoint(chunk));
    }
    return isConsistent;
  }

  private boolean addChunk(int chunk) {
    int typeIndex = leaf.getTypeIndex(chunk);
    int keyBits = Leaf.getKeyBits(leaf.getKeyCount());
    leaf.loadEntries(chunk, block, positions);
    int entryCount = block.getRowCount();
    int typeCode = table.getMetadata().types().get(typeIndex).getCode();
    int firstCell = InputRows.findCell(table.getSpec().fromMs());
    for (int sum = 0; sum < totals.length; sum++) {
      if (block.isZero(Leaf.FIRST_SUM_COLUMN + sum)) {
        continue;
      }
      block.readLongs(Leaf.FIRST_SUM_COLUMN + sum, 0, entryCount, values);
      // A coarse sum depends on how the input was grouped.
      StoredSum stored = table.getMetadata().sums().get(sum);
      long weight = stored.coarse() ? 0 : 1;
      for (int entry = 0; entry < entryCount; entry++) {
        int key = positions[entry] & ((1 << keyBits) - 1);
        cumulativeSums[sum][key] += values[entry];
        totals[sum][key] += values[entry];
        fingerprints[typeIndex][key] +=
            weight
                * values[entry]
                * Fingerprints.hashSlot(
                    typeCode, firstCell + (positions[entry] >>> keyBits), stored.number());
      }
      for (int entry = 0; dailyCells.length > 0 && entry < entryCount; entry++) {
        int cell = dailyCells[Math.min(dailyCells.length - 1, positions[entry] >>> keyBits)];
        dailyFingerprints[positions[entry] & ((1 << keyBits) - 1)] +=
            weight
                * values[entry]
                * Fingerprints.hashSlot(typeCode, firstCell + cell, stored.number());
      }
    }
    return positions[entryCount - 1] >>> keyBits < leaf.getEndCell(chunk);
  }

  private boolean matchesCheckpoint(int chunk) {
    leaf.loadCheckpoint(chunk, block);
    int keyCount = leaf.getKeyCount();
    boolean matches = true;
    for (int sum = 0; sum < totals.length; sum++) {
      block.readLongs(sum, 0, keyCount, values);
      matches &= Arrays.equals(values, 0, keyCount, cumulativeSums[sum], 0, keyCount);
    }
    return matches;
  }

  private void clearColumns(long[][] columns) {
    for (long[] column : columns) {
      Arrays.fill(column, 0, leaf.getKeyCount(), 0);
    }
  }
}
