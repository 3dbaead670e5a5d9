package com.caravel.adrollup.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on byte ranges, eight bytes at a time. */
public final class ByteSlices {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final int SHORT_COPY_BYTES = 3 * Long.BYTES;

  private ByteSlices() {}

  /** Returns the eight bytes at bytes[offset] as a little-endian integer. */
  public static long readWord(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  public static void writeWord(byte[] bytes, int offset, long word) {
    WORD.set(bytes, offset, word);
  }

  /** Works like {@link #readWord}, and reads zeros after the end of bytes. */
  public static long readPaddedWord(byte[] bytes, int offset) {
    int lastOffset = bytes.length - Long.BYTES;
    if (offset <= lastOffset) {
      return readWord(bytes, offset);
    }
    if (lastOffset >= 0 && offset < bytes.length) {
      return readWord(bytes, lastOffset) >>> ((offset - lastOffset) * Byte.SIZE);
    }
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[index]);
    }
    return word;
  }

  /**
   * Copies length bytes from source[start] to target[position], and may overwrite the bytes after
   * them. For short ranges, three words cost less than a call of System.arraycopy.
   */
  public static void appendBytes(
      byte[] source, int start, int length, byte[] target, int position) {
    if (length <= SHORT_COPY_BYTES
        && start <= source.length - SHORT_COPY_BYTES
        && position <= target.length - SHORT_COPY_BYTES) {
      WORD.set(target, position, readWord(source, start));
      WORD.set(target, position + Long.BYTES, readWord(source, start + Long.BYTES));
      WORD.set(target, position + 2 * Long.BYTES, readWord(source, start + 2 * Long.BYTES));
    } else {
      System.arraycopy(source, start, target, position, length);
    }
  }

  /** Returns the mask of a word's first byteCount bytes. byteCount may be outside [0, 8]. */
  public static long getWordMask(int byteCount) {
    int halfShift = Math.min(Math.max(byteCount, 0), Long.BYTES) * (Byte.SIZE / 2);
    return ~(-1L << halfShift << halfShift);
  }

  public static boolean isAscii(byte[] bytes, int start, int end) {
    long bits = 0;
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      bits |= readWord(bytes, offset);
    }
    for (; offset < end; offset++) {
      bits |= bytes[offset];
    }
    return (bits & HIGH_BITS) == 0;
  }

  /** Returns the offset of the first ASCII character value in bytes[start, end), or end. */
  public static int findByte(byte[] bytes, int start, int end, char value) {
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      long difference = readWord(bytes, offset) ^ (value * LOW_BITS);
      long zeroBytes = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (zeroBytes != 0) {
        return offset + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (offset < end && bytes[offset] != value) {
      offset++;
    }
    return offset;
  }
}
