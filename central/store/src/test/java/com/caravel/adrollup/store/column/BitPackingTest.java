package com.caravel.adrollup.store.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BitPackingTest {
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
