package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.store.column.BitPacking;
import com.caravel.adrollup.store.column.LittleEndian;
import java.util.Arrays;

/**
 * A non-descending map from the codes of one dictionary to those of another. The identity takes no
 * space, a map to a small dictionary two bytes for each code, and any other about one. Immutable.
 */
public final class Translation {
  private static final int RUN_SHIFT = 5;
  private static final int OBJECT_BYTES = 160;

  private final int size;
  private final boolean isIdentity;

  /** The values, if they fit. */
  private final char[] narrowValues;

  /** Otherwise, the value of the first code of each run of codes. */
  private final int[] bases;

  /** Each value's distance from its base, bit-packed. */
  private final byte[] distances;

  private final int width;

  public Translation(int... values) {
    size = values.length;
    int equalCount = 0;
    while (equalCount < size && values[equalCount] == equalCount) {
      equalCount++;
    }
    isIdentity = equalCount == size;
    boolean isPacked = !isIdentity && values[size - 1] > Character.MAX_VALUE;
    narrowValues = new char[isIdentity || isPacked ? 0 : size];
    for (int code = 0; code < narrowValues.length; code++) {
      narrowValues[code] = (char) values[code];
    }
    long[] unpacked = new long[isPacked ? size : 0];
    bases = new int[Math.ceilDiv(unpacked.length, 1 << RUN_SHIFT)];
    Arrays.setAll(bases, run -> values[run << RUN_SHIFT]);
    long usedBits = 0;
    for (int code = 0; code < unpacked.length; code++) {
      unpacked[code] = (long) values[code] - bases[code >>> RUN_SHIFT];
      usedBits |= unpacked[code];
    }
    width = BitPacking.getBitWidth(usedBits);
    distances =
        new byte[isPacked ? BitPacking.getPackedBytes(size, width) + BitPacking.PADDING_BYTES : 0];
    var _ = BitPacking.packValues(unpacked, unpacked.length, 0, width, distances, 0);
  }

  public int size() {
    return size;
  }

  public int translateCode(int code) {
    if (isIdentity) {
      return code;
    }
    return narrowValues.length > 0 ? narrowValues[code] : unpackValue(code);
  }

  /** Translates the first {@code count} of {@code codes} in place. */
  public void translateCodes(int[] codes, int count) {
    char[] values = narrowValues;
    if (values.length > 0) {
      for (int index = 0; index < count; index++) {
        codes[index] = values[codes[index]];
      }
    } else if (!isIdentity) {
      for (int index = 0; index < count; index++) {
        codes[index] = unpackValue(codes[index]);
      }
    }
  }

  /** Translates the elements of {@code codes} at the first {@code count} of {@code indexes}. */
  public void translateCodes(int[] codes, int[] indexes, int count) {
    for (int position = 0; !isIdentity && position < count; position++) {
      codes[indexes[position]] = translateCode(codes[indexes[position]]);
    }
  }

  /** Returns this map followed by {@code next}. */
  Translation appendMap(int[] next) {
    int[] values = new int[size];
    for (int code = 0; code < size; code++) {
      values[code] = next[translateCode(code)];
    }
    return new Translation(values);
  }

  long estimateByteSize() {
    return OBJECT_BYTES
        + (long) Character.BYTES * narrowValues.length
        + (long) Integer.BYTES * bases.length
        + distances.length;
  }

  private int unpackValue(int code) {
    long bit = (long) code * width;
    long word = LittleEndian.getLong(distances, (int) (bit >>> 3)) >>> (bit & 7);
    return bases[code >>> RUN_SHIFT] + (int) (word & ((1L << width) - 1));
  }
}
