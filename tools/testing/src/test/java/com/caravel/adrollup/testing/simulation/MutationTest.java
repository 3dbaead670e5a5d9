package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.BiFunction;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the simulation can fail: it must detect the removal of each safety rule. */
@Execution(ExecutionMode.CONCURRENT)
class MutationTest {
  private static final int MAX_SEED = 3_000;

  /** Seeds that have detected a mutation, which are tried first to save time. */
  private static final Map<Mutation, Long> LIKELY_SEEDS =
      Map.of(
          Mutation.WRITER_FSYNC,
          9L,
          Mutation.BOTH_PEERS,
          12L,
          Mutation.DAMAGED_READ,
          11L,
          Mutation.DAMAGED_SALVAGE,
          23L,
          Mutation.DISK_TRUST,
          6L,
          Mutation.DISK_HISTORY_FILE,
          15L,
          Mutation.DISK_HISTORY_MERGE,
          6L);

  private static final BiFunction<String, Long, String> RUNNER =
      new MutatingClassLoader().createRunner();

  @ParameterizedTest
  @EnumSource
  void detectsTheRemovedRule(Mutation mutation) {

    long seed = 0;
    String failure =
        LIKELY_SEEDS.containsKey(mutation)
            ? RUNNER.apply(mutation.name(), LIKELY_SEEDS.get(mutation))
            : "";
    while (failure.isEmpty() && seed < MAX_SEED) {
      failure = RUNNER.apply(mutation.name(), ++seed);
    }
    System.out.println(mutation + ": " + failure);
    assertThat(failure).containsPattern("InvariantViolation|CONVERGENCE|SITE_LOSS");
  }
}
