package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RangeMarkerTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(SplitSettings.CANCELLED_SHARDS.key(), "1,2")
          .with(RetentionSettings.RAW_FLOOR.key(), "2026-03-01");

  private final SimulatedDisk disk = new SimulatedDisk(0);

  @Test
  void repeatedSplitRefusesTheDirectoryOfACancelledChild() throws IOException {
    claimDirectory(2, ShardState.JOINING);
    claimDirectory(2, ShardState.JOINING);

    assertThatThrownBy(() -> claimDirectory(4, ShardState.JOINING))
        .hasMessageContaining("belongs to shard=2");
  }

  @Test
  void directoryWithoutAnIdIsRefusedOnlyWhileItsShardIsJoining() throws IOException {
    claimDirectory(2, ShardState.JOINING);
    disk.delete("shard-id");

    assertThatThrownBy(() -> claimDirectory(4, ShardState.JOINING))
        .hasMessageContaining("cancelled split");
    claimDirectory(4, ShardState.ACTIVE);
  }

  @Test
  @ExpectedToFail(
      value =
          "Without cancelled_shards, a cancelled child's data_dir of 0.2.0 equals a running one's",
      withExceptions = AssertionError.class)
  void directoryOfAnUnrecordedCancelledSplitIsRefused() throws IOException {
    claimDirectory(2, ShardState.JOINING);
    disk.delete("shard-id");
    Shard child = new Shard(2, HashRange.FULL.split(2).getLast(), List.of(), ShardState.JOINING);
    Settings settings = Settings.DEFAULTS.with(RetentionSettings.RAW_FLOOR.key(), "2026-03-02");

    assertThatThrownBy(() -> RangeMarker.claimDirectory(disk, child, settings))
        .hasMessageContaining("cancelled split");
  }

  private void claimDirectory(int shardId, ShardState state) throws IOException {
    RangeMarker.claimDirectory(
        disk, new Shard(shardId, HashRange.FULL.split(2).getLast(), List.of(), state), SETTINGS);
  }
}
