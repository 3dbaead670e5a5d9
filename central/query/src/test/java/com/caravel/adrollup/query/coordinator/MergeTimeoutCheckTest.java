package com.caravel.adrollup.query.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.gather.MergeProgress;
import org.junit.jupiter.api.Test;

class MergeTimeoutCheckTest {
  private long elapsedMs = 10_000;

  @Test
  void failsOnlyALargeMergeThatIsTooSlow() {
    MergeTimeoutCheck check = new MergeTimeoutCheck(() -> elapsedMs, 60_000);
    check.accept(new MergeProgress(0, 100_000_000));
    elapsedMs += 600;
    check.accept(new MergeProgress(0.02, 98_000_000));
    check.accept(new MergeProgress(0.01, 1_000_000));

    assertThatThrownBy(() -> check.accept(new MergeProgress(0.01, 99_000_000)))
        .hasMessageContaining("about 70 s");
  }
}
