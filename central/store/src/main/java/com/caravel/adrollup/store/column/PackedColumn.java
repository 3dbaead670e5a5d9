package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;
import java.util.Arrays;

/**
 * Up to {@link #MAX_VALUE_COUNT} values, as differences from a base that is stored elsewhere, like
 * their bit width. An instance holds a verified copy of one such column. Not thread-safe.
 *
 * <p>Format: the little-endian int32 CRC-32C of the packed differences, and then those. A column of
 * width 0 takes no bytes.
 */
public final class PackedColumn {
  public static final int MAX_VALUE_COUNT = 1024;

  /** Unpacking one value costs as much as unpacking this many with vectors. */
  private static final int ROWS_PER_SINGLE_READ = 12;

  private byte[] bytes = new byte[0];
  private int width;
  private long base;

  /** Returns the width of differences up to the unsigned value maxDifference. */
  public static int getWidth(long maxDifference) {
    return BitPacking.getBitWidth(maxDifference);
  }

  public static int getByteCount(int valueCount, int width) {
    return width == 0 ? 0 : Integer.BYTES + BitPacking.getPackedBytes(valueCount, width);
  }

  public static void writeValues(
      long[] values, int count, long base, int width, ByteOutput output) {
    if (width > 0) {
      byte[] target = output.reserveBytes(getByteCount(count, width) + BitPacking.PADDING_BYTES);
      int start = output.getLength() + Integer.BYTES;
      int end = BitPacking.packValues(values, count, base, width, target, start);
      LittleEndian.setInt(
          target, start - Integer.BYTES, Checksums.computeChecksum(target, start, end - start));
      output.setLength(end);
    }
  }

  public void load(ByteSource source, long offset, int valueCount, long newBase, int newWidth) {
    base = newBase;
    width = newWidth;
    if (width > 0) {
      int length = getByteCount(valueCount, width);
      if (bytes.length < length + BitPacking.PADDING_BYTES) {
        bytes = new byte[2 * length + BitPacking.PADDING_BYTES];
      }
      source.copyVerified(offset, bytes, length, "column");
    }
  }

  public void readInts(int start, int count, int[] target) {
    BitPacking.unpackInts(bytes, Integer.BYTES, width, (int) base, start, count, target, 0);
  }

  /**
   * Reads the values at the first count of the ascending positions from start. Overwrites scratch.
   */
  public void readSelectedLongs(
      int start, int[] positions, int count, long[] target, int[] scratch) {
    int rowCount = count == 0 ? 0 : positions[count - 1] + 1;
    if (count * ROWS_PER_SINGLE_READ > rowCount && BitPacking.isVectorized(width, rowCount)) {
      BitPacking.unpackInts(bytes, Integer.BYTES, width, 0, start, rowCount, scratch, 0);
      for (int index = 0; index < count; index++) {
        target[index] = base + scratch[positions[index]];
      }
    } else if (width == 0) {
      Arrays.fill(target, 0, count, base);
    } else {
      for (int index = 0; index < count; index++) {
        target[index] =
            base + BitPacking.unpackValue(bytes, Integer.BYTES, width, start + positions[index]);
      }
    }
  }

  /** Reads count values from start. Overwrites scratch. */
  public void readLongs(int start, int count, long[] target, int[] scratch) {
    if (BitPacking.isVectorized(width, count)) {
      BitPacking.unpackInts(bytes, Integer.BYTES, width, 0, start, count, scratch, 0);
      VectorUnpacker.widenInts(scratch, base, count, target, 0);
    } else {
      BitPacking.unpackLongs(bytes, Integer.BYTES, width, base, start, count, target, 0);
    }
  }
}
