package com.caravel.adrollup.store.column;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The row ranges that one thread is about to read from tables of one kind, in which a column mostly
 * has one meaning. The first read of a column starts its disk reads in all ranges, so that they
 * overlap instead of each waiting for a page fault. Columns that are never read are never fetched.
 * Not thread-safe.
 */
public final class ColumnPrefetcher {
  /** A reader searches the keys of a longer range, and reads few of them. */
  private static final int MAX_PREFETCHED_KEY_COUNT = 1 << 14;

  /** Ranges of one table that are closer than this are joined, because they share pages. */
  private static final int MAX_GAP_ROWS = 2 * Table.BLOCK_ROW_COUNT;

  private record Range(Table table, int startRow, int endRow) {}

  private final List<Range> ranges = new ArrayList<>();
  private final Map<Table, Integer> lastRangeIndexByTable = new HashMap<>();
  private final BitSet prefetchedColumns = new BitSet();

  /** Adds the non-empty range [startRow, endRow). */
  public void addRange(Table table, int startRow, int endRow) {

    Integer lastIndex = lastRangeIndexByTable.get(table);
    if (lastIndex != null) {
      Range last = ranges.get(lastIndex);
      if (startRow >= last.endRow() && startRow - last.endRow() < MAX_GAP_ROWS) {
        ranges.set(lastIndex, new Range(table, last.startRow(), endRow));
        return;
      }
    }
    if (!table.prefetchIfSmall()) {
      lastRangeIndexByTable.put(table, ranges.size());
      ranges.add(new Range(table, startRow, endRow));
    }
  }

  public void clearRanges() {
    ranges.clear();
    lastRangeIndexByTable.clear();
    prefetchedColumns.clear();
  }

  /** Starts to read column in every range, unless that has been done. */
  public void prefetchColumn(int column) {
    if (!prefetchedColumns.get(column)) {
      prefetchedColumns.set(column);
      prefetchRanges(column);
    }
  }

  private void prefetchRanges(int column) {
    for (Range range : ranges) {
      if (column < range.table().getColumnCount()) {
        range.table().prefetchIndex(column, range.startRow(), range.endRow());
      }
    }
    for (Range range : ranges) {
      if (column < range.table().getColumnCount()
          && (column != Table.KEY_COLUMN
              || range.endRow() - range.startRow() <= MAX_PREFETCHED_KEY_COUNT)) {
        range.table().prefetchBlocks(column, range.startRow(), range.endRow());
      }
    }
  }
}
