package com.caravel.adrollup.testing.simulation.billing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BillingRunTest {
  @Test
  void billsEveryAcknowledgedAmountOnce() {
    List<BillingRun.Summary> runs =
        LongStream.of(1, 2, 4, 11).parallel().mapToObj(BillingRun::runSeed).toList();

    assertThat(runs).anyMatch(run -> run.statementsUnderFaults() > 2 && run.adjustmentCount() > 0);
    assertThat(runs).anyMatch(run -> run.refusedDeletionCount() > 0);
    assertThat(runs).anyMatch(BillingRun.Summary::expired);
  }

  /** A cut-off replica returns after its peers have dropped a day's raw rows and rollups. */
  @Test
  void laggingReplicaTakesNoCoverageWithoutTheRowsOfAnExpiredDay() {
    assertThat(BillingRun.runSeed(1110).expired()).isTrue();
  }

  @Test
  void seedDeterminesTheOrderOfThreads() {
    assertThat(BillingRun.runSeed(1)).isEqualTo(BillingRun.runSeed(1));
  }
}
