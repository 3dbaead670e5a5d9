package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import java.io.IOException;
import java.util.List;

/** Finds the splits that releases up to 0.2.0 cancelled without setting cancelled_shards. */
final class CancelledSplits {
  private CancelledSplits() {}

  /**
   * Adds to cancelled_shards the ids that a new split would otherwise reuse, and returns the
   * resulting topology. The directory of a removed node keeps the last topology that listed it.
   */
  static Topology recordShardIds(ChangeExecutor executor) throws IOException, InterruptedException {
    while (true) {
      Topology current = executor.observeCluster().topology();
      List<Integer> shardIds =
          executor
              .getDirectory()
              .readFormerTopology(
                  former ->
                      former.version() < current.version()
                          && !listUnrecordedIds(former, current).isEmpty())
              .map(former -> listUnrecordedIds(former, current))
              .orElse(List.of());
      if (shardIds.isEmpty()) {
        return current;
      }
      executor.executeChange(new UpdateSettings(settings -> addShardIds(settings, shardIds)));
    }
  }

  private static List<Integer> listUnrecordedIds(Topology former, Topology current) {
    return former.shards().stream()
        .map(Shard::id)
        .filter(id -> id >= current.getNextShardId())
        .toList();
  }

  private static Settings addShardIds(Settings settings, List<Integer> shardIds) {
    Settings result = settings;
    for (int shardId : shardIds) {
      result = RetentionSettings.addId(result, SplitSettings.CANCELLED_SHARDS, shardId);
    }
    return result;
  }
}
