package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.segment.Columns;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums the rows of one time cell by key, in a reusable hash table. Not thread-safe. */
final class CellAggregator {
  private static final int BATCH_ROWS = Table.BLOCK_ROW_COUNT;

  /** The built-in measures in the order of their columns, from {@link Columns#COST}. */
  private static final List<Measure> BUILT_IN_MEASURES =
      List.of(
          Measure.COST_MICROS,
          Measure.REVENUE_MICROS,
          Measure.IMPRESSIONS,
          Measure.CLICKS,
          Measure.CONVERSIONS);

  // A group is its key, the tuple codes of its first row in pairs, and its sums: 64 bytes without
  // declared measures.
  private static final int FIRST_CODE_WORD = 1;
  private static final int FIRST_SUM_WORD = FIRST_CODE_WORD + DimensionGroup.COUNT / 2;

  /** From this many groups, the table exceeds a core's cache. */
  private static final int MIN_PREFETCHED_GROUPS = 1 << 14;

  private final List<Measure> measures;
  private final int groupWordCount;

  /** The word of each type's count in a group, or -1. */
  private final int[] countWordsByType = new int[EventType.MAX_COUNT];

  private final int[][] batchCodes = new int[DimensionGroup.COUNT][BATCH_ROWS];
  private final int[] batchInts = new int[BATCH_ROWS];
  private final long[] batchLongs = new long[BATCH_ROWS];
  private final int[] batchGroups = new int[BATCH_ROWS];

  /** Each used slot holds a group's number plus 1. Only the first 2^slotBits are in use. */
  private int[] slots = new int[0];

  private int slotBits;
  private long[] groups = new long[0];

  private int groupCount;
  private long maxGroupCount;
  private @Nullable GroupingKey groupingKey;

  CellAggregator(List<Measure> declaredMeasures) {
    measures = Stream.concat(BUILT_IN_MEASURES.stream(), declaredMeasures.stream()).toList();
    groupWordCount = FIRST_SUM_WORD + measures.size();
    Arrays.fill(countWordsByType, -1);
    for (int index = 0; index < measures.size(); index++) {
      if (measures.get(index).isCount()) {
        countWordsByType[measures.get(index).getTypeCode()] = FIRST_SUM_WORD + index;
      }
    }
  }

  void startCell(GroupingKey key, long maxCellGroupCount) {
    int expectedGroupCount = key == groupingKey ? groupCount : 0;
    Arrays.fill(groups, 0, groupCount * groupWordCount, 0);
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
        scan.readTupleCodes(
            buffers, group, start, count, batchCodes[GroupingKey.getCodeIndex(group)]);
      }
      key.computeKeys(batchCodes, count, batchInts, batchLongs);
      assignGroups(count);
      for (int index = 0; index < measures.size(); index++) {
        Measure measure = measures.get(index);
        if ((scan.isRollup() || !measure.isCount())
            && scan.readMeasure(buffers, measure, start, count, batchLongs) > 0) {
          addValues(index, count);
        }
      }
      if (!scan.isRollup()) {
        scan.readTypeCodes(buffers, start, count, batchInts);
        addCounts(count);
      }
    }
    return groupCount <= maxGroupCount;
  }

  /**
   * Appends one row per group to table. Rows get adTupleCode unless the key has an AD dimension.
   */
  void writeGroups(long cellStartMs, int adTupleCode, TableWriter table) throws IOException {
    List<DimensionGroup> keyGroups = Objects.requireNonNull(groupingKey).getGroups();
    DimensionGroup declared = groupingKey.getDeclaredGroup();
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
        copyCodes(group, firstGroup, count, column, start);
      }
      if (declared != null) {
        copyCodes(declared, firstGroup, count, table.getColumn(Columns.ROLLUP_COLUMN_COUNT), start);
      }
      for (int measure = 0; measure < measures.size(); measure++) {
        int shift = declared != null && measure >= BUILT_IN_MEASURES.size() ? 1 : 0;
        long[] column = table.getColumn(Columns.COST + measure + shift);
        for (int index = 0; index < count; index++) {
          column[start + index] =
              groups[(firstGroup + index) * groupWordCount + FIRST_SUM_WORD + measure];
        }
      }
      table.commitRows(count);
      firstGroup += count;
    }
  }

  private void copyCodes(
      DimensionGroup group, int firstGroup, int count, long[] column, int start) {
    int codeIndex = GroupingKey.getCodeIndex(group);
    for (int index = 0; index < count; index++) {
      column[start + index] =
          (int)
              (groups[(firstGroup + index) * groupWordCount + FIRST_CODE_WORD + codeIndex / 2]
                  >>> (codeIndex % 2 * Integer.SIZE));
    }
  }

  /** Returns a group's key. Groups are numbered in the order of their first rows. */
  private long getKey(int group) {
    return groups[group * groupWordCount];
  }

  private void assignGroups(int count) {
    if (3L * (groupCount + count) > 1L << slotBits) {
      resizeTable(groupCount + count);
    }
    if (groupCount >= MIN_PREFETCHED_GROUPS) {
      prefetchGroups(count);
    }
    for (int row = 0; row < count; row++) {
      int slot = findSlot(batchLongs[row]);
      if (slots[slot] == 0) {
        int start = groupCount * groupWordCount;
        groups[start] = batchLongs[row];
        groups[start + FIRST_CODE_WORD] =
            ((long) batchCodes[1][row] << Integer.SIZE) | batchCodes[0][row];
        groups[start + FIRST_CODE_WORD + 1] =
            ((long) batchCodes[3][row] << Integer.SIZE) | batchCodes[2][row];
        slots[slot] = ++groupCount;
      }
      batchGroups[row] = slots[slot] - 1;
    }
  }

  /** Loads each row's first slot and its group, with overlapping cache misses. */
  private void prefetchGroups(int count) {
    for (int row = 0; row < count; row++) {
      batchGroups[row] = slots[getFirstSlot(batchLongs[row])];
    }
    for (int row = 0; row < count; row++) {
      batchGroups[row] = (int) getKey(Math.max(0, batchGroups[row] - 1));
    }
  }

  private int getFirstSlot(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - slotBits));
  }

  private int findSlot(long key) {
    int slot = getFirstSlot(key);
    while (slots[slot] != 0 && getKey(slots[slot] - 1) != key) {
      slot = (slot + 1) & ((1 << slotBits) - 1);
    }
    return slot;
  }

  private void addValues(int measure, int count) {
    for (int row = 0; row < count; row++) {
      addToSum(batchGroups[row] * groupWordCount + FIRST_SUM_WORD + measure, batchLongs[row]);
    }
  }

  private void addCounts(int count) {
    for (int row = 0; row < count; row++) {
      groups[
          batchGroups[row] * groupWordCount
              + Objects.checkIndex(countWordsByType[batchInts[row]], groupWordCount)]++;
    }
  }

  private void addToSum(int position, long value) {
    groups[position] = Math.addExact(groups[position], value);
  }

  /** Rebuilds the slots so that requiredGroupCount groups fill at most a third of them. */
  private void resizeTable(int requiredGroupCount) {
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(3 * requiredGroupCount + 1);
    int slotCount = 1 << slotBits;
    if (slots.length < slotCount) {
      slots = new int[slotCount];
      groups = Arrays.copyOf(groups, Math.max(groups.length, slotCount / 3 * groupWordCount));
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    for (int group = 0; group < groupCount; group++) {
      slots[findSlot(getKey(group))] = group + 1;
    }
  }
}
