package com.caravel.adrollup.serving.build;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends rows to any of several {@link PackedRows}, through a buffer for each. Not thread-safe.
 */
final class RowScatter {
  private static final int BUFFERED_ROW_COUNT = 1 << 17;
  private static final int MIN_BLOCK_ROW_COUNT = 64;

  private final List<PackedRows> targets;
  private final PackedRows.Codec codec;
  private final int stride;
  private final int blockRowCount;

  /** By target, its buffered rows one after another. */
  private final long[][] buffers;

  private final int[] rowCounts;
  private final long[][] columns;

  RowScatter(List<PackedRows> targets, int stride) {
    this.targets = targets;
    this.stride = stride;
    codec = new PackedRows.Codec(stride);
    blockRowCount =
        Math.clamp(
            BUFFERED_ROW_COUNT / targets.size(),
            MIN_BLOCK_ROW_COUNT,
            PackedRows.MAX_BLOCK_ROW_COUNT);
    buffers = new long[targets.size()][0];
    rowCounts = new int[targets.size()];
    columns = new long[stride][blockRowCount];
  }

  /** Returns {@code count} empty targets that share their scratch space. */
  static List<PackedRows> createTargets(int count, RowLayout layout, ScratchSpace scratch) {
    BlockStore store = new BlockStore(scratch);
    return Stream.generate(() -> new PackedRows(store, layout)).limit(count).toList();
  }

  void addRow(int target, Rows rows, long row) throws IOException {
    if (buffers[target].length == 0) {
      buffers[target] = new long[blockRowCount * stride];
    }
    long[] buffer = buffers[target];
    int offset = rowCounts[target] * stride;
    for (int word = 0; word < stride; word++) {
      buffer[offset + word] = rows.getWord(row, word);
    }
    if (++rowCounts[target] == blockRowCount) {
      flushBuffer(target);
    }
  }

  void flushBuffers() throws IOException {
    for (int target = 0; target < buffers.length; target++) {
      if (rowCounts[target] > 0) {
        flushBuffer(target);
      }
    }
  }

  private void flushBuffer(int target) throws IOException {
    long[] buffer = buffers[target];
    int rowCount = rowCounts[target];
    for (int word = 0; word < stride; word++) {
      long[] column = columns[word];
      for (int row = 0; row < rowCount; row++) {
        column[row] = buffer[row * stride + word];
      }
    }
    codec.writeColumns(columns, rowCount, targets.get(target));
    rowCounts[target] = 0;
  }
}
