package com.caravel.adrollup.model.batch;

import java.nio.ByteBuffer;

/** Writes the column encodings that {@link BatchCodec} specifies into a heap buffer. */
final class ColumnWriter {
  private final ByteBuffer target;
  private final byte[] bytes;

  /** Writes to target, a heap buffer whose array offset is 0. */
  @SuppressWarnings("ByteBufferBackingArray")
  ColumnWriter(ByteBuffer target) {
    this.target = target;
    this.bytes = target.array();
  }

  void writeLongs(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int planeCount = writeFrame(minimum, maximum);
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      int start = reserveBytes(count);
      for (int index = 0; index < count; index++) {
        bytes[start + index] = (byte) ((values[index] - minimum) >>> shift);
      }
    }
  }

  void writeInts(int[] values, int count) {
    int minimum = count == 0 ? 0 : values[0];
    int maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int planeCount = writeFrame(minimum, maximum);
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      int start = reserveBytes(count);
      for (int index = 0; index < count; index++) {
        bytes[start + index] = (byte) ((values[index] - minimum) >>> shift);
      }
    }
  }

  /** Writes the count slices bytes[offsets[i], offsets[i + 1]), where offsets[0] is 0. */
  void writeSlices(byte[] bytes, int[] offsets, int count) {
    int[] lengths = new int[count];
    for (int index = 0; index < count; index++) {
      lengths[index] = offsets[index + 1] - offsets[index];
    }
    writeInts(lengths, count);
    target.put(bytes, 0, offsets[count]);
  }

  /** Writes an integer column's base and plane count, and returns the plane count. */
  private int writeFrame(long minimum, long maximum) {
    // The difference may wrap; it is correct as an unsigned number.
    int planeCount =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
    target.putLong(minimum).put((byte) planeCount);
    return planeCount;
  }

  private int reserveBytes(int byteCount) {
    int start = target.position();
    target.position(start + byteCount);
    return start;
  }
}
