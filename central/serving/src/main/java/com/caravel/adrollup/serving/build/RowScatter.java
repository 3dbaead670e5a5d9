package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.StoredSum;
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

  /** By target and word, the buffered rows. */
  private final long[][][] buffers;

  private final int[] rowCounts;

  RowScatter(List<PackedRows> targets, int stride) {
    this.targets = targets;
    this.stride = stride;
    codec = new PackedRows.Codec(stride);
    blockRowCount =
        Math.clamp(
            BUFFERED_ROW_COUNT / targets.size(),
            MIN_BLOCK_ROW_COUNT,
            PackedRows.MAX_BLOCK_ROW_COUNT);
    buffers = new long[targets.size()][0][];
    rowCounts = new int[targets.size()];
  }

  /** Returns {@code count} empty targets that share their scratch space. */
  static List<PackedRows> createTargets(int count, RowLayout layout, ScratchSpace scratch) {
    BlockStore store = new BlockStore(scratch);
    return Stream.generate(() -> new PackedRows(store, layout)).limit(count).toList();
  }

  /**
   * Appends each row of {@code batch} to the target that has its element of {@code indexes}, or to
   * none if that is -1.
   */
  void addRows(ColumnBatch batch, int[] indexes) throws IOException {
    long[][] columns = batch.columns;
    for (int row = 0; row < batch.getRowCount(); row++) {
      int target = indexes[row];
      if (target < 0) {
        continue;
      } else if (buffers[target].length == 0) {
        buffers[target] = new long[stride][blockRowCount];
      }
      long[][] buffer = buffers[target];
      int position = rowCounts[target]++;
      // Starting a loop takes longer than copying the words that every layout has.
      buffer[0][position] = columns[0][row];
      buffer[1][position] = columns[1][row];
      buffer[2][position] = columns[2][row];
      buffer[3][position] = columns[3][row];
      buffer[4][position] = columns[4][row];
      for (int word = 2 + StoredSum.BUILT_IN_COUNT; word < stride; word++) {
        buffer[word][position] = columns[word][row];
      }
      if (position + 1 == blockRowCount) {
        flushBuffer(target);
      }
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
    codec.writeColumns(buffers[target], rowCounts[target], targets.get(target));
    rowCounts[target] = 0;
  }
}
