package com.caravel.adrollup.model.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RetentionStateTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void settingsKeepTheStateAfterEveryTransition() {
    SplittableRandom random = new SplittableRandom(1);
    Settings settings = Settings.DEFAULTS;
    for (int step = 0; step < 2_000; step++) {
      RetentionState state = RetentionState.read(settings);
      RetentionState next = drawTransition(state, random);

      Settings nextSettings = RetentionState.applyTransition(settings, _ -> next);

      assertThat(RetentionState.read(nextSettings)).isEqualTo(next);
      assertThat(nextSettings.equals(settings)).isEqualTo(next.equals(state));
      settings = nextSettings;
    }
  }

  @Test
  void expiryMustFollowItsFence() {
    RetentionState fenced = RetentionState.read(Settings.DEFAULTS).fenceExpiry(DAY_MS);

    assertThatThrownBy(
            () ->
                fenced.commitExpiry(new RetentionState.Floors(2 * DAY_MS, 0), Coverage.EMPTY, true))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(
            () ->
                fenced
                    .abortExpiry()
                    .commitExpiry(new RetentionState.Floors(DAY_MS, 0), Coverage.EMPTY, true))
        .isInstanceOf(IllegalStateException.class);
  }

  private static RetentionState drawTransition(RetentionState state, SplittableRandom random) {
    long advertiser = random.nextInt(50);
    return switch (random.nextInt(7)) {
      case 0 -> state.fenceExpiry(Math.max(0, state.floors().rawMs()) + DAY_MS * random.nextInt(3));
      case 1 -> state.abortExpiry();
      case 2 -> state.advanceAutomatically();
      case 3 -> state.fencePurge(advertiser);
      case 4 -> random.nextBoolean() ? state.abortPurge(advertiser) : state.commitPurge(advertiser);
      default ->
          state.expiryInProgress()
              ? state.commitExpiry(
                  new RetentionState.Floors(
                      state.ingestFloorMs(),
                      random.nextBoolean() ? state.floors().rawMs() : state.floors().rollupMs()),
                  Coverage.of(new StreamId("east", "east-1", 1), 0, random.nextInt(1, 9)),
                  random.nextBoolean())
              : state;
    };
  }
}
