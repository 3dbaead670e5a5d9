package com.caravel.adrollup.store.column;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The SIMD forms of {@link RowMasks}. */
final class VectorMasks {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  private VectorMasks() {}

  static void removeRanges(int[] codes, int first, int second, int third, int fourth, long[] mask) {
    IntVector firstWidth = IntVector.broadcast(INTS, second - first);
    IntVector secondWidth = IntVector.broadcast(INTS, fourth - third);
    for (int word = 0; word < RowMasks.WORD_COUNT; word++) {
      if (mask[word] != 0) {
        long removed = 0;
        for (int bit = 0; bit < Long.SIZE; bit += INTS.length()) {
          IntVector values = IntVector.fromArray(INTS, codes, word * Long.SIZE + bit);
          removed |=
              values
                      .sub(first)
                      .compare(VectorOperators.ULT, firstWidth)
                      .or(values.sub(third).compare(VectorOperators.ULT, secondWidth))
                      .toLong()
                  << bit;
        }
        mask[word] &= ~removed;
      }
    }
  }

  /** Returns whether one vector holds the members' bits of the codes [lowCode, highCode]. */
  static boolean fitsOneVector(int lowCode, int highCode) {
    return (highCode >>> 5) - (lowCode >>> 5) < INTS.length();
  }

  static void retainMembers(int[] codes, int lowCode, int[] members, long[] mask) {
    int firstWord = lowCode >>> 5;
    IntVector table = IntVector.fromArray(INTS, members, firstWord);
    for (int word = 0; word < RowMasks.WORD_COUNT; word++) {
      if (mask[word] != 0) {
        long kept = 0;
        for (int bit = 0; bit < Long.SIZE; bit += INTS.length()) {
          IntVector values = IntVector.fromArray(INTS, codes, word * Long.SIZE + bit);
          kept |=
              values
                      .lanewise(VectorOperators.LSHR, 5)
                      .sub(firstWord)
                      .selectFrom(table)
                      .lanewise(VectorOperators.LSHR, values)
                      .and(1)
                      .eq(1)
                      .toLong()
                  << bit;
        }
        mask[word] &= kept;
      }
    }
  }
}
