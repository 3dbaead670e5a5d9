package com.caravel.adrollup.model.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LatenessStateTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void readsTheSettingsOfEarlierReleases() {
    Settings settings =
        new Settings(
            Map.of(
                "max_lateness",
                "2h",
                "max_lateness_previous",
                "48h",
                "max_lateness_lowered_at",
                "9",
                "max_lateness_changed_at",
                "7",
                "max_lateness_at_change",
                "5ms",
                "max_lateness_earlier_changes",
                "1:2,3:4"));

    assertThat(LatenessState.read(settings))
        .isEqualTo(
            new LatenessState(
                2 * HOUR_MS,
                48 * HOUR_MS,
                9,
                List.of(
                    new LatenessState.Change(1, 2),
                    new LatenessState.Change(3, 4),
                    new LatenessState.Change(7, 5)),
                0));
    assertThat(LatenessState.applyTransition(settings, state -> state)).isEqualTo(settings);
  }

  @Test
  void everyTransitionSurvivesItsEncoding() {
    SplittableRandom random = new SplittableRandom(1);
    Settings settings = Settings.DEFAULTS;
    for (long nowMs = HOUR_MS; nowMs < 500 * HOUR_MS; nowMs += HOUR_MS) {
      LatenessState state = LatenessState.read(settings);
      LatenessState expected;
      if (state.isLoweringPending() && random.nextBoolean()) {
        LatenessState confirmed = state.confirmLowering(nowMs);
        settings = LatenessState.applyTransition(settings, _ -> confirmed);
        expected = confirmed;
      } else {
        int hourCount = random.nextInt(1, 72);
        expected = state.changeTo(hourCount * HOUR_MS, nowMs);
        settings =
            LatenessState.recordChange(
                settings, settings.with("max_lateness", hourCount + "h"), nowMs);
      }

      assertThat(LatenessState.read(settings)).isEqualTo(expected);
    }
  }
}
