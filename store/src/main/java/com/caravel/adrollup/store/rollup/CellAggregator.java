package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.segment.Columns;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sums the rows of one time cell by key, in a reusable hash table. Not thread-safe. */
final class CellAggregator {
  private static final int BATCH_ROWS = Table.BLOCK_ROW_COUNT;

  /** The measures in the order of their columns, from {@link Columns#COST}. */
  private static final List<Measure> MEASURES =
      List.of(
          Measure.COST_MICROS,
          Measure.REVENUE_MICROS,
          Measure.IMPRESSIONS,
          Measure.CLICKS,
          Measure.CONVERSIONS);

  private static final int MEASURE_COUNT = Columns.ROLLUP_COLUMN_COUNT - Columns.COST;
  private static final int AMOUNT_COUNT = Columns.FIRST_COUNT - Columns.COST;

  private final int[][] batchCodes = new int[DimensionGroup.COUNT][BATCH_ROWS];
  private final int[] batchInts = new int[BATCH_ROWS];
  private final long[] batchLongs = new long[BATCH_ROWS];
  private final int[] batchGroups = new int[BATCH_ROWS];

  /** Each used slot holds a group's number plus 1. Only the first 2^slotBits are in use. */
  private int[] slots = new int[0];

  private int slotBits;
  private long[] keys = new long[0];
  private long[] sums = new long[0];

  /** The tuple codes of each group's first row. */
  private int[] tupleCodes = new int[0];

  private int groupCount;
  private long maxGroupCount;
  private @Nullable GroupingKey groupingKey;

  void startCell(GroupingKey key, long maxCellGroupCount) {
    int expectedGroupCount = key == groupingKey ? groupCount : 0;
    Arrays.fill(sums, 0, groupCount * MEASURE_COUNT, 0);
    groupingKey = key;
    maxGroupCount = maxCellGroupCount;
    groupCount = 0;
    resizeTable(expectedGroupCount);
  }

  /**
   * Adds the rows [startRow, endRow) of scan to the cell.
   *
   * @return false if the cell has exceeded its group limit
   * @throws ArithmeticException if a sum overflows
   */
  boolean addRows(ReadBuffers buffers, Scan scan, int startRow, int endRow) {
    GroupingKey key = Objects.requireNonNull(groupingKey);
    for (int start = startRow; start < endRow && groupCount <= maxGroupCount; start += BATCH_ROWS) {
      int count = Math.min(BATCH_ROWS, endRow - start);
      for (DimensionGroup group : key.getGroups()) {
        scan.readTupleCodes(buffers, group, start, count, batchCodes[group.getIndex()]);
      }
      key.computeKeys(batchCodes, count, batchInts, batchLongs);
      assignGroups(count);
      for (int measure = scan.isRollup() ? 0 : 1;
          measure < (scan.isRollup() ? MEASURE_COUNT : AMOUNT_COUNT);
          measure++) {
        if (scan.readMeasure(buffers, MEASURES.get(measure), start, count, batchLongs) > 0) {
          addValues(measure, count);
        }
      }
      if (!scan.isRollup()) {
        scan.readMeasure(buffers, Measure.COST_MICROS, start, count, batchLongs);
        scan.readTypeCodes(buffers, start, count, batchInts);
        addCostsAndCounts(count);
      }
    }
    return groupCount <= maxGroupCount;
  }

  /**
   * Appends one row per group to table. Rows get adTupleCode unless the key has an AD dimension.
   */
  void writeGroups(long cellStartMs, int adTupleCode, TableWriter table) throws IOException {
    List<DimensionGroup> keyGroups = Objects.requireNonNull(groupingKey).getGroups();
    for (int firstGroup = 0; firstGroup < groupCount; ) {
      int start = table.getPendingRowCount();
      int count = Math.min(groupCount - firstGroup, table.getFreeRowCount());
      Arrays.fill(table.getColumn(Columns.TIME), start, start + count, cellStartMs);
      for (DimensionGroup group : DimensionGroup.ALL) {
        int groupIndex = group.getIndex();
        long[] column = table.getColumn(Columns.FIRST_CODE + groupIndex);
        if (!keyGroups.contains(group)) {
          Arrays.fill(column, start, start + count, group == DimensionGroup.AD ? adTupleCode : 0);
          continue;
        }
        for (int index = 0; index < count; index++) {
          column[start + index] =
              tupleCodes[(firstGroup + index) * DimensionGroup.COUNT + groupIndex];
        }
      }
      for (int measure = 0; measure < MEASURE_COUNT; measure++) {
        long[] column = table.getColumn(Columns.COST + measure);
        for (int index = 0; index < count; index++) {
          column[start + index] = sums[(firstGroup + index) * MEASURE_COUNT + measure];
        }
      }
      table.commitRows(count);
      firstGroup += count;
    }
  }

  private void assignGroups(int count) {
    if (3L * (groupCount + count) > 1L << slotBits) {
      resizeTable(groupCount + count);
    }
    for (int row = 0; row < count; row++) {
      int slot = findSlot(batchLongs[row]);
      if (slots[slot] == 0) {
        keys[groupCount] = batchLongs[row];
        for (int groupIndex = 0; groupIndex < DimensionGroup.COUNT; groupIndex++) {
          tupleCodes[groupCount * DimensionGroup.COUNT + groupIndex] = batchCodes[groupIndex][row];
        }
        slots[slot] = ++groupCount;
      }
      batchGroups[row] = slots[slot] - 1;
    }
  }

  private int findSlot(long key) {
    int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - slotBits));
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & ((1 << slotBits) - 1);
    }
    return slot;
  }

  private void addValues(int measure, int count) {
    for (int row = 0; row < count; row++) {
      if (batchLongs[row] != 0) {
        int position = batchGroups[row] * MEASURE_COUNT + measure;
        sums[position] = Math.addExact(sums[position], batchLongs[row]);
      }
    }
  }

  private void addCostsAndCounts(int count) {
    for (int row = 0; row < count; row++) {
      int position = batchGroups[row] * MEASURE_COUNT;
      sums[position] = Math.addExact(sums[position], batchLongs[row]);
      sums[position + AMOUNT_COUNT + batchInts[row]]++;
    }
  }

  /** Rebuilds the slots so that requiredGroupCount groups fill at most a third of them. */
  private void resizeTable(int requiredGroupCount) {
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(3 * requiredGroupCount + 1);
    int slotCount = 1 << slotBits;
    if (slots.length < slotCount) {
      slots = new int[slotCount];
      keys = Arrays.copyOf(keys, slotCount / 3);
      sums = Arrays.copyOf(sums, keys.length * MEASURE_COUNT);
      tupleCodes = Arrays.copyOf(tupleCodes, keys.length * DimensionGroup.COUNT);
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    for (int group = 0; group < groupCount; group++) {
      slots[findSlot(keys[group])] = group + 1;
    }
  }
}
