package com.caravel.adrollup.fuzzing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each fuzz target on its seeds and on seeded mutations of them, without coverage guidance.
 */
class FuzzTargetsTest {
  private static final int MUTATION_COUNT = 1_000;

  static Set<String> listTargets() {
    return Fuzzer.TARGETS.keySet();
  }

  @ParameterizedTest
  @MethodSource("listTargets")
  void acceptsSeedsAndSurvivesMutations(String name) {
    FuzzTarget target = Objects.requireNonNull(Fuzzer.TARGETS.get(name)).get();
    Random random = new Random(1);
    for (byte[] seed : target.createSeeds()) {
      assertThat(target.checkInput(seed.clone())).isTrue();
      int rejectedCount = 0;
      for (int index = 0; index < MUTATION_COUNT; index++) {
        byte[] input =
            Arrays.copyOf(
                seed, random.nextInt(8) == 0 ? random.nextInt(1, seed.length) : seed.length);
        random
            .ints(random.nextInt(1, 4), 0, input.length)
            .forEach(position -> input[position] = (byte) random.nextInt());
        rejectedCount += target.checkInput(input) ? 0 : 1;
      }
      assertThat(rejectedCount).isPositive();
    }
  }
}
