package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.BitPacking;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.LittleEndian;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Writes blocks, of which a table's file consists. Not thread-safe.
 *
 * <p>Format, little-endian: int32 CRC-32C of the rest, XOR the low 32 bits of the block's offset;
 * int32 length of the block; varints of the row count and the column count; a header for each
 * column; each column's data; and any further bytes.
 *
 * <p>A column's header has varints of its bit width, its zigzag-coded minimum and its number of
 * <i>exceptions</i>, and if there are any, of their bit width. Its data are three bit-packed
 * arrays: the low bits of each value minus the minimum; the rows of the exceptions, whose values
 * have further bits; and those bits.
 */
public final class BlockWriter {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int MAX_VARINT_BYTES = 10;
  private static final int MIN_PATCHED_ROW_COUNT = 32;

  /** An exception takes time to read, which counts as this many bits. */
  private static final int EXCEPTION_PENALTY_BITS = 8;

  private final ByteSink sink;
  private final ByteOutput block = new ByteOutput();
  private final ByteOutput data = new ByteOutput();
  private final int[] countsByWidth = new int[Long.SIZE + 1];
  private long[] lowBits = new long[0];
  private long[] exceptionRows = new long[0];
  private long[] highBits = new long[0];

  public BlockWriter(ByteSink sink) {
    this.sink = sink;
  }

  /** Returns the offset of the next block. */
  public long getPosition() {
    return sink.getPosition();
  }

  /** Writes the first {@code rowCount} values of each column, and returns the block's offset. */
  public long writeBlock(long[][] columns, int rowCount) throws IOException {
    return writeBlock(columns, rowCount, new byte[0], 0);
  }

  /**
   * Works like {@link #writeBlock}, but makes a few large values of the columns from {@code
   * firstSkewedColumn} exceptions, so that the others need fewer bits. Such columns can only be
   * read in ranges.
   */
  public long writeSkewedBlock(long[][] columns, int rowCount, int firstSkewedColumn)
      throws IOException {
    encodeColumns(
        columns, rowCount, rowCount >= MIN_PATCHED_ROW_COUNT ? firstSkewedColumn : columns.length);
    return finishBlock();
  }

  /** Writes a block that has {@code rows} of equal length, and returns its offset. */
  public long writeRows(List<long[]> rows) throws IOException {
    long[][] columns = new long[rows.isEmpty() ? 0 : rows.getFirst().length][rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      for (int column = 0; column < columns.length; column++) {
        columns[column][row] = rows.get(row)[column];
      }
    }
    return writeBlock(columns, rows.size());
  }

  /** Also appends {@code tailLength} bytes of {@code tail} to the block. */
  public long writeBlock(long[][] columns, int rowCount, byte[] tail, int tailLength)
      throws IOException {
    encodeColumns(columns, rowCount, columns.length);
    data.writeBytes(tail, tailLength);
    return finishBlock();
  }

  /**
   * Moves the blocks that another writer wrote to the start of {@code source} to this one's end,
   * and returns their offset.
   */
  public long moveBlocks(ByteOutput source) throws IOException {
    long offset = sink.getPosition();
    byte[] bytes = source.getBytes();
    for (int start = 0;
        start < source.getLength();
        start += LittleEndian.getInt(bytes, start + Integer.BYTES)) {
      LittleEndian.setInt(
          bytes, start, LittleEndian.getInt(bytes, start) ^ start ^ (int) (offset + start));
    }
    source.drainTo(sink);
    return offset;
  }

  private long finishBlock() throws IOException {
    data.drainTo(block);
    long offset = sink.getPosition();
    LittleEndian.setInt(block.getBytes(), Integer.BYTES, block.getLength());
    LittleEndian.setInt(
        block.getBytes(), 0, computeChecksum(block.getBytes(), block.getLength(), offset));
    block.drainTo(sink);
    return offset;
  }

  static int computeChecksum(byte[] bytes, int length, long offset) {
    return Checksums.computeChecksum(bytes, Integer.BYTES, length - Integer.BYTES) ^ (int) offset;
  }

  private void encodeColumns(long[][] columns, int rowCount, int firstSkewedColumn) {
    block.writeLong(0);
    writeVarint(rowCount);
    writeVarint(columns.length);
    for (int column = 0; column < columns.length; column++) {
      long[] values = columns[column];
      long minimum = rowCount == 0 ? 0 : values[0];
      long maximum = minimum;
      for (int row = 1; row < rowCount; row++) {
        minimum = Math.min(minimum, values[row]);
        maximum = Math.max(maximum, values[row]);
      }
      int fullWidth = BitPacking.getBitWidth(maximum - minimum);
      int width =
          column >= firstSkewedColumn && fullWidth > 0
              ? chooseWidth(values, rowCount, minimum, fullWidth)
              : fullWidth;
      writeVarint(width);
      writeVarint((minimum << 1) ^ (minimum >> (Long.SIZE - 1)));
      if (width == fullWidth) {
        writeVarint(0);
        packValues(values, rowCount, minimum, width);
      } else {
        int exceptionCount = splitValues(values, rowCount, minimum, width);
        writeVarint(exceptionCount);
        writeVarint(fullWidth - width);
        packValues(lowBits, rowCount, 0, width);
        packValues(exceptionRows, exceptionCount, 0, BitPacking.getBitWidth(rowCount));
        packValues(highBits, exceptionCount, 0, fullWidth - width);
      }
    }
  }

  /** Returns the width at which the column and its exceptions take the fewest bits. */
  private int chooseWidth(long[] values, int rowCount, long minimum, int fullWidth) {
    Arrays.fill(countsByWidth, 0);
    for (int row = 0; row < rowCount; row++) {
      countsByWidth[BitPacking.getBitWidth(values[row] - minimum)]++;
    }
    int bestWidth = fullWidth;
    int bestBitCount = rowCount * fullWidth;
    for (int width = fullWidth - 1, exceptionCount = 0; width >= 0; width--) {
      exceptionCount += countsByWidth[width + 1];
      int exceptionBits =
          BitPacking.getBitWidth(rowCount) + fullWidth - width + EXCEPTION_PENALTY_BITS;
      int bitCount = rowCount * width + exceptionCount * exceptionBits;
      if (bitCount < bestBitCount) {
        bestBitCount = bitCount;
        bestWidth = width;
      }
    }
    return bestWidth;
  }

  /** Fills {@link #lowBits} and the exceptions, and returns their number. */
  private int splitValues(long[] values, int rowCount, long minimum, int width) {
    if (lowBits.length < rowCount) {
      lowBits = new long[rowCount];
      exceptionRows = new long[rowCount];
      highBits = new long[rowCount];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row] - minimum;
      long high = value >>> width;
      lowBits[row] = value & ((1L << width) - 1);
      exceptionRows[count] = row;
      highBits[count] = high;
      count += (int) ((high | -high) >>> (Long.SIZE - 1));
    }
    return count;
  }

  private void packValues(long[] values, int count, long minimum, int width) {
    byte[] target = data.reserveBytes(count * Long.BYTES + BitPacking.PADDING_BYTES);
    data.setLength(BitPacking.packValues(values, count, minimum, width, target, data.getLength()));
  }

  private void writeVarint(long value) {
    byte[] target = block.reserveBytes(MAX_VARINT_BYTES);
    int offset = block.getLength();
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      target[offset++] = (byte) (rest | 0x80);
    }
    target[offset] = (byte) rest;
    block.setLength(offset + 1);
  }
}
