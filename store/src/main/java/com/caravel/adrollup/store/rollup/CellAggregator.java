package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.row.KeySorter;
import com.caravel.adrollup.store.segment.Columns;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums the rows of one time cell by key, in a reusable hash table. The slots hold the sums that
 * almost every row changes, so such a row costs at most one cache miss. Not thread-safe.
 */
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

  /** A group is its key, its sums, and the tuple codes of its first row in pairs: 64 bytes. */
  private static final int GROUP_WORDS = 1 + MEASURE_COUNT + DimensionGroup.COUNT / 2;

  private static final int FIRST_SUM_WORD = 1;
  private static final int FIRST_CODE_WORD = FIRST_SUM_WORD + MEASURE_COUNT;

  private static final int REVENUE_WORD = FIRST_SUM_WORD + 1;
  private static final int FIRST_COUNT_WORD = FIRST_SUM_WORD + AMOUNT_COUNT;

  /**
   * A slot is the complement of a key, the offset of its group, and the cost and impressions that
   * the group still lacks. An unused slot is all zeros.
   */
  private static final int SLOT_WORDS = 4;

  private static final int SLOT_GROUP_WORD = 1;
  private static final int SLOT_COST_WORD = 2;
  private static final int SLOT_IMPRESSIONS_WORD = 3;

  /** From this many groups, the used slots exceed a core's cache. */
  private static final int MIN_PREFETCHED_GROUPS = 1 << 13;

  private final int[][] batchCodes = new int[DimensionGroup.COUNT][BATCH_ROWS];
  private final int[] batchInts = new int[BATCH_ROWS];
  private final long[] batchLongs = new long[BATCH_ROWS];
  private final long[] batchCosts = new long[BATCH_ROWS];
  private final int[] batchSlots = new int[BATCH_ROWS];

  /** Only the first 2^slotBits slots are in use. If slotBits is 0, groups has the whole sums. */
  private long[] slots = new long[0];

  /** The offset of each group's slot. */
  private int[] groupSlots = new int[0];

  private int expectedGroupCount;
  private int slotBits;
  private long[] groups = new long[0];
  private long[] spareGroups = new long[0];
  private int groupCount;
  private long maxGroupCount;
  private @Nullable GroupingKey groupingKey;

  void startCell(GroupingKey key, long maxCellGroupCount) {
    expectedGroupCount = key == groupingKey ? groupCount : 0;
    for (int group = 0; slotBits > 0 && group < groupCount; group++) {
      clearSlot(groupSlots[group]);
    }
    slotBits = 0;
    groupingKey = key;
    maxGroupCount = maxCellGroupCount;
    groupCount = 0;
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
      scan.readMeasure(buffers, Measure.COST_MICROS, start, count, batchCosts);
      prepareSlots(count);
      addCosts(count);
      if (scan.isRollup()) {
        addRollupMeasures(buffers, scan, start, count);
      } else {
        scan.readMeasure(buffers, Measure.REVENUE_MICROS, start, count, batchLongs);
        scan.readTypeCodes(buffers, start, count, batchInts);
        addEvents(count);
      }
    }
    return groupCount <= maxGroupCount;
  }

  /**
   * Appends one row per group to table. Rows get adTupleCode unless the key has an AD dimension.
   *
   * @throws ArithmeticException if a sum overflows
   */
  void writeGroups(long cellStartMs, int adTupleCode, TableWriter table) throws IOException {
    drainSlots();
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
              (int)
                  (groups[(firstGroup + index) * GROUP_WORDS + FIRST_CODE_WORD + groupIndex / 2]
                      >>> (groupIndex % 2 * Integer.SIZE));
        }
      }
      for (int measure = 0; measure < MEASURE_COUNT; measure++) {
        long[] column = table.getColumn(Columns.COST + measure);
        for (int index = 0; index < count; index++) {
          column[start + index] =
              groups[(firstGroup + index) * GROUP_WORDS + FIRST_SUM_WORD + measure];
        }
      }
      table.commitRows(count);
      firstGroup += count;
    }
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns a group's key. Groups are numbered in the order of their first rows. */
  long getKey(int group) {
    return groups[group * GROUP_WORDS];
  }

  /** Renumbers the groups by ascending key. No rows may be added to the cell afterwards. */
  void sortGroups() {
    drainSlots();
    long[] keys = new long[groupCount];
    int[] order = new int[groupCount];
    for (int group = 0; group < groupCount; group++) {
      keys[group] = getKey(group);
      order[group] = group;
    }
    KeySorter.sortRows(keys, order, 0, groupCount);
    if (spareGroups.length < groupCount * GROUP_WORDS) {
      spareGroups = new long[groupCount * GROUP_WORDS + groupCount];
    }
    for (int start = 0; start < groupCount; start += BATCH_ROWS) {
      gatherGroups(order, start, Math.min(groupCount, start + BATCH_ROWS));
    }
    System.arraycopy(spareGroups, 0, groups, 0, groupCount * GROUP_WORDS);
  }

  /**
   * Copies the groups order[start, end) to spareGroups. The first loop overlaps the cache misses.
   */
  private void gatherGroups(int[] order, int start, int end) {
    for (int index = start; index < end; index++) {
      batchLongs[index - start] =
          getKey(order[index]) ^ groups[(order[index] + 1) * GROUP_WORDS - 1];
    }
    for (int index = start; index < end; index++) {
      System.arraycopy(
          groups, order[index] * GROUP_WORDS, spareGroups, index * GROUP_WORDS, GROUP_WORDS);
    }
  }

  /**
   * Adds a group of source to the last group if their keys are equal, and else appends it. A cell
   * takes either groups or rows.
   *
   * @return false, with nothing changed, if the cell would exceed its group limit
   */
  boolean appendGroup(CellAggregator source, int sourceGroup) {
    source.drainSlots();
    int end = groupCount * GROUP_WORDS;
    int sourceStart = sourceGroup * GROUP_WORDS;
    if (groupCount > 0 && getKey(groupCount - 1) == source.getKey(sourceGroup)) {
      for (int word = FIRST_SUM_WORD; word < FIRST_CODE_WORD; word++) {
        addToSum(end - GROUP_WORDS + word, source.groups[sourceStart + word]);
      }
      return true;
    }
    if (groupCount == maxGroupCount) {
      return false;
    }
    reserveGroups(1);
    System.arraycopy(source.groups, sourceStart, groups, end, GROUP_WORDS);
    groupCount++;
    return true;
  }

  /** Makes room for count more groups, and loads the rows' slots with overlapping cache misses. */
  private void prepareSlots(int count) {
    reserveGroups(count);
    if (2L * (groupCount + count) > 1L << slotBits) {
      resizeTable(Math.max(expectedGroupCount, groupCount + count));
    }
    if (groupCount >= MIN_PREFETCHED_GROUPS) {
      for (int row = 0; row < count; row++) {
        batchSlots[row] = (int) slots[getFirstSlot(batchLongs[row])];
      }
    }
  }

  /** Sets batchSlots from the keys in batchLongs, and adds batchCosts. */
  private void addCosts(int count) {
    long[] table = slots;
    for (int row = 0; row < count; row++) {
      long key = batchLongs[row];
      int slot = getFirstSlot(key);
      if (table[slot] != ~key) {
        slot = findOrAddGroup(key, row);
      }
      table[slot + SLOT_COST_WORD] = Math.addExact(table[slot + SLOT_COST_WORD], batchCosts[row]);
      batchSlots[row] = slot;
    }
  }

  private int findOrAddGroup(long key, int row) {
    int slot = findSlot(key);
    if (slots[slot] == 0) {
      int start = groupCount * GROUP_WORDS;
      groups[start] = key;
      for (int word = FIRST_SUM_WORD; word < FIRST_CODE_WORD; word++) {
        groups[start + word] = 0;
      }
      groups[start + FIRST_CODE_WORD] =
          ((long) batchCodes[1][row] << Integer.SIZE) | batchCodes[0][row];
      groups[start + FIRST_CODE_WORD + 1] =
          ((long) batchCodes[3][row] << Integer.SIZE) | batchCodes[2][row];
      assignSlot(slot, groupCount++);
    }
    return slot;
  }

  /** Adds the type codes in batchInts and the revenues in batchLongs. */
  private void addEvents(int count) {
    int impressionCode = EventType.IMPRESSION.getCode();
    for (int row = 0; row < count; row++) {
      if (((batchInts[row] ^ impressionCode) | batchLongs[row]) == 0) {
        slots[batchSlots[row] + SLOT_IMPRESSIONS_WORD]++;
      } else {
        int start = (int) slots[batchSlots[row] + SLOT_GROUP_WORD];
        addToSum(start + REVENUE_WORD, batchLongs[row]);
        groups[start + FIRST_COUNT_WORD + batchInts[row]]++;
      }
    }
  }

  /** Adds all measures but the cost. */
  private void addRollupMeasures(ReadBuffers buffers, Scan scan, int startRow, int count) {
    for (int index = 1; index < MEASURE_COUNT; index++) {
      Measure measure = MEASURES.get(index);
      if (scan.readMeasure(buffers, measure, startRow, count, batchLongs) == 0) {
        continue;
      }
      if (measure == Measure.IMPRESSIONS) {
        addImpressions(count);
      } else {
        addNonZeroValues(FIRST_SUM_WORD + index, count);
      }
    }
  }

  private void addImpressions(int count) {
    for (int row = 0; row < count; row++) {
      slots[batchSlots[row] + SLOT_IMPRESSIONS_WORD] += batchLongs[row];
    }
  }

  private void addNonZeroValues(int word, int count) {
    int selectedCount = 0;
    for (int row = 0; row < count; row++) {
      batchInts[selectedCount] = row;
      selectedCount += Long.signum(batchLongs[row]) & 1;
    }
    for (int index = 0; index < selectedCount; index++) {
      int row = batchInts[index];
      addToSum((int) slots[batchSlots[row] + SLOT_GROUP_WORD] + word, batchLongs[row]);
    }
  }

  private void addToSum(int position, long value) {
    groups[position] = Math.addExact(groups[position], value);
  }

  private int getFirstSlot(long key) {
    return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - slotBits)) * SLOT_WORDS;
  }

  private int findSlot(long key) {
    int slot = getFirstSlot(key);
    while (slots[slot] != 0 && slots[slot] != ~key) {
      slot = (slot + SLOT_WORDS) & ((SLOT_WORDS << slotBits) - 1);
    }
    return slot;
  }

  private void assignSlot(int slot, int group) {
    slots[slot] = ~getKey(group);
    slots[slot + SLOT_GROUP_WORD] = (long) group * GROUP_WORDS;
    groupSlots[group] = slot;
  }

  private void clearSlot(int slot) {
    for (int word = 0; word < SLOT_WORDS; word++) {
      slots[slot + word] = 0;
    }
  }

  /** Moves the sums of all slots to their groups, and leaves the slots unused. */
  private void drainSlots() {
    if (slotBits == 0) {
      return;
    }
    for (int group = 0; group < groupCount; group++) {
      int slot = groupSlots[group];
      addToSum(group * GROUP_WORDS + FIRST_SUM_WORD, slots[slot + SLOT_COST_WORD]);
      groups[group * GROUP_WORDS + FIRST_COUNT_WORD] += slots[slot + SLOT_IMPRESSIONS_WORD];
      clearSlot(slot);
    }
    slotBits = 0;
  }

  /**
   * Rebuilds the slots so that requiredGroupCount groups fill at most half of them. It leaves room
   * for twice as many groups, if the cell may have that many.
   */
  private void resizeTable(int requiredGroupCount) {
    drainSlots();
    int capacity = Math.clamp(maxGroupCount, requiredGroupCount, 2 * requiredGroupCount);
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(2 * capacity - 1);
    if (slots.length < SLOT_WORDS << slotBits) {
      slots = new long[SLOT_WORDS << slotBits];
      groupSlots = new int[1 << (slotBits - 1)];
    }
    for (int group = 0; group < groupCount; group++) {
      assignSlot(findSlot(getKey(group)), group);
    }
  }

  private void reserveGroups(int count) {
    int wordCount = (groupCount + count) * GROUP_WORDS;
    if (groups.length < wordCount) {
      groups = Arrays.copyOf(groups, wordCount + wordCount / 2);
    }
  }
}
