package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopologyRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsInvariantsWhileTheTopologyChanges(long seed) {
    assertThat(TopologyRun.runSeed(seed).answerCount()).isPositive();
  }
}
