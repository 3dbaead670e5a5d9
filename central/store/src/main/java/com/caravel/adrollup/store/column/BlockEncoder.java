package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;

/** Writes the format of {@link Block}. Not thread-safe. */
final class BlockEncoder {
  /** At most one value in this many is an exception. */
  private static final int VALUES_PER_EXCEPTION = 16;

  /** Exceptions slow decoding, so they must save at least this many bits of a block. */
  private static final int MIN_SAVED_BITS = 256;

  private static final int MAX_EXCEPTION_COUNT = Block.ROW_COUNT / VALUES_PER_EXCEPTION;

  private final long[] exceptionIndexes = new long[MAX_EXCEPTION_COUNT];
  private final long[] exceptionValues = new long[Block.MAX_PALETTE_SIZE];
  private final PaletteBuilder paletteBuilder = new PaletteBuilder();
  private long minimum;
  private long maximum;

  /**
   * Appends a block of values[0, count) to output, and overwrites values.
   *
   * @param column selects whether a slope or a palette may shrink the values
   * @return the length of the block in bytes
   */
  int encodeBlock(long[] values, int count, int column, ByteOutput output) {
    boolean ascending = column == Table.KEY_COLUMN;
    findBounds(values, count);
    int magnitudeBits = BitPacking.getBitWidth(getMagnitude(minimum) | getMagnitude(maximum));
    int slope = ascending ? subtractSlope(values, count) : 0;
    int fullWidth = BitPacking.getBitWidth(maximum - minimum);
    int width = ascending ? fullWidth : selectWidth(values, count, fullWidth);
    int paletteSize =
        column == Table.PALETTE_COLUMN && width > 1 && fullWidth < Integer.SIZE
            ? paletteBuilder.replaceValues(
                values, count, fullWidth, count * width - MIN_SAVED_BITS, exceptionValues)
            : 0;
    int exceptionCount =
        width == fullWidth || paletteSize > 0 ? 0 : extractExceptions(values, count, width);
    width = paletteSize > 0 ? BitPacking.getBitWidth(paletteSize - 1L) : width;

    byte[] target =
        output.reserveBytes(Block.HEADER_BYTES + count * Long.BYTES + BitPacking.PADDING_BYTES);
    int start = output.getLength();
    boolean shortHeader = slope == 0 && minimum == (char) minimum;
    target[start + Block.WIDTH_OFFSET] = (byte) width;
    target[start + Block.EXCEPTION_COUNT_OFFSET] = (byte) (exceptionCount - paletteSize);
    target[start + Block.EXCEPTION_WIDTH_OFFSET] = (byte) fullWidth;
    target[start + Block.MAGNITUDE_OFFSET] =
        (byte) (magnitudeBits | (shortHeader ? Block.SHORT_HEADER_FLAG : 0));
    LittleEndian.setLong(target, start + Block.BASE_OFFSET, minimum);
    LittleEndian.setInt(target, start + Block.SLOPE_OFFSET, slope);
    int end =
        BitPacking.packValues(
            values,
            count,
            paletteSize > 0 ? 0 : minimum,
            width,
            target,
            start + (shortHeader ? Block.SHORT_HEADER_BYTES : Block.HEADER_BYTES));
    end =
        BitPacking.packValues(
            exceptionIndexes, exceptionCount, 0, Block.ROW_COUNT_BITS, target, end);
    end =
        BitPacking.packValues(
            exceptionValues, exceptionCount + paletteSize, minimum, fullWidth, target, end);
    LittleEndian.setInt(
        target,
        start,
        Checksums.computeChecksum(target, start + Integer.BYTES, end - start - Integer.BYTES));
    output.setLength(end);
    return end - start;
  }

  private static long getMagnitude(long value) {
    return value < 0 ? -value : value;
  }

  private void findBounds(long[] values, int count) {
    long lowest = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      lowest = Math.min(lowest, values[index]);
      highest = Math.max(highest, values[index]);
    }
    minimum = lowest;
    maximum = highest;
  }

  /**
   * Subtracts the line from the first to the last value if they are the bounds; returns its slope.
   */
  private int subtractSlope(long[] values, int count) {
    long range = maximum - minimum;
    if (values[0] != minimum
        || values[count - 1] != maximum
        || range <= 0
        || range > Integer.MAX_VALUE) {
      return 0;
    }
    long slope = Math.min((range << Block.SLOPE_FRACTION_BITS) / (count - 1), Integer.MAX_VALUE);
    for (int index = 0; index < count; index++) {
      values[index] -= (slope * index) >> Block.SLOPE_FRACTION_BITS;
    }
    findBounds(values, count);
    return (int) slope;
  }

  /** Returns the narrowest width that few enough values exceed, if it saves space. */
  private int selectWidth(long[] values, int count, int fullWidth) {
    int maxExceptionCount = count / VALUES_PER_EXCEPTION;
    int low = 0;
    int high = fullWidth;
    int exceptionCount = 0;
    // Most blocks are decided by the first probe (dense) or the second (sparse).
    for (int probeCount = 0; low < high; probeCount++) {
      int width = probeCount == 0 ? high - 1 : probeCount == 1 ? low : (low + high) >>> 1;
      int widerCount = countWiderValues(values, count, width);
      if (widerCount <= maxExceptionCount) {
        high = width;
        exceptionCount = widerCount;
      } else {
        low = width + 1;
      }
    }
    int savedBits =
        count * (fullWidth - high) - exceptionCount * (fullWidth + Block.ROW_COUNT_BITS);
    return savedBits >= MIN_SAVED_BITS ? high : fullWidth;
  }

  private int countWiderValues(long[] values, int count, int width) {
    long base = minimum;
    long widerCount = 0;
    for (int index = 0; index < count; index++) {
      long highBits = (values[index] - base) >>> width;
      widerCount += (highBits | -highBits) >>> (Long.SIZE - 1);
    }
    return (int) widerCount;
  }

  private int extractExceptions(long[] values, int count, int width) {
    long base = minimum;
    int exceptionCount = 0;
    for (int index = 0; index < count; index++) {
      if ((values[index] - base) >>> width != 0) {
        exceptionIndexes[exceptionCount] = index;
        exceptionValues[exceptionCount++] = values[index];
        values[index] = base;
      }
    }
    return exceptionCount;
  }
}
