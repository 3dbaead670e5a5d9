package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.store.column.ByteOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in bit-packed blocks, which take about a quarter of the space of dense {@link Rows}. Threads
 * may add blocks at the same time, and afterwards read them.
 */
final class PackedRows implements RowSet {
  static final int MAX_BLOCK_ROW_COUNT = 4096;

  private final BlockStore store;
  private final int stride;

  /** The columns from this one on are sums, of which a few values are large. */
  private final int firstSumColumn;

  private final List<MemorySegment> blocks = new ArrayList<>();
  private long count;

  PackedRows(BlockStore store, int stride, int firstSumColumn) {
    this.store = store;
    this.stride = stride;
    this.firstSumColumn = firstSumColumn;
    store.addUser();
  }

  PackedRows(BlockStore store, RowLayout layout) {
    this(store, layout.stride, layout.keyWordCount + 1);
  }

  @Override
  public synchronized long count() {
    return count;
  }

  @Override
  public int countBatches() {
    return blocks.size();
  }

  Block loadBlock(int index, Block target) {
    return target.loadBlock("of scratch rows", blocks.get(index), 0);
  }

  @Override
  public void visitChunks(ChunkVisitor visitor) throws IOException {
    Codec codec = new Codec(stride);
    for (int index = 0; index < blocks.size(); index++) {
      visitor.visitChunk(codec.readChunk(this, index));
    }
  }

  /** Frees the rows, once all others of the store are released too. */
  void releaseRows() {
    blocks.clear();
    store.removeUser();
  }

  /** One thread's buffers for writing and reading blocks. */
  static final class Codec {
    private final ByteOutput encoded = new ByteOutput();
    private final BlockWriter writer = new BlockWriter(encoded);
    private final Block block = new Block();
    private final int stride;
    private long[][] columns;
    private @Nullable Rows buffer;

    Codec(int stride) {
      this.stride = stride;
      columns = new long[stride][0];
    }

    void writeColumns(long[][] values, int rowCount, PackedRows target) throws IOException {
      writer.writeSkewedBlock(values, rowCount, target.firstSumColumn);
      MemorySegment copy = target.store.addBlock(encoded);
      synchronized (target) {
        target.blocks.add(copy);
        target.count += rowCount;
      }
    }

    void writeRows(Rows rows, PackedRows target) throws IOException {
      for (long start = 0; start < rows.count(); start += MAX_BLOCK_ROW_COUNT) {
        int rowCount = (int) Math.min(MAX_BLOCK_ROW_COUNT, rows.count() - start);
        ensureCapacity(rowCount);
        for (int word = 0; word < stride; word++) {
          rows.readColumn(start, rowCount, word, columns[word]);
        }
        writeColumns(columns, rowCount, target);
      }
    }

    /** Returns a block's rows, which the caller may change. They last until the next read. */
    Rows readChunk(PackedRows source, int index) {
      int rowCount = source.loadBlock(index, block).getRowCount();
      ensureCapacity(rowCount);
      buffer = buffer == null ? Rows.allocateChunk(stride, MAX_BLOCK_ROW_COUNT) : buffer;
      Rows chunk = buffer.sliceRows(0, rowCount);
      long[] column = columns[0];
      for (int word = 0; word < stride; word++) {
        block.readLongs(word, 0, rowCount, column);
        chunk.writeColumn(0, rowCount, word, column);
      }
      return chunk;
    }

    private void ensureCapacity(int rowCount) {
      if (columns[0].length < rowCount) {
        columns = new long[stride][rowCount];
      }
    }
  }
}
