package com.caravel.adrollup.model.batch;

import static com.caravel.adrollup.model.batch.CorruptBatchException.checkRange;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what {@link ColumnWriter} wrote, and throws CorruptBatchException on any other input. */
final class ColumnReader {
  private final ByteBuffer source;
  private final byte[] bytes;

  /** Reads the remaining bytes of source, a heap buffer whose array offset is 0. */
  @SuppressWarnings("ByteBufferBackingArray")
  ColumnReader(ByteBuffer source) {
    this.source = source;
    this.bytes = source.array();
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  int readCount(String name) {
    return checkRange(name, source.getInt(consumeBytes(Integer.BYTES)), 0, source.remaining());
  }

  void readLongs(long[] target) {
    Arrays.fill(target, source.getLong(consumeBytes(Long.BYTES)));
    int planeCount = checkRange("planeCount", bytes[consumeBytes(1)], 0, Long.BYTES);
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      int start = consumeBytes(target.length);
      for (int index = 0; index < target.length; index++) {
        target[index] += (bytes[start + index] & 0xFFL) << shift;
      }
    }
  }

  /** Fills target with a column whose values must be in [0, maxValue]. */
  void readInts(String name, int[] target, int maxValue) {
    Arrays.fill(target, (int) source.getLong(consumeBytes(Long.BYTES)));
    int planeCount = checkRange("planeCount", bytes[consumeBytes(1)], 0, Integer.BYTES);
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      int start = consumeBytes(target.length);
      for (int index = 0; index < target.length; index++) {
        target[index] += (bytes[start + index] & 0xFF) << shift;
      }
    }
    int signBits = 0;
    for (int value : target) {
      signBits |= value | (maxValue - value);
    }
    if (signBits < 0) {
      throw new CorruptBatchException(
          "column %s has a value outside [0, %d]".formatted(name, maxValue));
    }
  }

  /** Reads offsets.length - 1 slices, fills offsets, and returns the concatenated slices. */
  byte[] readSlices(String name, int[] offsets, int maxSliceLength) {
    int[] lengths = new int[offsets.length - 1];
    readInts(name, lengths, maxSliceLength);
    long byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      byteCount += lengths[index];
      offsets[index + 1] = (int) byteCount;
    }
    int start = consumeBytes(byteCount);
    return Arrays.copyOfRange(bytes, start, start + (int) byteCount);
  }

  /** Returns the tag of the next optional column, which must exceed lastTag, or 0 at the end. */
  int readTag(int lastTag, int maxTag) {
    return source.hasRemaining()
        ? checkRange("columnTag", bytes[consumeBytes(1)], lastTag + 1, maxTag)
        : 0;
  }

  /** Advances past byteCount bytes, and returns the offset of the first. */
  private int consumeBytes(long byteCount) {
    if (byteCount > source.remaining()) {
      throw new CorruptBatchException(
          "a column needs %d bytes, but %d remain".formatted(byteCount, source.remaining()));
    }
    int start = source.position();
    source.position(start + (int) byteCount);
    return start;
  }
}
