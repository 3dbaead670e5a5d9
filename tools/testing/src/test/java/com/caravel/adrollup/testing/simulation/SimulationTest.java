package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.testing.simulation.SimulationRun.Result;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 200;

  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    Result total =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(SimulationRun::runSeed)
            .reduce(Result.ZERO, Result::add);
    assertThat(total.faultCount()).isGreaterThan(10L * SEED_COUNT);
    assertThat(total.savedBatchCount()).isGreaterThan(50L * SEED_COUNT);
    assertThat(total.answerCount()).isGreaterThan(10L * SEED_COUNT);
    assertThat(total.partialAnswerCount()).isGreaterThan(SEED_COUNT);
    assertThat(total.rollupAnswerCount()).isGreaterThan(SEED_COUNT);
  }

  @Test
  void repeatsASeedExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      Result firstResult = SimulationRun.runSeed(seed);
      assertThat(SimulationRun.runSeed(seed)).as("seed=%d", seed).isEqualTo(firstResult);
    }
  }
}
