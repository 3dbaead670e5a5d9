package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.store.column.BitPacking;
import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** A reusable, verified copy of one block of a {@link BlockWriter}. Not thread-safe. */
public final class Block {
  /** Positions within a block are bit offsets in an int. */
  private static final int MAX_LENGTH = 1 << 27;

  private static final int MAX_INT_WIDTH = 31;

  private byte[] bytes = new byte[0];
  private int[] widths = new int[0];
  private long[] minimums = new long[0];
  private int[] starts = new int[1];
  private int[] exceptionCounts = new int[0];
  private int[] exceptionWidths = new int[0];
  private int[] exceptionRows = new int[0];
  private long[] highBits = new long[0];
  private int[] narrowValues = new int[0];
  private int length;
  private int rowCount;
  private int columnCount;
  private int cursor;
  private long readByteCount;

  /** Loads the block at {@code offset} of {@code file}, whose name is {@code path}. */
  public Block loadBlock(String path, MemorySegment file, long offset) {
    boolean hasHeader = offset >= 0 && offset <= file.byteSize() - BlockWriter.HEADER_BYTES;
    length = hasHeader ? file.get(LittleEndian.INT_LAYOUT, offset + Integer.BYTES) : 0;
    if (length < BlockWriter.HEADER_BYTES
        || length > Math.min(MAX_LENGTH, file.byteSize() - offset)) {
      throw new CorruptTableException(
          path, "the block at offset=%d has length=%d".formatted(offset, length));
    }
    if (bytes.length < length + BitPacking.PADDING_BYTES) {
      bytes = new byte[length + length / 2 + BitPacking.PADDING_BYTES];
    }
    MemorySegment.copy(file, ValueLayout.JAVA_BYTE, offset, bytes, 0, length);
    int checksum = BlockWriter.computeChecksum(bytes, length, offset);
    if (checksum != LittleEndian.getInt(bytes, 0)) {
      throw new CorruptTableException(
          path,
          "the block at offset=%d has checksum=%08x, expected %08x"
              .formatted(offset, checksum, LittleEndian.getInt(bytes, 0)));
    }
    readByteCount += length;
    parseHeader();
    return this;
  }

  public int getLength() {
    return length;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns the total length of all blocks that this object has loaded. */
  public long getReadByteCount() {
    return readByteCount;
  }

  public boolean isZero(int column) {
    return widths[column] == 0 && minimums[column] == 0 && !hasExceptions(column);
  }

  public boolean hasExceptions(int column) {
    return exceptionCounts[column] > 0;
  }

  /** Reads one value of a column without exceptions. */
  public long getValue(int column, int row) {
    return minimums[column] + BitPacking.unpackValue(bytes, starts[column], widths[column], row);
  }

  /** Reads a column whose values all fit in an int. */
  public void readInts(int column, int[] target) {
    BitPacking.unpackInts(
        bytes, starts[column], widths[column], (int) minimums[column], 0, rowCount, target, 0);
    for (int index = loadExceptions(column, 0, rowCount) - 1; index >= 0; index--) {
      target[exceptionRows[index]] += (int) highBits[index] << widths[column];
    }
  }

  /** Reads the rows [start, start + count) of a column into target[0, count). */
  public void readLongs(int column, int start, int count, long[] target) {
    readLowBits(column, start, count, target);
    for (int index = loadExceptions(column, start, start + count) - 1; index >= 0; index--) {
      target[exceptionRows[index] - start] += highBits[index] << widths[column];
    }
  }

  /** Unpacks a column's exceptions in the rows [start, end), and returns their number. */
  private int loadExceptions(int column, int start, int end) {
    int total = exceptionCounts[column];
    if (total == 0) {
      return 0;
    }
    int rowWidth = BitPacking.getBitWidth(rowCount);
    int rowsStart = starts[column] + BitPacking.getPackedBytes(rowCount, widths[column]);
    int first = start == 0 ? 0 : countExceptionsBefore(start, rowsStart, total);
    int count = (end == rowCount ? total : countExceptionsBefore(end, rowsStart, total)) - first;
    if (highBits.length < count) {
      exceptionRows = new int[2 * count];
      highBits = new long[2 * count];
    }
    BitPacking.unpackInts(bytes, rowsStart, rowWidth, 0, first, count, exceptionRows, 0);
    int highStart = rowsStart + BitPacking.getPackedBytes(total, rowWidth);
    BitPacking.unpackLongs(bytes, highStart, exceptionWidths[column], 0, first, count, highBits, 0);
    return count;
  }

  private int countExceptionsBefore(int row, int rowsStart, int total) {
    int rowWidth = BitPacking.getBitWidth(rowCount);
    return BinarySearch.findFirst(
        total, index -> BitPacking.unpackValue(bytes, rowsStart, rowWidth, index) >= row);
  }

  private void readLowBits(int column, int start, int count, long[] target) {
    int width = widths[column];
    long minimum = minimums[column];
    if (width == 0 || width > MAX_INT_WIDTH) {
      BitPacking.unpackLongs(bytes, starts[column], width, minimum, start, count, target, 0);
      return;
    }
    if (narrowValues.length < count) {
      narrowValues = new int[count + count / 2];
    }
    int[] values = narrowValues;
    BitPacking.unpackInts(bytes, starts[column], width, 0, start, count, values, 0);
    for (int row = 0; row < count; row++) {
      target[row] = minimum + values[row];
    }
  }

  public long[] readColumn(int column) {
    long[] values = new long[rowCount];
    if (rowCount > 0) {
      readLongs(column, 0, rowCount, values);
    }
    return values;
  }

  /** Returns a copy of the bytes that follow the columns. */
  public byte[] readTail() {
    return Arrays.copyOfRange(bytes, starts[columnCount], length);
  }

  private void parseHeader() {
    cursor = BlockWriter.HEADER_BYTES;
    rowCount = (int) readVarint();
    columnCount = (int) readVarint();
    if (widths.length < columnCount) {
      widths = new int[columnCount];
      minimums = new long[columnCount];
      starts = new int[columnCount + 1];
      exceptionCounts = new int[columnCount];
      exceptionWidths = new int[columnCount];
    }
    for (int column = 0; column < columnCount; column++) {
      widths[column] = bytes[cursor++];
      long zigzag = readVarint();
      minimums[column] = (zigzag >>> 1) ^ -(zigzag & 1);
      exceptionCounts[column] = (int) readVarint();
      exceptionWidths[column] = hasExceptions(column) ? bytes[cursor++] : 0;
    }
    starts[0] = cursor;
    for (int column = 0; column < columnCount; column++) {
      starts[column + 1] =
          starts[column]
              + BitPacking.getPackedBytes(rowCount, widths[column])
              + BitPacking.getPackedBytes(exceptionCounts[column], BitPacking.getBitWidth(rowCount))
              + BitPacking.getPackedBytes(exceptionCounts[column], exceptionWidths[column]);
    }
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[cursor++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
