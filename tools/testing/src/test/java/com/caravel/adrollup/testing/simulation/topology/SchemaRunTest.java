package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SchemaRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 16);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsInvariantsWhileFieldsAreDeclared(long seed) {
    assertThat(SchemaRun.runSeed(seed).answerCount()).isPositive();
  }
}
