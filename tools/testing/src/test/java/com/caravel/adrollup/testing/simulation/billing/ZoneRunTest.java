package com.caravel.adrollup.testing.simulation.billing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneRunTest {
  /** The seeds have every kind of failure, both kinds of disks, both latencies and all zones. */
  @ParameterizedTest
  @ValueSource(longs = {12, 17, 38, 15, 27})
  void reportsAndStatementsContinueWithoutAZone(long seed) {
    ZoneRun.Summary summary = ZoneRun.runSeed(seed);

    assertThat(summary.result().answerCount()).isGreaterThan(500);
  }
}
