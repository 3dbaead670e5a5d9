package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Iterates over the non-empty time cells of time-ordered scans. Not thread-safe. */
final class CellCursor {
  private final ReadBuffers buffers;
  private final CellGrid cells;
  private final TableScan[] remainingRows;

  /** The first time of each of remainingRows, or Long.MAX_VALUE if it is empty. */
  private final long[] nextTimesMs;

  private final List<TableScan> cellRows = new ArrayList<>();
  private long cellStartMs;

  CellCursor(ReadBuffers buffers, List<TableScan> sources, CellGrid cells) {
    this.buffers = buffers;
    this.cells = cells;
    remainingRows = sources.toArray(new TableScan[0]);
    nextTimesMs = new long[remainingRows.length];
    Arrays.setAll(nextTimesMs, this::readNextTimeMs);
  }

  /** Moves to the next cell; returns false after the last. */
  boolean advanceCell() {
    long firstTimeMs = Long.MAX_VALUE;
    for (long timeMs : nextTimesMs) {
      firstTimeMs = Math.min(firstTimeMs, timeMs);
    }
    if (firstTimeMs == Long.MAX_VALUE) {
      return false;
    }
    cellStartMs = cells.getCellStart(firstTimeMs);
    long cellEndMs = cells.getCellEnd(firstTimeMs);
    cellRows.clear();
    for (int index = 0; index < remainingRows.length; index++) {
      if (nextTimesMs[index] < cellEndMs) {
        TableScan rows = remainingRows[index].sliceRows(buffers, Long.MIN_VALUE, cellEndMs);
        cellRows.add(rows);
        remainingRows[index] = remainingRows[index].skipRows(rows.getRowCount(), cellEndMs);
        nextTimesMs[index] = readNextTimeMs(index);
      }
    }
    return true;
  }

  long getCellStartMs() {
    return cellStartMs;
  }

  /** Returns the current cell's non-empty parts of the sources. */
  List<TableScan> getCellRows() {
    return cellRows;
  }

  private long readNextTimeMs(int index) {
    TableScan rows = remainingRows[index];
    return rows.getRowCount() == 0 ? Long.MAX_VALUE : rows.readTimeMs(buffers, 0);
  }
}
