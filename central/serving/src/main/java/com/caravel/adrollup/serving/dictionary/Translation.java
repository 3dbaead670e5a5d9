package com.caravel.adrollup.serving.dictionary;

import com.caravel.adrollup.store.column.BitPacking;
import com.caravel.adrollup.store.column.LittleEndian;
import java.util.Arrays;

/**
 * A non-descending map from the codes of one dictionary to those of another, in about a byte for
 * each. Immutable.
 */
public final class Translation {
  private static final int RUN_SHIFT = 5;
  private static final int OBJECT_BYTES = 160;

  private final int size;

  /** The value of the first code of each run of codes. */
  private final int[] bases;

  /** Each value's distance from its base, bit-packed. */
  private final byte[] distances;

  private final int width;

  public Translation(int... values) {
    size = values.length;
    bases = new int[Math.ceilDiv(size, 1 << RUN_SHIFT)];
    Arrays.setAll(bases, run -> values[run << RUN_SHIFT]);
    long[] unpacked = new long[size];
    long usedBits = 0;
    for (int code = 0; code < size; code++) {
      unpacked[code] = (long) values[code] - bases[code >>> RUN_SHIFT];
      usedBits |= unpacked[code];
    }
    width = BitPacking.getBitWidth(usedBits);
    distances = new byte[BitPacking.getPackedBytes(size, width) + BitPacking.PADDING_BYTES];
    var _ = BitPacking.packValues(unpacked, size, 0, width, distances, 0);
  }

  public int size() {
    return size;
  }

  public int translateCode(int code) {
    long bit = (long) code * width;
    long word = LittleEndian.getLong(distances, (int) (bit >>> 3)) >>> (bit & 7);
    return bases[code >>> RUN_SHIFT] + (int) (word & ((1L << width) - 1));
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
    return OBJECT_BYTES + (long) Integer.BYTES * bases.length + distances.length;
  }
}
