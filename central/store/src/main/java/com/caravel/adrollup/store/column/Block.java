package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A verified heap copy of up to {@link #ROW_COUNT} values of one column, with constant-time access
 * to each. Value i is {@code base + ((slope * i) >> 8) + packed[i]}, unless an exception replaces
 * it.
 *
 * <p>A short header ends at offset 10, with an unsigned 16-bit base and no slope.
 *
 * <p>A block with a negative number -n of exceptions has a palette of n values instead. They are
 * stored like exceptions, without indexes, and value i is {@code palette[packed[i]]}.
 *
 * <pre>
 * offset  field, little-endian
 * 0       int32  CRC-32C of the rest of the block
 * 4       int8   width of the packed values
 * 5       int8   number of exceptions
 * 6       int8   width of the exceptions
 * 7       int8   bit width of the largest magnitude, plus 128 if the header is short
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
  static final int SHORT_HEADER_BYTES = 10;
  static final int SHORT_HEADER_FLAG = 0x80;
  static final int SLOPE_FRACTION_BITS = 8;
  static final int MAX_PALETTE_SIZE = 128;
  static final int MAX_BYTES = HEADER_BYTES + ROW_COUNT * Long.BYTES;

  /** Sequential reads copy up to this many bytes at once, which hides the memory latency. */
  private static final int MAX_WINDOW_BYTES = 1 << 14;

  /**
   * Once sequential reads copy this many bytes, the column's part of the row group is prefetched.
   */
  private static final int MIN_PREFETCHING_WINDOW_BYTES = 1 << 13;

  /** A copy of windowLength bytes of the source from windowOffset, with the block at blockStart. */
  private byte[] bytes = new byte[0];

  private long windowOffset;
  private int windowLength;
  private long prefetchedEnd;
  private int blockStart;
  private @Nullable ByteSource source;
  private long entryOffset;
  private int valuesOffset;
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
  private int paletteSize;

  /** The palette's differences from base, if hasPaletteValues. */
  private int[] palette = new int[0];

  private boolean hasPaletteValues;

  boolean isLoaded(ByteSource expectedSource, long expectedEntryOffset) {
    return source == expectedSource && entryOffset == expectedEntryOffset;
  }

  /**
   * Loads the block that entry, the index entry at newEntryOffset, names.
   *
   * @param adjacentCount the number of the column's blocks that directly follow it and may be read
   *     ahead
   */
  void load(
      ByteSource newSource,
      long tableOffset,
      long newEntryOffset,
      long entry,
      int valueCount,
      int adjacentCount) {

    boolean sequential = newSource == source && newEntryOffset == entryOffset + Long.BYTES;
    source = null;
    long offset = tableOffset + (entry >>> Character.SIZE);
    int length = (char) entry;
    if (length < SHORT_HEADER_BYTES || length > MAX_BYTES || offset + length > newEntryOffset) {
      throw newSource.reportCorruption("block index entry", newEntryOffset);
    }
    if (!sequential || offset < windowOffset || offset + length > windowOffset + windowLength) {
      prefetchedEnd = sequential ? prefetchedEnd : 0;
      long windowEnd = offset + length;
      if (sequential && adjacentCount > 0) {
        long lastEntryOffset = newEntryOffset + (long) adjacentCount * Long.BYTES;
        long adjacentEnd =
            Math.clamp(
                readEndOffset(newSource, tableOffset, lastEntryOffset), windowEnd, newEntryOffset);
        windowEnd =
            Math.clamp(
                offset + Math.min(4 * windowLength, MAX_WINDOW_BYTES), windowEnd, adjacentEnd);
        if (windowEnd - offset >= MIN_PREFETCHING_WINDOW_BYTES && offset >= prefetchedEnd) {
          prefetchBlocks(newSource, tableOffset, newEntryOffset, lastEntryOffset);
          prefetchedEnd = adjacentEnd;
        }
      }
      copyWindow(newSource, offset, (int) (windowEnd - offset));
    }
    blockStart = (int) (offset - windowOffset);
    if (Checksums.computeChecksum(bytes, blockStart + Integer.BYTES, length - Integer.BYTES)
        != LittleEndian.getInt(bytes, blockStart)) {
      throw newSource.reportCorruption("block checksum", offset);
    }
    width = bytes[blockStart + WIDTH_OFFSET];
    boolean shortHeader = (bytes[blockStart + MAGNITUDE_OFFSET] & SHORT_HEADER_FLAG) != 0;
    base = LittleEndian.getLong(bytes, blockStart + BASE_OFFSET) & (shortHeader ? 0xFFFF : -1L);
    slope = shortHeader ? 0 : LittleEndian.getInt(bytes, blockStart + SLOPE_OFFSET);
    valuesOffset = blockStart + (shortHeader ? SHORT_HEADER_BYTES : HEADER_BYTES);
    exceptionCount = Math.max(0, bytes[blockStart + EXCEPTION_COUNT_OFFSET]);
    paletteSize = Math.max(0, -bytes[blockStart + EXCEPTION_COUNT_OFFSET]);
    hasPaletteValues = false;
    exceptionIndexOffset = valuesOffset + BitPacking.getPackedBytes(valueCount, width);
    exceptionValueOffset =
        exceptionIndexOffset + BitPacking.getPackedBytes(exceptionCount, ROW_COUNT_BITS);
    source = newSource;
    entryOffset = newEntryOffset;
    hasExceptionNumbers = false;
  }

  /**
   * Starts to read from the disk the adjacent blocks that an inclusive range of index entries
   * names.
   */
  static void prefetchBlocks(
      ByteSource source, long tableOffset, long firstEntryOffset, long lastEntryOffset) {
    long firstEntry = source.readLong(firstEntryOffset);
    source.prefetchBytes(
        tableOffset + (firstEntry >>> Character.SIZE),
        readEndOffset(source, tableOffset, lastEntryOffset));
  }

  static long readEndOffset(ByteSource source, long tableOffset, long entryOffset) {
    long entry = source.readLong(entryOffset);
    return tableOffset + (entry >>> Character.SIZE) + (char) entry;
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
    return bytes[blockStart + MAGNITUDE_OFFSET] & (SHORT_HEADER_FLAG - 1);
  }

  long getValue(int index) {
    if (paletteSize > 0) {
      return getExceptionValue((int) BitPacking.unpackValue(bytes, valuesOffset, width, index));
    }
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
        + BitPacking.unpackValue(bytes, valuesOffset, width, index);
  }

  /** Reads count values from start. Overwrites the scratch array of cache. */
  void readLongs(int start, int count, long[] target, int targetStart, BlockCache cache) {
    if (paletteSize > 0) {
      int[] differences = cache.getScratch();
      readFromPalette(0, start, count, differences, 0);
      for (int index = 0; index < count; index++) {
        target[targetStart + index] = base + differences[index];
      }
    } else if (BitPacking.isVectorized(width, count)) {
      int[] differences = cache.getScratch();
      BitPacking.unpackInts(bytes, valuesOffset, width, 0, start, count, differences, 0);
      VectorUnpacker.widenInts(differences, base, count, target, targetStart);
    } else {
      BitPacking.unpackLongs(bytes, valuesOffset, width, base, start, count, target, targetStart);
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
    if (paletteSize > 0) {
      readFromPalette((int) base, start, count, target, targetStart);
      return;
    }
    BitPacking.unpackInts(
        bytes, valuesOffset, width, (int) base, start, count, target, targetStart);
    for (int exception = 0; exception < exceptionCount; exception++) {
      int index = getExceptionIndex(exception) - start;
      if (index >= 0 && index < count) {
        target[targetStart + index] = (int) getExceptionValue(exception);
      }
    }
  }

  private void readFromPalette(int addend, int start, int count, int[] target, int targetStart) {
    if (!hasPaletteValues) {
      palette = palette.length == 0 ? new int[MAX_PALETTE_SIZE] : palette;
      BitPacking.unpackInts(
          bytes,
          exceptionValueOffset,
          bytes[blockStart + EXCEPTION_WIDTH_OFFSET],
          0,
          0,
          paletteSize,
          palette,
          0);
      hasPaletteValues = true;
    }
    BitPacking.unpackInts(bytes, valuesOffset, width, 0, start, count, target, targetStart);
    for (int index = targetStart; index < targetStart + count; index++) {
      target[index] = addend + palette[target[index]];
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
