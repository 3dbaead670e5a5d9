package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ByteSlices;

/**
 * Finds the end of the plain text in a JSON string. A stop byte is a quotation mark, a backslash, a
 * control character, or a byte that is not ASCII.
 */
final class StringScanner {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private StringScanner() {}

  /**
   * Returns the offset of the first stop byte in bytes[start, limit), or at least limit. The array
   * must have a word after limit.
   */
  static int findStop(byte[] bytes, int start, int limit) {
    int offset = start;
    for (; offset < limit; offset += Long.BYTES) {
      long word = ByteSlices.readWord(bytes, offset);
      // A borrow or a byte above 0x7F can set only bits at or after the first stop byte.
      long stopBits =
          (((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                  | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS)
                  | (word - ' ' * LOW_BITS)
                  | word)
              & HIGH_BITS;
      if (stopBits != 0) {
        return offset + Long.numberOfTrailingZeros(stopBits) / Byte.SIZE;
      }
    }
    return offset;
  }
}
