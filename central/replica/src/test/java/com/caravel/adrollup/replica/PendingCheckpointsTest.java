package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PendingCheckpointsTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private final PendingCheckpoints pending = new PendingCheckpoints();

  @Test
  void keepsOldCheckpointsSoThatLaggingReplicaAdvances() {
    int lag = 5_000;
    long watermarkMs = 0;
    for (int timeMs = 1; timeMs <= 4 * lag; timeMs++) {
      pending.addCheckpoint(new Checkpoint(timeMs, Coverage.of(STREAM, 0, timeMs)));
      long foldedCount = Math.max(0, timeMs - lag);
      watermarkMs =
          Objects.requireNonNullElse(
              pending.takeNewestContained(Coverage.of(STREAM, 0, foldedCount)), watermarkMs);
      assertThat(watermarkMs)
          .isBetween(foldedCount - 4 * lag / PendingCheckpoints.MAX_COUNT, foldedCount);
    }
  }

  @Test
  void skipsCheckpointThatNamesBatchWhichNoLongerExists() {
    pending.addCheckpoint(new Checkpoint(1, Coverage.of(STREAM, 0, 6)));
    pending.addCheckpoint(new Checkpoint(2, Coverage.of(STREAM, 0, 5)));
    assertThat(pending.takeNewestContained(Coverage.of(STREAM, 0, 4))).isNull();
    assertThat(pending.takeNewestContained(Coverage.of(STREAM, 0, 5))).isEqualTo(2);
  }
}
