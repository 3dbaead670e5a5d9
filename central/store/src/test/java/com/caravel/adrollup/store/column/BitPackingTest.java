package com.caravel.adrollup.store.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The build runs this class with the optimizing compiler, which alone emits vector instructions.
 */
class BitPackingTest {
  /** Enough for the later seeds to run compiled code. */
  static IntStream listSeeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void vectorMasksEqualTestsOfSingleRows(int seed) {
    assumeTrue(VectorUnpacker.isSupported());
    SplittableRandom random = new SplittableRandom(seed);
    for (int lowCode : new int[] {0, 31, 32, 1_000}) {
      int[] codes = random.ints(PackedColumn.MAX_VALUE_COUNT, lowCode, lowCode + 200).toArray();
      int[] members = random.ints(64).toArray();
      long[] mask = random.longs(RowMasks.WORD_COUNT).toArray();
      mask[3] = 0;
      int startCode = lowCode + random.nextInt(100);
      int endCode = lowCode == 0 ? Integer.MAX_VALUE : startCode + random.nextInt(100);
      int[] expected =
          BitSet.valueOf(mask).stream()
              .filter(
                  row ->
                      (codes[row] >= startCode / 2 && codes[row] < startCode)
                          || codes[row] >= endCode)
              .filter(row -> ((members[codes[row] / 32] >>> codes[row]) & 1) == 1)
              .toArray();
      assertThat(VectorMasks.fitsOneVector(lowCode, lowCode + 199)).isTrue();
      VectorMasks.removeRanges(codes, 0, startCode / 2, startCode, endCode, mask);
      VectorMasks.retainMembers(codes, lowCode, members, mask);
      assertThat(BitSet.valueOf(mask).stream().toArray()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void vectorUnpackingEqualsScalarUnpacking(int seed) {
    assumeTrue(VectorUnpacker.isSupported());
    SplittableRandom random = new SplittableRandom(seed);
    byte[] source = new byte[1024];
    random.nextBytes(source);
    for (int width = 1; width <= VectorUnpacker.MAX_WIDTH; width++) {
      for (int start = 0; start < 9; start++) {
        int count = VectorUnpacker.MIN_COUNT + random.nextInt(40);
        int[] expected = new int[count + 2];
        for (int index = 0; index < count; index++) {
          expected[1 + index] = 5 + (int) BitPacking.unpackValue(source, 0, width, start + index);
        }
        int[] actual = new int[count + 2];
        VectorUnpacker.unpackInts(source, start * width, width, 5, count, actual, 1);
        assertThat(actual).as("width=%d, start=%d", width, start).isEqualTo(expected);

        long base = random.nextLong();
        long[] widened = new long[count];
        VectorUnpacker.widenInts(expected, base, count, widened, 0);
        assertThat(widened)
            .isEqualTo(
                Arrays.stream(expected, 0, count).mapToLong(value -> base + value).toArray());
      }
    }
  }
}
