package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A verified heap copy of up to {@link #ROW_COUNT} values of one column, with constant-time access
 * to each. Value i is {@code base + ((slope * i) >> 8) + packed[i]}, unless an exception replaces
 * it.
 *
 * <pre>
 * offset  field, little-endian
 * 0       int32  CRC-32C of the rest of the block
 * 4       int8   width of the packed values
 * 5       int8   number of exceptions
 * 6       int8   width of the exceptions
 * 7       int8   bit width of the largest magnitude
 * 8       int64  base
 * 16      int32  slope
 * 20      the packed values; then the exceptions' ascending indexes, packed in 9 bits each; then
 *         their differences from base, packed. Each of the three parts starts at a byte boundary.
 * </pre>
 */
final class Block {
  static final int ROW_COUNT_BITS = 9;
  static final int ROW_COUNT = 1 << ROW_COUNT_BITS;
  static final int WIDTH_OFFSET = 4;
  static final int EXCEPTION_COUNT_OFFSET = 5;
  static final int EXCEPTION_WIDTH_OFFSET = 6;
  static final int MAGNITUDE_OFFSET = 7;
  static final int BASE_OFFSET = 8;
  static final int SLOPE_OFFSET = 16;
  static final int HEADER_BYTES = 20;
  static final int SLOPE_FRACTION_BITS = 8;
  static final int MAX_BYTES = HEADER_BYTES + ROW_COUNT * Long.BYTES;

  /** Sequential reads copy up to this many bytes at once, which hides the memory latency. */
  private static final int MAX_WINDOW_BYTES = 1 << 14;

  /** A copy of windowLength bytes of the source from windowOffset, with the block at blockStart. */
  private byte[] bytes = new byte[0];

  private long windowOffset;
  private int windowLength;
  private int blockStart;
  private @Nullable ByteSource source;
  private long entryOffset;
  private int width;
  private long base;
  private long slope;
  private int exceptionCount;
  private int exceptionIndexOffset;
  private int exceptionValueOffset;

  /**
   * For each value, the number of its exception plus 1, or 0. Set by the first {@link #getValue}.
   */
  private byte[] exceptionNumbers = new byte[0];

  private boolean hasExceptionNumbers;

  /** Loads the block that the index entry at newEntryOffset names, unless it is loaded already. */
  void load(ByteSource newSource, long tableOffset, long newEntryOffset, int valueCount) {
    if (newSource == source && newEntryOffset == entryOffset) {
      return;
    }
    boolean sequential = newSource == source && newEntryOffset == entryOffset + Long.BYTES;
    source = null;
    long entry = newSource.getBytes().get(LittleEndian.LONG_LAYOUT, newEntryOffset);
    long offset = tableOffset + (entry >>> Character.SIZE);
    int length = (char) entry;
    if (length < HEADER_BYTES || length > MAX_BYTES || offset + length > newEntryOffset) {
      throw newSource.reportCorruption("block index entry", newEntryOffset);
    }
    if (!sequential || offset < windowOffset || offset + length > windowOffset + windowLength) {
      int readAheadBytes = sequential ? Math.min(4 * windowLength, MAX_WINDOW_BYTES) : 0;
      copyWindow(
          newSource,
          offset,
          (int) Math.min(Math.max(length, readAheadBytes), newEntryOffset - offset));
    }
    blockStart = (int) (offset - windowOffset);
    if (Checksums.computeChecksum(bytes, blockStart + Integer.BYTES, length - Integer.BYTES)
        != LittleEndian.getInt(bytes, blockStart)) {
      throw newSource.reportCorruption("block checksum", offset);
    }
    width = bytes[blockStart + WIDTH_OFFSET];
    base = LittleEndian.getLong(bytes, blockStart + BASE_OFFSET);
    slope = LittleEndian.getInt(bytes, blockStart + SLOPE_OFFSET);
    exceptionCount = bytes[blockStart + EXCEPTION_COUNT_OFFSET];
    exceptionIndexOffset = blockStart + HEADER_BYTES + BitPacking.getPackedBytes(valueCount, width);
    exceptionValueOffset =
        exceptionIndexOffset + BitPacking.getPackedBytes(exceptionCount, ROW_COUNT_BITS);
    source = newSource;
    entryOffset = newEntryOffset;
    hasExceptionNumbers = false;
  }

  private void copyWindow(ByteSource newSource, long offset, int length) {
    if (bytes.length < length + BitPacking.PADDING_BYTES) {
      bytes =
          new byte
              [Math.max(length, Math.min(2 * length, MAX_WINDOW_BYTES)) + BitPacking.PADDING_BYTES];
    }
    newSource.copyBytes(offset, bytes, length);
    windowOffset = offset;
    windowLength = length;
  }

  int getMagnitudeBits() {
    return bytes[blockStart + MAGNITUDE_OFFSET];
  }

  long getValue(int index) {
    if (exceptionCount > 0) {
      if (!hasExceptionNumbers) {
        indexExceptions();
      }
      if (exceptionNumbers[index] > 0) {
        return getExceptionValue(exceptionNumbers[index] - 1);
      }
    }
    return base
        + ((slope * index) >> SLOPE_FRACTION_BITS)
        + BitPacking.unpackValue(bytes, blockStart + HEADER_BYTES, width, index);
  }

  /** Reads count values from start. Overwrites the scratch array of cache. */
  void readLongs(int start, int count, long[] target, int targetStart, BlockCache cache) {
    if (BitPacking.isVectorized(width, count)) {
      int[] differences = cache.getScratch();
      BitPacking.unpackInts(
          bytes, blockStart + HEADER_BYTES, width, 0, start, count, differences, 0);
      VectorUnpacker.widenInts(differences, base, count, target, targetStart);
    } else {
      BitPacking.unpackLongs(
          bytes, blockStart + HEADER_BYTES, width, base, start, count, target, targetStart);
    }
    if (slope != 0) {
      long trend = slope * start;
      for (int index = targetStart; index < targetStart + count; index++, trend += slope) {
        target[index] += trend >> SLOPE_FRACTION_BITS;
      }
    }
    for (int exception = 0; exception < exceptionCount; exception++) {
      int index = getExceptionIndex(exception) - start;
      if (index >= 0 && index < count) {
        target[targetStart + index] = getExceptionValue(exception);
      }
    }
  }

  /** Reads a block that has no slope and only int values. */
  void readInts(int start, int count, int[] target, int targetStart) {
    BitPacking.unpackInts(
        bytes, blockStart + HEADER_BYTES, width, (int) base, start, count, target, targetStart);
    for (int exception = 0; exception < exceptionCount; exception++) {
      int index = getExceptionIndex(exception) - start;
      if (index >= 0 && index < count) {
        target[targetStart + index] = (int) getExceptionValue(exception);
      }
    }
  }

  private void indexExceptions() {
    if (exceptionNumbers.length == 0) {
      exceptionNumbers = new byte[ROW_COUNT];
    }
    Arrays.fill(exceptionNumbers, (byte) 0);
    for (int exception = 0; exception < exceptionCount; exception++) {
      exceptionNumbers[getExceptionIndex(exception)] = (byte) (exception + 1);
    }
    hasExceptionNumbers = true;
  }

  private int getExceptionIndex(int exception) {
    return (int) BitPacking.unpackValue(bytes, exceptionIndexOffset, ROW_COUNT_BITS, exception);
  }

  private long getExceptionValue(int exception) {
    return base
        + BitPacking.unpackValue(
            bytes, exceptionValueOffset, bytes[blockStart + EXCEPTION_WIDTH_OFFSET], exception);
  }
}
