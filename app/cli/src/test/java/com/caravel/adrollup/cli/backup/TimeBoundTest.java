package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeBoundTest {
  private final TimeBound bound = new TimeBound(1_000, Map.of("a", 50L, "b", 500L, "c", 10L));

  @Test
  void advancesByWhatTwoNodesHaveMeasured() {
    assertThat(bound.advanceTo(Map.of("a", 150L, "b", 600L, "c", 9_999L)).timeMs())
        .isEqualTo(1_100);
  }

  @Test
  void countsOnlyTheUptimeOfRestartedNodes() {
    assertThat(bound.advanceTo(Map.of("a", 30L, "b", 30L, "c", 30L)).timeMs()).isEqualTo(1_030);
  }

  @Test
  void ignoresNodesThatDidNotAnswerBefore() {
    assertThat(bound.advanceTo(Map.of("a", 150L, "d", 9_999L, "e", 9_999L)).timeMs())
        .isEqualTo(1_000);
  }
}
