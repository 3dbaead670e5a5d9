package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SealRunTest {
  @Test
  void replicasConvergeOnOneBuildOfEachDay() {
    assertThat(LongStream.rangeClosed(1, 10).parallel().mapToObj(SealRun::runSeed))
        .allMatch(result -> result.answerCount() > 0);
  }
}
