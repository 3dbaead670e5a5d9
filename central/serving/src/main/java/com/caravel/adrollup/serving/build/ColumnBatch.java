package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Block;

/**
 * A few thousand rows of a {@link RowLayout}, with an array for each word, so that loops over them
 * are long and simple. Not thread-safe.
 */
final class ColumnBatch {
  static final int MAX_ROW_COUNT = PackedRows.MAX_BLOCK_ROW_COUNT;

  /** By word. The caller may change them. */
  final long[][] columns;

  private final Block block = new Block();
  private int rowCount;

  /** Creates a batch that has the first {@code wordCount} words of each row. */
  ColumnBatch(int wordCount) {
    columns = new long[wordCount][MAX_ROW_COUNT];
  }

  int getRowCount() {
    return rowCount;
  }

  /** Loads the batch of {@code source} that has {@code index}. */
  ColumnBatch loadBatch(RowSet source, int index) {
    switch (source) {
      case PackedRows packed -> {
        rowCount = packed.loadBlock(index, block).getRowCount();
        for (int word = 0; word < columns.length; word++) {
          block.readLongs(word, 0, rowCount, columns[word]);
        }
      }
      case Rows rows -> {
        long start = (long) index * MAX_ROW_COUNT;
        rowCount = (int) Math.min(MAX_ROW_COUNT, rows.count() - start);
        for (int word = 0; word < columns.length; word++) {
          rows.readColumn(start, rowCount, word, columns[word]);
        }
      }
    }
    return this;
  }

  /** Makes the first {@code count} elements of the columns the rows. */
  void setRowCount(int count) {
    rowCount = count;
  }

  /** Writes to {@code hashes} one of the first {@code wordCount} words of each row. */
  void hashRows(int wordCount, long[] hashes) {
    for (int word = 0; word < wordCount; word++) {
      long[] column = columns[word];
      long previousMask = word == 0 ? 0 : -1;
      for (int row = 0; row < rowCount; row++) {
        long key = (hashes[row] & previousMask) ^ column[row];
        long hash = (key ^ (key >>> 31)) * 0x9E3779B97F4A7C15L;
        hashes[row] = (hash ^ (hash >>> 29)) * 0xD6E8FEB86659FD93L;
      }
    }
  }
}
