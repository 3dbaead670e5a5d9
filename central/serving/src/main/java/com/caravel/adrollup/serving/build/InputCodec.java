package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.BlockWriter;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.column.ByteOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes {@link InputRows} as {@linkplain BlockWriter blocks}: one with the numbers of rows, axes
 * and sums; for each axis, one with the lengths of its tuples, followed by their bytes; and the
 * columns of keys and sums, in blocks of some thousand rows.
 */
public final class InputCodec {
  private static final int BLOCK_ROW_COUNT = 4096;
  private static final String NAME = "of exported rows";

  private InputCodec() {}

  public static ByteBuffer encodeRows(InputRows rows) {
    ByteOutput output = new ByteOutput();
    try {
      writeBlocks(rows, new BlockWriter(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(output.getBytes(), 0, output.getLength());
  }

  /** Throws {@link CorruptTableException} on a checksum mismatch. */
  public static InputRows decodeRows(ByteBuffer payload) {
    MemorySegment bytes = MemorySegment.ofBuffer(payload);
    Block block = new Block().loadBlock(NAME, bytes, 0);
    long offset = block.getLength();
    int rowCount = (int) block.getValue(0, 0);
    int axisCount = (int) block.getValue(1, 0);
    long[][] sums = new long[(int) block.getValue(2, 0)][rowCount];
    int[][] keys = new int[axisCount + InputRows.TIME_AND_TYPE_COLUMN_COUNT][rowCount];
    List<TupleList> tuples = new ArrayList<>();
    for (int axis = 0; axis < axisCount; axis++, offset += block.getLength()) {
      byte[] values = block.loadBlock(NAME, bytes, offset).readTail();
      int[] offsets = new int[block.getRowCount() + 1];
      long[] lengths = block.readColumn(0);
      for (int id = 0; id < lengths.length; id++) {
        offsets[id + 1] = offsets[id] + (int) lengths[id];
      }
      tuples.add(TupleList.copyTuples(values, offsets));
    }
    int[] ints = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    long[] longs = new long[ints.length];
    for (int start = 0; start < rowCount; start += ints.length, offset += block.getLength()) {
      int count = block.loadBlock(NAME, bytes, offset).getRowCount();
      for (int column = 0; column < keys.length; column++) {
        block.readInts(column, ints);
        System.arraycopy(ints, 0, keys[column], start, count);
      }
      for (int sum = 0; sum < sums.length; sum++) {
        block.readLongs(keys.length + sum, 0, count, longs);
        System.arraycopy(longs, 0, sums[sum], start, count);
      }
    }
    return new InputRows(rowCount, tuples, keys, sums);
  }

  private static void writeBlocks(InputRows rows, BlockWriter writer) throws IOException {
    writer.writeRows(
        List.of(new long[] {rows.rowCount(), rows.tuples().size(), rows.sums().length}));
    for (TupleList tuples : rows.tuples()) {
      long[] lengths = new long[tuples.size()];
      Arrays.setAll(lengths, id -> tuples.getEnd(id) - tuples.getStart(id));
      writer.writeBlock(
          new long[][] {lengths}, lengths.length, tuples.getBytes(), tuples.getByteCount());
    }
    int keyCount = rows.keys().length;
    long[][] columns =
        new long[keyCount + rows.sums().length][Math.min(rows.rowCount(), BLOCK_ROW_COUNT)];
    for (int start = 0; start < rows.rowCount(); start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rows.rowCount() - start);
      for (int column = 0; column < keyCount; column++) {
        int[] source = rows.keys()[column];
        long[] target = columns[column];
        for (int index = 0; index < count; index++) {
          target[index] = source[start + index];
        }
      }
      for (int sum = 0; sum < rows.sums().length; sum++) {
        System.arraycopy(rows.sums()[sum], start, columns[keyCount + sum], 0, count);
      }
      writer.writeSkewedBlock(columns, count, keyCount);
    }
  }
}
