package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the simulation can fail: it must detect the removal of each safety rule. */
class MutationTest {
  private static final int MAX_SEED = 3_000;
  private static final BiFunction<String, Long, String> RUNNER =
      new MutatingClassLoader().createRunner();

  @ParameterizedTest
  @EnumSource
  void detectsTheRemovedRule(Mutation mutation) {

    long seed = 0;
    String failure = "";
    while (failure.isEmpty() && seed < MAX_SEED) {
      failure = RUNNER.apply(mutation.name(), ++seed);
    }
    System.out.println(mutation + ": " + failure);
    assertThat(failure).containsPattern("InvariantViolation|CONVERGENCE|SITE_LOSS");
  }
}
