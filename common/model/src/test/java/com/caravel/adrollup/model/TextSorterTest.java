package com.caravel.adrollup.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextSorterTest {
  private static final byte[] ALPHABET = {0, 0, 0, 1, 'a', (byte) 0x80, (byte) 0xFF};

  /** Texts repeat, share long prefixes, and differ only in trailing zeros. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 13, 256, 257, 70_000})
  void sortsLikeAStableComparisonSort(int count) {
    Random random = new Random(count);
    byte[][] texts = new byte[count][];
    for (int index = 0; index < count; index++) {
      texts[index] = new byte[random.nextInt(30)];
      for (int position = random.nextInt(30); position < texts[index].length; position++) {
        texts[index][position] = ALPHABET[random.nextInt(ALPHABET.length)];
      }
    }

    assertThat(TextSorter.sortTexts(texts))
        .isEqualTo(
            IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparing(index -> texts[index], Arrays::compareUnsigned))
                .mapToInt(Integer::intValue)
                .toArray());
  }
}
