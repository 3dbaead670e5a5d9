package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.SpillArena;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Some of a dictionary's codes, which it numbers in ascending order. It takes 1.5 bits for each
 * code of the dictionary. Any number of threads may add codes, and afterwards look them up.
 */
final class CodeSet {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;

  /** The number of members before each word. */
  private final int[] memberCounts;

  /** Creates an empty set of codes below codeCount. */
  CodeSet(int codeCount) {
    words = new long[Math.ceilDiv(codeCount, Long.SIZE)];
    memberCounts = new int[words.length + 1];
  }

  void addCodes(int[] codes, int count) {
    for (int row = 0; row < count; row++) {
      // A write would evict the line from the other threads' caches.
      if ((words[codes[row] >>> 6] & (1L << codes[row])) == 0) {
        var _ = (long) WORD.getAndBitwiseOr(words, codes[row] >>> 6, 1L << codes[row]);
      }
    }
  }

  /** Ends the additions, and returns the members in ascending order. */
  IntArray finishSet(SpillArena arena) throws IOException {
    for (int index = 0; index < words.length; index++) {
      memberCounts[index + 1] = memberCounts[index] + Long.bitCount(words[index]);
    }
    IntArray members = arena.allocateArray(memberCounts[words.length]);
    for (int index = 0, count = 0; index < words.length; index++) {
      for (long bits = words[index]; bits != 0; bits &= bits - 1) {
        members.set(count++, index * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    return members;
  }

  /** Replaces the members codes[0, count) by their indexes in the result of {@link #finishSet}. */
  void convertToIndexes(int[] codes, int count) {
    for (int row = 0; row < count; row++) {
      int word = codes[row] >>> 6;
      codes[row] = memberCounts[word] + Long.bitCount(words[word] & ~(-1L << codes[row]));
    }
  }
}
