package com.caravel.adrollup.store.column;

/**
 * Operations on a mask: {@link #WORD_COUNT} words with a bit for each row of a {@link
 * PackedColumn}. An array of codes has an element for every bit, whose value matters only if the
 * bit is set.
 */
public final class RowMasks {
  public static final int WORD_COUNT = PackedColumn.MAX_VALUE_COUNT / Long.SIZE;

  /** The words that must follow the last code's word in a set of members. */
  public static final int MEMBER_PADDING_WORDS = BitPacking.PADDING_BYTES / Integer.BYTES;

  private RowMasks() {}

  /** Sets the first rowCount bits of mask, and clears the others. */
  public static void setRows(long[] mask, int rowCount) {
    for (int word = 0; word < WORD_COUNT; word++) {
      int bitCount = Math.max(0, rowCount - word * Long.SIZE);
      mask[word] = bitCount >= Long.SIZE ? -1 : (1L << bitCount) - 1;
    }
  }

  public static int countRows(long[] mask) {
    int count = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      count += Long.bitCount(mask[word]);
    }
    return count;
  }

  /** Writes the rows of mask to positions in ascending order, and returns their number. */
  public static int listRows(long[] mask, int[] positions) {
    int count = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        positions[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /**
   * Clears the rows whose code is in [first, second) or [third, fourth). The bounds ascend from 0.
   */
  public static void removeRanges(
      int[] codes, int first, int second, int third, int fourth, long[] mask) {
    if (BitPacking.USES_VECTORS) {
      VectorMasks.removeRanges(codes, first, second, third, fourth, mask);
      return;
    }
    for (int word = 0; word < WORD_COUNT; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        int code = codes[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
        mask[word] ^=
            (code >= first && code < second) || (code >= third && code < fourth)
                ? Long.lowestOneBit(bits)
                : 0;
      }
    }
  }

  /** Keeps the rows whose code, which is in [lowCode, highCode], has its bit set in members. */
  public static void retainMembers(
      int[] codes, int lowCode, int highCode, int[] members, long[] mask) {
    if (BitPacking.USES_VECTORS && VectorMasks.fitsOneVector(lowCode, highCode)) {
      VectorMasks.retainMembers(codes, lowCode, members, mask);
      return;
    }
    for (int word = 0; word < WORD_COUNT; word++) {
      long kept = 0;
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        int code = codes[word * Long.SIZE + bit];
        kept |= ((members[code >>> 5] >>> code) & 1L) << bit;
      }
      mask[word] = kept;
    }
  }
}
