package com.caravel.adrollup.store.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueOrderTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void ranksAllValuesAfterEachGrowth(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AppendableColumn column = new AppendableColumn(NativeMemory.createCollected(), null);
    int tupleCount = 0;
    for (int round = 0; round < 30; round++) {
      for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
        byte[] value = new byte[random.nextInt(9)];
        for (int index = 0; index < value.length; index++) {
          value[index] = (byte) (random.nextInt(4) * 85);
        }
        column.addTuple(tupleCount++, value, 0, value.length);
      }

      CodeMapping ranks = Objects.requireNonNull(column.order.findRanks(tupleCount));

      assertThat(
              IntStream.range(0, column.getValueCount())
                  .boxed()
                  .sorted(Comparator.comparing(column::getValue, Arrays::compareUnsigned))
                  .mapToInt(ranks::mapCode)
                  .toArray())
          .isEqualTo(IntStream.range(0, column.getValueCount()).toArray());
    }
  }
}
