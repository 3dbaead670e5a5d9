package com.caravel.adrollup.serving.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ValueDirectoryTest {
  private static final List<Integer> PARTITIONS = List.of(3, 64, 255);

  private final SplittableRandom random = new SplittableRandom(1);

  /** Numeric keys are their own hashes, so the first partition has consecutive ones. */
  private final List<long[]> hashes =
      new ArrayList<>(
          List.of(
              LongStream.range(0, 40_000).map(index -> index / 2).toArray(),
              random.longs(30_000).toArray(),
              random.longs(5).toArray()));

  @Test
  void findsThePartitionOfEveryValue() {
    ValueDirectory directory = ValueDirectory.createDirectory(PARTITIONS, hashes).orElseThrow();

    for (int index = 0; index < PARTITIONS.size(); index++) {
      assertThat(LongStream.of(hashes.get(index)).mapToInt(directory::findPartition).distinct())
          .containsExactly(PARTITIONS.get(index));
    }
    assertThat(random.longs(1_000).mapToInt(directory::findPartition).distinct())
        .as("other values")
        .containsExactlyInAnyOrderElementsOf(PARTITIONS);
  }

  @Test
  void oneSharedValueLeavesNoDirectory() {
    hashes.set(2, new long[] {hashes.get(1)[12_345]});

    assertThat(ValueDirectory.createDirectory(PARTITIONS, hashes)).isEmpty();
  }
}
