package com.caravel.adrollup.serving.build;

import java.io.IOException;
import java.util.Arrays;

/**
 * Sums rows by key and slot in a hash table. A rollup has far fewer entries than its parent, and
 * this one pass spares the others the many passes that cut and sort a tile. Not thread-safe.
 */
final class RowCombiner {
  private final RowLayout layout;
  private final long[] hashes = new long[ColumnBatch.MAX_ROW_COUNT];
  private final ColumnBatch storedKeys;

  /** A row's index plus 1 in the bits of {@link #cellMask}, and bits of its hash above; or 0. */
  private int[] cells = new int[0];

  private int cellMask;
  private DenseBuffer buffer;
  private int rowCount;

  /** Receives the results of loads that only fill the cache, so that the compiler keeps them. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  RowCombiner(RowLayout layout, DenseBuffer buffer) {
    this.layout = layout;
    this.buffer = buffer;
    storedKeys = new ColumnBatch(layout.keyWordCount + 1);
  }

  /** Removes all rows, and prepares for about {@code expectedCount} in {@code newBuffer}. */
  void clearRows(DenseBuffer newBuffer, long expectedCount) throws IOException {
    buffer = newBuffer;
    rowCount = 0;
    resizeTable(buffer.reserveRows(expectedCount, 0).sliceRows(0, 0), expectedCount);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the sums, which last until the next change. */
  Rows getRows() throws IOException {
    return buffer.reserveRows(rowCount, rowCount);
  }

  void addBatch(ColumnBatch batch) throws IOException {
    int count = batch.getRowCount();
    Rows rows = buffer.reserveRows((long) rowCount + count, rowCount);
    if (2 * rows.count() > cellMask) {
      resizeTable(rows.sliceRows(0, rowCount), rows.count());
    }
    batch.hashRows(layout.keyWordCount + 1, hashes);
    prefetchRows(rows, count);
    long[][] columns = batch.columns;
    for (int index = 0; index < count; index++) {
      int tag = getTag(hashes[index]);
      for (int cell = findFirstCell(hashes[index]); ; cell = (cell + 1) & cellMask) {
        int content = cells[cell];
        if (content == 0) {
          rows.setRow(rowCount, columns, index);
          cells[cell] = tag | ++rowCount;
          break;
        }
        int row = (content & cellMask) - 1;
        if ((content & ~cellMask) == tag && hasKey(rows, row, columns, index)) {
          rows.addSums(row, layout.keyWordCount + 1, columns, index);
          break;
        }
      }
    }
  }

  /** Without branches, the cache misses of many rows overlap. */
  private void prefetchRows(Rows rows, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int row = Math.max(0, (cells[findFirstCell(hashes[index])] & cellMask) - 1);
      sum += rows.getWord(row, 0);
    }
    loadedSum = sum;
  }

  private boolean hasKey(Rows rows, int row, long[][] columns, int index) {
    long difference =
        (rows.getWord(row, 0) ^ columns[0][index]) | (rows.getWord(row, 1) ^ columns[1][index]);
    for (int word = 2; word <= layout.keyWordCount; word++) {
      difference |= rows.getWord(row, word) ^ columns[word][index];
    }
    return difference == 0;
  }

  private int findFirstCell(long hash) {
    return (int) (hash >>> Integer.SIZE) & cellMask;
  }

  private int getTag(long hash) {
    return (int) (hash >>> Integer.SIZE) & ~cellMask;
  }

  private void resizeTable(Rows stored, long capacity) {
    int cellCount = Math.toIntExact(4 * Long.highestOneBit(Math.max(1, capacity)));
    if (cells.length < cellCount) {
      cells = new int[cellCount];
    } else {
      Arrays.fill(cells, 0, cellCount, 0);
    }
    cellMask = cellCount - 1;
    for (int batch = 0, row = 0; batch < stored.countBatches(); batch++) {
      storedKeys.loadBatch(stored, batch).hashRows(layout.keyWordCount + 1, hashes);
      for (int index = 0; index < storedKeys.getRowCount(); index++) {
        int cell = findFirstCell(hashes[index]);
        while (cells[cell] != 0) {
          cell = (cell + 1) & cellMask;
        }
        cells[cell] = getTag(hashes[index]) | ++row;
      }
    }
  }
}
