package com.caravel.adrollup.store.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BitPackingTest {
  @Test
  void vectorMasksEqualTestsOfSingleRows() {
    assumeTrue(VectorUnpacker.isSupported());
    SplittableRandom random = new SplittableRandom(1);
    for (int lowCode : new int[] {0, 31, 32, 1_000}) {
      int[] codes = random.ints(PackedColumn.MAX_VALUE_COUNT, lowCode, lowCode + 200).toArray();
      int[] members = random.ints(64).toArray();
      long[] mask = random.longs(RowMasks.WORD_COUNT).toArray();
      mask[3] = 0;
      int startCode = lowCode + random.nextInt(100);
      int endCode = lowCode == 0 ? Integer.MAX_VALUE : startCode + random.nextInt(100);
      int[] expected =
          BitSet.valueOf(mask).stream()
              .filter(row -> codes[row] < startCode || codes[row] >= endCode)
              .filter(row -> ((members[codes[row] / 32] >>> codes[row]) & 1) == 1)
              .toArray();
      assertThat(VectorMasks.fitsOneVector(lowCode, lowCode + 199)).isTrue();
      VectorMasks.removeRange(codes, startCode, endCode, mask);
      VectorMasks.retainMembers(codes, lowCode, members, mask);
      assertThat(BitSet.valueOf(mask).stream().toArray()).isEqualTo(expected);
    }
  }

  @Test
  void vectorUnpackingEqualsScalarUnpacking() {
    assumeTrue(VectorUnpacker.isSupported());
    SplittableRandom random = new SplittableRandom(1);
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
      }
    }
  }
}
