package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.ArrayList;
import java.util.List;

/** Iterates over the non-empty time cells of time-ordered scans. Not thread-safe. */
final class CellCursor {
  private final ReadBuffers buffers;
  private final Grain grain;
  private final List<TableScan> remainingRows;
  private final List<TableScan> cellRows = new ArrayList<>();
  private long cellStartMs;

  CellCursor(ReadBuffers buffers, List<TableScan> sources, Grain grain) {
    this.buffers = buffers;
    this.grain = grain;
    remainingRows = new ArrayList<>(sources);
  }

  /** Moves to the next cell; returns false after the last. */
  boolean advanceCell() {
    if (remainingRows.isEmpty()) {
      return false;
    }
    long firstTimeMs = Long.MAX_VALUE;
    for (TableScan scan : remainingRows) {
      if (scan.getMinTimeMs() < firstTimeMs) {
        firstTimeMs = Math.min(firstTimeMs, scan.readTimeMs(buffers, 0));
      }
    }
    cellStartMs = grain.getCellStart(firstTimeMs);
    long cellEndMs = cellStartMs + grain.getWidthMs();
    cellRows.clear();
    for (int index = 0; index < remainingRows.size(); index++) {
      TableScan scan = remainingRows.get(index);
      cellRows.add(scan.sliceRows(buffers, Long.MIN_VALUE, cellEndMs));
      remainingRows.set(index, scan.skipRows(cellRows.getLast().getRowCount(), cellEndMs));
    }
    remainingRows.removeIf(scan -> scan.getRowCount() == 0);
    return true;
  }

  long getCellStartMs() {
    return cellStartMs;
  }

  /** Returns the current cell's part of each source; some may be empty. */
  List<TableScan> getCellRows() {
    return cellRows;
  }

  /** Returns the rows after the current cell. */
  List<TableScan> getRemainingRows() {
    return remainingRows;
  }
}
