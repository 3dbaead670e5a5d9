package com.caravel.adrollup.store.read;

import java.util.BitSet;

/** An immutable set of positions, which are also addressed by their index in ascending order. */
final class RankedBitSet {
  private static final int WORD_SHIFT = 6;

  private final long[] words;

  /** The number of positions before each word, and then that of all. */
  private final int[] startIndexes;

  RankedBitSet(BitSet positions) {
    words = positions.toLongArray();
    startIndexes = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      startIndexes[word + 1] = startIndexes[word] + Long.bitCount(words[word]);
    }
  }

  int getPosition(int index) {
    int word = 0;
    for (int length = words.length; length > 1; ) {
      int half = length >>> 1;
      word += startIndexes[word + half] <= index ? half : 0;
      length -= half;
    }
    return (word << WORD_SHIFT)
        + Long.numberOfTrailingZeros(Long.expand(1L << (index - startIndexes[word]), words[word]));
  }

  int countPositionsBefore(int position) {
    int word = position >>> WORD_SHIFT;
    return word < words.length
        ? startIndexes[word] + Long.bitCount(words[word] & ~(-1L << position))
        : startIndexes[words.length];
  }

  /**
   * Copies to {@code target} the elements of the first {@code count} positions from {@code
   * startPosition} on, whose element is {@code window[0]}. The arrays may be the same.
   */
  void compressInts(int[] window, int startPosition, int count, int[] target) {
    long mask = -1L << startPosition;
    for (int word = startPosition >>> WORD_SHIFT, index = 0; index < count; word++, mask = -1) {
      long bits = words[word] & mask;
      int offset = (word << WORD_SHIFT) - startPosition;
      for (int end = Math.min(count, index + Long.bitCount(bits)); index < end; bits &= bits - 1) {
        target[index++] = window[offset + Long.numberOfTrailingZeros(bits)];
      }
    }
  }

  /** Works like {@link #compressInts}. */
  void compressLongs(long[] window, int startPosition, int count, long[] target) {
    long mask = -1L << startPosition;
    for (int word = startPosition >>> WORD_SHIFT, index = 0; index < count; word++, mask = -1) {
      long bits = words[word] & mask;
      int offset = (word << WORD_SHIFT) - startPosition;
      for (int end = Math.min(count, index + Long.bitCount(bits)); index < end; bits &= bits - 1) {
        target[index++] = window[offset + Long.numberOfTrailingZeros(bits)];
      }
    }
  }
}
