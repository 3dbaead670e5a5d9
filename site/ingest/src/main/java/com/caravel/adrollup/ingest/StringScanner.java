package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.VectorSupport;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the end of the plain text in a JSON string. A stop byte is a quotation mark, a backslash, a
 * control character, or a byte that is not ASCII.
 */
final class StringScanner {
  /** The number of bytes after the search limit that must be inside the array. */
  static final int PADDING_BYTES = 32;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private StringScanner() {}

  /** Returns the offset of the first stop byte in bytes[start, limit), or at least limit. */
  static int findStop(byte[] bytes, int start, int limit) {
    return VectorSupport.IS_ENABLED
        ? Vectorized.findStop(bytes, start, limit)
        : findStopInWords(bytes, start, limit);
  }

  static int findStopInWords(byte[] bytes, int start, int limit) {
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

  /** Is loaded only if the JVM has the Vector API. */
  static final class Vectorized {
    private static final VectorSpecies<Byte> SPECIES =
        ByteVector.SPECIES_PREFERRED.length() < PADDING_BYTES
            ? ByteVector.SPECIES_PREFERRED
            : ByteVector.SPECIES_256;

    private Vectorized() {}

    static int findStop(byte[] bytes, int start, int limit) {
      int offset = start;
      for (; offset < limit; offset += SPECIES.length()) {
        ByteVector text = ByteVector.fromArray(SPECIES, bytes, offset);
        int lane = text.eq((byte) '"').or(text.eq((byte) '\\')).or(text.lt((byte) ' ')).firstTrue();
        if (lane < SPECIES.length()) {
          return offset + lane;
        }
      }
      return offset;
    }
  }
}
