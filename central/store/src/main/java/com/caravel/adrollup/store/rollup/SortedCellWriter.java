package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Columns;
import com.caravel.adrollup.store.segment.EventTable;
import com.caravel.adrollup.store.segment.TableScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes one time cell in key order, with bounded memory. Groups that do not fit are spilled as
 * sorted runs. A source with the same order is already a run per cell. All runs are then merged.
 */
final class SortedCellWriter {
  /** The unread groups of one run: those from position in groups, then the rows of source. */
  private final class Cursor {
    final CellAggregator groups;
    final @Nullable TableScan source;
    final ReadBuffers sourceBuffers = new ReadBuffers();
    int nextSourceRow;
    int position = -1;
    long groupKey;

    Cursor(CellAggregator groups, @Nullable TableScan source) {
      this.groups = groups;
      this.source = source;
    }

    /** Moves to the next group; returns false after the last. */
    boolean advanceGroup() {
      if (++position == groups.getGroupCount()) {
        if (source == null || nextSourceRow == source.getRowCount()) {
          return false;
        }
        int endRow = Math.min(source.getRowCount(), nextSourceRow + Table.BLOCK_ROW_COUNT);
        groups.startCell(key, Table.BLOCK_ROW_COUNT);
        groups.addRows(sourceBuffers, source, nextSourceRow, endRow);
        nextSourceRow = endRow;
        position = 0;
      }
      groupKey = groups.getKey(position);
      return true;
    }
  }

  /** The largest number of groups in memory, and of runs in one merge. */
  record Limits(long maxGroupCount, long maxRunCount) {}

  private final StoreDirectory directory;
  private final Limits limits;
  private final GroupingKey key;
  private final long cellStartMs;
  private final int adTupleCode;
  private final List<TableScan> runs = new ArrayList<>();

  SortedCellWriter(
      StoreDirectory directory, Limits limits, GroupingKey key, long cellStartMs, int adTupleCode) {
    this.directory = directory;
    this.limits = limits;
    this.key = key;
    this.cellStartMs = cellStartMs;
    this.adTupleCode = adTupleCode;
  }

  /**
   * Appends the groups of sources to table. Overwrites aggregator.
   *
   * @return false if table would exceed maxRowCount, or the merge its limit
   */
  boolean writeCell(
      List<TableScan> sources, CellAggregator aggregator, TableWriter table, long maxRowCount)
      throws IOException {
    ReadBuffers buffers = new ReadBuffers();
    List<TableScan> unsorted = new ArrayList<>();
    for (TableScan source : sources) {
      if (source.getSortedMask() == key.getDimensionMask()) {
        runs.addAll(source.splitByTime(buffers));
      } else {
        unsorted.add(source);
      }
    }
    try (ScratchFile scratch = new ScratchFile(directory)) {
      aggregateRows(buffers, unsorted, aggregator, scratch);
      aggregator.sortGroups();
      return runs.size() <= limits.maxRunCount() && mergeRuns(aggregator, table, maxRowCount);
    }
  }

  /** Adds sources to aggregator, and moves its groups to a new run whenever it is full. */
  private void aggregateRows(
      ReadBuffers buffers, List<TableScan> sources, CellAggregator aggregator, ScratchFile scratch)
      throws IOException {
    TableWriter spill = new TableWriter(Columns.ROLLUP_COLUMN_COUNT, Integer.MAX_VALUE);
    List<Integer> runEndRows = new ArrayList<>();
    aggregator.startCell(key, limits.maxGroupCount());
    for (TableScan source : sources) {
      for (int start = 0; start < source.getRowCount(); start += Table.BLOCK_ROW_COUNT) {
        int end = Math.min(source.getRowCount(), start + Table.BLOCK_ROW_COUNT);
        if (!aggregator.addRows(buffers, source, start, end)) {
          if (runEndRows.isEmpty()) {
            spill.startTable(scratch.openSink());
          }
          aggregator.sortGroups();
          aggregator.writeGroups(cellStartMs, adTupleCode, spill);
          runEndRows.add(spill.getRowCount());
          aggregator.startCell(key, limits.maxGroupCount());
        }
      }
    }
    if (!runEndRows.isEmpty()) {
      TableLocation location = spill.finishTable();
      addRuns(Table.open(scratch.mapTable(location), location), runEndRows, sources.getFirst());
    }
  }

  private void addRuns(Table spill, List<Integer> runEndRows, TableScan source) {
    Dictionary dictionary = source.getDictionary();
    EventTable rows = new EventTable(spill, dictionary, true, cellStartMs, cellStartMs);
    int startRow = 0;
    for (int endRow : runEndRows) {
      runs.add(new TableScan(rows, source.getAdvertiser(), false, startRow, endRow));
      startRow = endRow;
    }
  }

  private boolean mergeRuns(CellAggregator lastRun, TableWriter table, long maxRowCount)
      throws IOException {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>((first, second) -> Long.compare(first.groupKey, second.groupKey));
    advanceCursor(new Cursor(lastRun, null), cursors);
    runs.forEach(run -> advanceCursor(new Cursor(new CellAggregator(), run), cursors));
    CellAggregator output = new CellAggregator();
    while (!cursors.isEmpty() && table.getRowCount() <= maxRowCount) {
      output.startCell(key, Table.BLOCK_ROW_COUNT);
      while (!cursors.isEmpty()
          && output.appendGroup(cursors.element().groups, cursors.element().position)) {
        advanceCursor(cursors.remove(), cursors);
      }
      output.writeGroups(cellStartMs, adTupleCode, table);
    }
    return table.getRowCount() <= maxRowCount;
  }

  private static void advanceCursor(Cursor cursor, PriorityQueue<Cursor> cursors) {
    if (cursor.advanceGroup()) {
      cursors.add(cursor);
    }
  }
}
