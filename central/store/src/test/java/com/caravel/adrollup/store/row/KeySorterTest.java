package com.caravel.adrollup.store.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeySorterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 24, 25, 300, 20_000})
  void sortsAnyKeysStablyWithinTheRange(int count) {
    Random random = new Random(count);
    for (int keyBits : new int[] {1, 5, 14, 44, 64}) {
      long[] original = new long[count + 2];
      Arrays.setAll(
          original,
          _ ->
              random.nextLong()
                  >> (Long.SIZE - (random.nextInt(50) == 0 ? keyBits : 1 + keyBits / 3)));
      long[] keys = original.clone();
      int[] references = IntStream.range(0, keys.length).toArray();

      KeySorter.sortRows(keys, references, 1, count + 1);

      int[] expected = IntStream.range(0, keys.length).toArray();
      int[] sorted =
          IntStream.rangeClosed(1, count)
              .boxed()
              .sorted(Comparator.comparingLong(index -> original[index]))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(sorted, 0, expected, 1, count);
      assertThat(references).as("keyBits=%d", keyBits).isEqualTo(expected);
      assertThat(keys)
          .isEqualTo(Arrays.stream(expected).mapToLong(index -> original[index]).toArray());
    }
  }
}
