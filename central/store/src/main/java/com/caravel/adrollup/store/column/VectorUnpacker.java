package com.caravel.adrollup.store.column;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The SIMD form of {@link BitPacking#unpackInts}. */
final class VectorUnpacker {
  static final int MAX_WIDTH = 31;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(
          int.class, VectorShape.forBitSize(Math.max(Long.SIZE, LONGS.vectorBitSize() / 2)));

  /** The smallest count that {@link #unpackInts} accepts. */
  static final int MIN_COUNT = INTS.length();

  private VectorUnpacker() {}

  /** Returns whether a vector's values fill whole bytes, as {@link #unpackInts} requires. */
  static boolean isSupported() {
    return INTS.length() % Byte.SIZE == 0 && BYTES.length() <= BitPacking.PADDING_BYTES;
  }

  /** Each lane joins the two 32-bit words that hold its value, then shifts and masks them. */
  static void unpackInts(
      byte[] source, int bitOffset, int width, int base, int count, int[] target, int targetStart) {
    int wholeCount = INTS.loopBound(count);
    unpackVectors(source, bitOffset, width, base, wholeCount, target, targetStart);
    if (wholeCount < count) {
      // The last vector overlaps the one before it.
      int start = count - INTS.length();
      unpackVectors(
          source,
          bitOffset + start * width,
          width,
          base,
          INTS.length(),
          target,
          targetStart + start);
    }
  }

  /** Sets target[targetStart + i] to base + values[i], for i in [0, count). */
  static void widenInts(int[] values, long base, int count, long[] target, int targetStart) {
    int index = 0;
    for (; index < LONGS.loopBound(count); index += LONGS.length()) {
      LongVector widened =
          (LongVector)
              IntVector.fromArray(HALF_INTS, values, index)
                  .convertShape(VectorOperators.I2L, LONGS, 0);
      widened.add(base).intoArray(target, targetStart + index);
    }
    for (; index < count; index++) {
      target[targetStart + index] = base + values[index];
    }
  }

  private static void unpackVectors(
      byte[] source, int bitOffset, int width, int base, int count, int[] target, int targetStart) {
    IntVector laneOffsets = IntVector.zero(INTS).addIndex(1).mul(width).add(bitOffset & 7);
    IntVector lowWords = laneOffsets.lanewise(VectorOperators.LSHR, 5);
    IntVector highWords = lowWords.add(1);
    IntVector lowShifts = laneOffsets.and(31);
    IntVector highShifts = lowShifts.lanewise(VectorOperators.XOR, 31);
    int mask = (1 << width) - 1;
    int position = bitOffset >>> 3;
    int vectorBytes = width * INTS.length() / Byte.SIZE;
    for (int index = 0; index < count; index += INTS.length(), position += vectorBytes) {
      IntVector words = ByteVector.fromArray(BYTES, source, position).reinterpretAsInts();
      IntVector low = lowWords.selectFrom(words).lanewise(VectorOperators.LSHR, lowShifts);
      IntVector high =
          highWords.selectFrom(words.add(words)).lanewise(VectorOperators.LSHL, highShifts);
      low.or(high).and(mask).add(base).intoArray(target, targetStart + index);
    }
  }
}
